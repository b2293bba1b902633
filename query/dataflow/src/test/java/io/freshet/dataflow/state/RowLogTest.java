package io.freshet.dataflow.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowLogTest {
    /** Rows repeat, cancel and share long starts, and several keys share each hash. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40, 20_000})
    void givesEachStringOnceInOrderWithItsSum(int keys) {
        Random random = new Random(keys);
        HeapStore store = new HeapStore(null, null);
        RowLog log = new RowLog(store);
        SortedMap<String, Long> expected = new TreeMap<>();
        for (int i = 0; i < 30_000; i++) {
            int key = random.nextInt(keys);
            int hash = (int) Hashing.hash(key / 3);
            RowBuilder row = new RowBuilder().addWord(key);
            int keyLength = row.length();
            row.addBytes(new byte[random.nextInt(3) * 20])
                    .addWord(random.nextInt(300) - 150)
                    .addNull();
            long count = random.nextInt(3) == 0 ? -1 : 1;
            assertThat(log.add(hash, row.data(), 0, keyLength, row.length(), count))
                    .isTrue();
            expected.merge(
                    HexFormat.of().toHexDigits(hash) + HexFormat.of().formatHex(row.toBytes()), count, Long::sum);
        }
        expected.values().removeIf(count -> count == 0);

        List<Map.Entry<String, Long>> sorted = new ArrayList<>();
        assertThat(log.sortByHash()).isBetween(1, keys);
        log.inOrder((page, offset, length, count) ->
                sorted.add(Map.entry(HexFormat.of().formatHex(page, offset, offset + length), count)));
        log.clear();

        assertThat(sorted).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(store.bytes()).isZero();
    }
}
