package io.freshet.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShuffleTest {
    private static final int STAGES = 3;

    private final Random random = new Random(1);

    private static Routes routes(int range, int count, int widest) {
        return new Routes(new KeyRange(range, count), widest);
    }

    @Test
    void everyRangeGetsExactlyItsRowsWhateverTheOrderOfArrival() {
        for (int count = 2; count <= 70; count++) {
            for (int widest : new int[] {2, 3, 8}) {
                new Ring(count, widest).run();
            }
        }
    }

    @Test
    void aRangeHasFewPeersAndBothEndsAgreeOnThem() {
        for (int count : new int[] {1, 2, 8, 9, 64, 65, 200, 500}) {
            for (int range = 0; range < count; range++) {
                assertThat(routes(range, count, 8).peers())
                        .doesNotContain(range)
                        .hasSizeLessThanOrEqualTo(42);
                for (int peer : routes(range, count, 8).peers()) {
                    assertThat(routes(peer, count, 8).peers()).contains(range);
                }
            }
        }
    }

    @Test
    void everyRangeButTheFirstIsTheChildOfItsParentAndOfNoOther() {
        for (int count = 1; count <= 130; count++) {
            List<Integer> children = new ArrayList<>();
            for (int range = 0; range < count; range++) {
                for (int child : routes(range, count, 4).children()) {
                    assertThat(routes(child, count, 4).parent()).isEqualTo(range);
                    children.add(child);
                }
            }
            assertThat(children.stream().sorted())
                    .isEqualTo(IntStream.range(1, count).boxed().toList());
        }
    }

    /** Ranges whose links keep their own order, and deliver in any order among them. */
    private final class Ring {
        private final int count;
        private final List<Shuffle> shuffles = new ArrayList<>();
        private final Map<Integer, ArrayDeque<Message>> links = new TreeMap<>();
        private final int[] stages;

        Ring(int count, int widest) {
            this.count = count;
            this.stages = new int[count];
            IntStream.range(0, count)
                    .forEach(from -> shuffles.add(new Shuffle(
                            routes(from, count, widest),
                            (to, message) -> links.computeIfAbsent(from * count + to, _ -> new ArrayDeque<>())
                                    .add(message))));
        }

        void run() {
            IntStream.range(0, count).forEach(this::begin);
            while (!links.isEmpty()) {
                int link = List.copyOf(links.keySet()).get(random.nextInt(links.size()));
                ArrayDeque<Message> queue = links.getOrDefault(link, new ArrayDeque<>());
                Message.Hop hop = (Message.Hop) queue.remove();
                links.remove(link, queue.isEmpty() ? queue : List.of());
                if (shuffles.get(link % count).receive(link / count, hop)) {
                    advance(link % count);
                }
            }
            assertThat(stages).containsOnly(STAGES);
        }

        private void advance(int range) {
            for (List<byte[]> rows;
                    stages[range] < STAGES && (rows = shuffles.get(range).advance()) != null; ) {
                assertThat(rows.stream()
                                .flatMap(bytes -> new String(bytes, StandardCharsets.UTF_8).lines())
                                .sorted())
                        .isEqualTo(IntStream.range(0, count)
                                .mapToObj(from ->
                                        label(stages[range], from, range).strip())
                                .filter(label -> !label.isEmpty())
                                .sorted()
                                .toList());
                if (++stages[range] < STAGES) {
                    begin(range);
                }
            }
        }

        private void begin(int range) {
            shuffles.get(range)
                    .begin(IntStream.range(0, count)
                            .mapToObj(to -> label(stages[range], range, to).getBytes(StandardCharsets.UTF_8))
                            .toList());
        }

        private static String label(int stage, int from, int to) {
            return (stage + from + 2 * to) % 5 == 0 ? "" : stage + ":" + from + ">" + to + "\n";
        }
    }
}
