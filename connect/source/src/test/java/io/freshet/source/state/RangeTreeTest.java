package io.freshet.source.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeTreeTest {
    private record Entry(long rank, long key) {}

    /** Ranks that are all one, close together, far apart, and at both ends. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 1000, 1L << 40, Long.MAX_VALUE})
    void itFindsWhatAListHas(long spread) {
        Random random = new Random(spread);
        RangeTree tree = new RangeTree();
        List<Entry> entries = new ArrayList<>();
        for (long key = 0; key < 20_000; key++) {
            if (entries.isEmpty() || random.nextInt(10) < (key / 5000 % 2 == 0 ? 8 : 2)) {
                entries.add(new Entry(random.nextLong(-spread, spread), key));
                tree.add(entries.getLast().rank, keyOf(key));
            } else {
                Entry gone = entries.remove(random.nextInt(entries.size()));
                tree.remove(gone.rank, keyOf(gone.key));
            }
            if (key % 200 == 0) {
                long first = random.nextLong(-spread, spread);
                long last = random.nextLong(-spread, spread);
                assertThat(read(tree.cursor(RangeTree.Spot.firstOf(first), last, random.nextBoolean()), random))
                        .isEqualTo(entries.stream()
                                .filter(each -> each.rank >= first && each.rank <= last)
                                .map(Entry::key)
                                .toList());
            }
        }
        entries.forEach(each -> tree.remove(each.rank, keyOf(each.key)));
        assertThat(tree.nodes().size()).isOne();
    }

    @Test
    void aCursorMeetsEachKeyOnceWhileOthersComeAndGo() {
        RangeTree tree = new RangeTree();
        LongStream.range(0, 5000).forEach(key -> tree.add(key / 7, keyOf(key)));
        RangeTree.Cursor cursor = tree.cursor(RangeTree.Spot.FIRST, 499, false);
        List<Long> seen = new ArrayList<>();
        while (cursor.next() != null) {
            for (Slice key : cursor.take(10)) {
                long number = RowFormat.word(key.data(), key.offset());
                seen.add(number);
                if (number % 100 != 0) {
                    tree.remove(number / 7, key);
                }
            }
        }
        assertThat(seen.stream().sorted())
                .isEqualTo(LongStream.range(0, 3500).boxed().toList());
    }

    private static List<Long> read(RangeTree.Cursor cursor, Random random) {
        List<Long> keys = new ArrayList<>();
        while (cursor.next() != null) {
            cursor.take(random.nextInt(1, 300)).forEach(key -> keys.add(RowFormat.word(key.data(), key.offset())));
        }
        keys.sort(null);
        return keys;
    }

    private static Slice keyOf(long number) {
        return Slice.of(new RowBuilder().addWord(number));
    }
}
