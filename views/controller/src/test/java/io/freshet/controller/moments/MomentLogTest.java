package io.freshet.controller.moments;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MomentLogTest {
    private final MomentLog log = new MomentLog();

    private Moment append(String frontier) {
        return log.append(Frontier.parse(frontier), 0, 0);
    }

    @Test
    void aLateMomentServesOnlyTheSetsThatHaveSeenNothingLater() {
        Moment first = append("a:1,b:1");
        Moment narrow = append("a:5");
        Moment late = append("a:3,b:2");
        assertThat(MomentLog.serves(late, first)).isTrue();
        assertThat(MomentLog.serves(late, narrow)).isFalse();
        assertThat(log.latest(List.of("a"))).isEqualTo(narrow);
        assertThat(log.latest(List.of("a", "b"))).isEqualTo(late);
        assertThat(log.widestCurrent(0)).isEqualTo(narrow);
    }

    @Test
    void everNewSetsOfManySourcesAreNotAllRemembered() {
        RandomGenerator random = new SplittableRandom(1);
        List<String> sources = IntStream.range(10, 40).mapToObj(i -> "s" + i).toList();
        List<String> watched = sources.subList(0, 2);
        Moment expected = null;
        for (int turn = 10; turn < 5000; turn++) {
            int position = turn - (random.nextInt(10) == 0 ? 5 : 0);
            boolean isWhole = turn % 50 == 0;
            Moment entry = append(sources.stream()
                    .filter(_ -> isWhole || random.nextInt(5) > 0)
                    .map(source -> source + ":" + position)
                    .collect(Collectors.joining(",")));
            if (entry.frontier().hasAll(watched) && (expected == null || MomentLog.serves(entry, expected))) {
                expected = entry.restrict(watched);
            }
            assertThat(log.latest(watched)).isEqualTo(expected);
        }
        assertThat(log.image().furthest()).hasSizeLessThan(60);
    }

    @Test
    void theLastMomentWithAFrontierIsFoundAmongThoseOfManyCircles() {
        Map<Frontier, Moment> last = new LinkedHashMap<>();
        for (int turn = 0; turn < 1000; turn++) {
            for (int circle = 1; circle <= 10; circle++) {
                // The later circles stand still for long, and every seventh moment is a late one.
                int position = 10 + turn / (circle * circle) - (circle == 1 && turn % 7 == 0 ? 3 : 0);
                Moment entry = append("a%1$d:%2$d,b%1$d:%3$d".formatted(circle, position, turn));
                last.put(Frontier.of("a" + circle, position), entry);
            }
        }

        last.forEach((frontier, entry) -> assertThat(log.lastAt(frontier)).isEqualTo(entry));
        assertThat(log.lastAt(Frontier.parse("a1:500,b1:3"))).isNull();
        assertThat(log.lastAt(Frontier.of("c", 1))).isNull();
    }

    @Test
    void timeNeverGoesBack() {
        log.append(Frontier.of("a", 1), 100, 0);
        assertThat(log.append(Frontier.of("a", 2), 40, 0).timeMicros()).isEqualTo(100);
    }

    @Test
    void theLastMomentOfALostSourceOutlivesTrimmingAndACheckpoint() {
        Moment last = append("a:1,b:1");
        for (int position = 2; position < 50_000; position++) {
            log.append(Frontier.of("a", position), 0, 0);
        }
        MomentLog restored = new MomentLog(log.image());
        assertThat(restored.keepsAfter(last.seq())).isFalse();
        assertThat(restored.latest(List.of("a", "b"))).isEqualTo(last);
        assertThat(restored.after(49_998)).extracting(Moment::seq).containsExactly(49_999L);
    }
}
