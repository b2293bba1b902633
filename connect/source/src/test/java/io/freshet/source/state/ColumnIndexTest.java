package io.freshet.source.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.SqlType;
import io.freshet.plan.Padding;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.log.LogEntry;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An index of which two values have most of the rows, against a plain map. */
class ColumnIndexTest {
    private static final int KEYS = 6000;
    private static final int VALUES = 40;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 0, 0));
    private final Table table = new Table(1);
    private final Map<Slice, Slice> model = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"0, 100000000", "0, 20000", "600, 200000"})
    void commonValuesGrowShrinkAndVanishWhileItIsBuiltAndSpills(int keyBytes, long memoryBytes) {
        var _ = new Storage(sim.tool("voter"), () -> memoryBytes).watch(table);
        changeRows(keyBytes, 100);
        table.addIndex(new LogEntry.IndexedColumn(0, SqlType.INT8, Padding.NONE));

        for (int percentKept : new int[] {90, 5, 60}) {
            changeRows(keyBytes, percentKept);
            assertMatchesModel();
        }
        List.copyOf(model.keySet()).forEach(key -> table.write(key, model.remove(key), null));
        assertMatchesModel();
        assertThat(table.indexOn(0).nodes().size()).isZero();
    }

    private void changeRows(int keyBytes, int percentKept) {
        for (int change = 0; change < 2 * KEYS; change++) {
            Slice key = Slice.of(
                    new RowBuilder().addWord(sim.random().nextInt(KEYS)).addBytes(new byte[keyBytes]));
            Slice row = sim.random().nextInt(100) < percentKept
                    ? rowOf(sim.random().nextInt(sim.random().nextInt(10) == 0 ? VALUES : 2))
                    : null;
            Slice old = row == null ? model.remove(key) : model.put(key, row);
            if (old != null || row != null) {
                table.write(key, old, row);
            }
            if (change % 500 == 0) {
                var _ = table.tidy();
                sim.runFor(Duration.ofMillis(200));
            }
        }
    }

    private void assertMatchesModel() {
        ColumnIndex index = table.indexOn(0);
        while (!table.isReady(index)) {
            assertThat(table.tidy()).isTrue();
        }
        Map<Slice, Slice> found = new HashMap<>();
        for (int number = 0; number < VALUES; number++) {
            Slice row = rowOf(number);
            Slice value = index.valueOf(row).copy();
            List<Slice> keys = new ArrayList<>();
            index.forEachKey(value, key -> keys.add(key.copy()));
            assertThat(index.count(value)).isEqualTo(keys.size());
            keys.forEach(key -> assertThat(found.put(key, row)).isNull());
        }
        assertThat(found).isEqualTo(model);
    }

    private static Slice rowOf(long value) {
        return Slice.of(new RowBuilder().addWord(value));
    }
}
