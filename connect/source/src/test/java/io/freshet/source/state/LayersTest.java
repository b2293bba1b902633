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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The merging of a table's big transactions. */
class LayersTest {
    private static final int KEYS = 6000;
    private static final int VALUES = 7;

    private final Table table = new Table(1);
    private final Map<Integer, Slice> rows = new HashMap<>();

    @Test
    void aSmallLayerDoesNotMakeABigOneUrgent() {
        write(-1, row(-1, 0));
        insertAsLayer(0, 100_000);
        insertAsLayer(100_000, 103_000);
        for (int page = 0; page < 20 && !table.mayTidySlowly(); page++) {
            assertThat(table.tidy()).isTrue();
        }
        assertThat(table.mayTidySlowly()).isTrue();
        assertThat(table.base().size()).isEqualTo(3001);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void rowsAndIndexStayRightInAnyOrderOfMerging(int seed) {
        Random random = new Random(seed);
        write(-1, row(-1, 0));
        table.addIndex(new LogEntry.IndexedColumn(1, SqlType.INT8, Padding.NONE));
        for (int round = 0; round < 60; round++) {
            Overlay overlay = new Overlay(false);
            boolean onlyInserts = random.nextInt(3) == 0;
            for (int id :
                    random.ints(1 << random.nextInt(4, 14), 0, KEYS).distinct().toArray()) {
                boolean exists = rows.containsKey(id);
                if (!exists || !onlyInserts) {
                    Slice row = exists && random.nextBoolean() ? null : row(id, random.nextInt(VALUES));
                    overlay.writeFirst(key(id), exists, row);
                    rows.compute(id, (_, _) -> row);
                }
            }
            table.publish(overlay);
            for (int page = random.nextInt(5); page > 0; page--) {
                var _ = table.tidy();
                int id = random.nextInt(KEYS);
                write(id, row(id, random.nextInt(VALUES)));
            }
            assertThat(IntStream.range(0, KEYS).filter(id -> !isRight(id))).isEmpty();
        }
        while (table.tidy()) {
            assertThat(table.rowCount()).isEqualTo(rows.size());
        }
        assertThat(table.base().size()).isEqualTo(rows.size());
        assertThat(IntStream.range(0, KEYS).filter(id -> !isRight(id))).isEmpty();
        checkIndex(table.indexes().getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aTableInFilesKeepsItsSizeByTheLengthsOfTheReplacedRows(int seed) {
        Random random = new Random(seed);
        Simulation sim =
                new Simulation(seed, SimClusters.of(List.of(), 1, 1, 1).withSetting("storage.memory_bytes", 20_000));
        var _ = new Storage(sim.tool("replica")).watch(table);
        IntStream.range(-1, KEYS / 2).forEach(id -> write(id, row(id, 0)));
        for (int round = 0; round < 30; round++) {
            Overlay overlay = new Overlay(false);
            overlay.replaced = new ReplacedLengths();
            for (int id :
                    random.ints(1 << random.nextInt(4, 13), 0, KEYS).distinct().toArray()) {
                Slice old = rows.get(id);
                Slice row = old != null && random.nextBoolean() ? null : row(id, 1 << random.nextInt(30));
                overlay.stage(key(id), old, row);
                rows.compute(id, (_, _) -> row);
            }
            table.publish(overlay);
            sim.runFor(Duration.ofMillis(random.nextInt(1000)));
            for (int page = random.nextInt(5); page > 0; page--) {
                var _ = table.tidy();
                int id = random.nextInt(KEYS);
                write(id, row(id, 1 << random.nextInt(30)));
            }
        }
        while (table.tidy()) {
            assertThat(table.hasSpilled()).isTrue();
        }
        assertThat(IntStream.range(0, KEYS).filter(id -> !isRight(id))).isEmpty();
        assertThat(table.base().size()).isEqualTo(rows.size());
        assertThat(table.base().byteSize())
                .isEqualTo(rows.entrySet().stream()
                        .mapToLong(row ->
                                key(row.getKey()).length() + row.getValue().length())
                        .sum());
    }

    private void checkIndex(ColumnIndex index) {
        for (int value = 0; value < VALUES; value++) {
            Set<Slice> expected = new HashSet<>();
            for (int id = -1; id < KEYS; id++) {
                if (row(id, value).equals(rows.get(id))) {
                    expected.add(key(id));
                }
            }
            Slice canonical = index.valueOf(row(0, value)).copy();
            Set<Slice> listed = new HashSet<>();
            index.forEachKey(canonical, key -> listed.add(key.copy()));
            assertThat(listed).isEqualTo(expected);
            assertThat(index.count(canonical)).isEqualTo(expected.size());
        }
    }

    private boolean isRight(int id) {
        return Objects.equals(table.get(key(id)), rows.get(id));
    }

    private void insertAsLayer(int from, int to) {
        Overlay overlay = new Overlay(false);
        IntStream.range(from, to).forEach(id -> overlay.writeFirst(key(id), false, row(id, 0)));
        table.publish(overlay);
    }

    private void write(int id, Slice row) {
        table.write(key(id), rows.put(id, row), row);
    }

    private static Slice key(int id) {
        return Slice.of(new RowBuilder().addWord(id));
    }

    private static Slice row(int id, int value) {
        return Slice.of(new RowBuilder().addWord(id).addWord(value));
    }
}
