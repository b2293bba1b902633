package io.freshet.dataflow;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.Format;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Rows;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import io.freshet.bench.traffic.Traffic;
import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;

/** The Lumen workload as definitions and batches of rows. */
final class Lumen {
    private static final int BATCH_ROWS = 16_384;

    private final Schema schema = new Schema("carriers", "orders", "shipments");
    private final List<ViewDef> views = new ArrayList<>();
    private final Map<Table, TableDef> tables = new EnumMap<>(Table.class);
    private final Map<Column, ValueType> types = new EnumMap<>(Column.class);
    private final Map<TableDef, List<RowBatch>> startingRows = new HashMap<>();
    private final Traffic traffic;
    private final Queue<Commit> dependent = new ArrayDeque<>();

    Lumen(long seed, double scale) {
        Workload.LUMEN.createTables().forEach(schema::define);
        Workload.LUMEN.views().forEach(view -> views.add(schema.view(view.name(), view.query())));
        LumenData data = LumenData.generate(seed, scale);
        for (Table table : Workload.LUMEN.tables()) {
            TableDef definition = schema.table(table.sqlName());
            tables.put(table, definition);
            table.columns()
                    .forEach(c -> types.put(c, ValueType.of(definition.types().get(c.index()))));
            startingRows.put(definition, encode(data.rows(table)));
        }
        this.traffic = new Traffic(data);
    }

    List<ViewDef> views() {
        return views;
    }

    /** The views by their set of sources, as the controller groups them. */
    Collection<List<ViewDef>> groups() {
        return views.stream()
                .collect(Collectors.groupingBy(ViewDef::sources, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    Map<Long, Long> hints() {
        Map<Long, Long> hints = new HashMap<>();
        startingRows.forEach((table, batches) ->
                hints.put(table.id(), batches.stream().mapToLong(RowBatch::size).sum()));
        return hints;
    }

    List<RowBatch> startingRows(TableDef table) {
        return startingRows.get(table);
    }

    Collection<TableDef> tables() {
        return tables.values();
    }

    /** The changes of at least this many commits, so that none is left waiting for another. */
    Map<TableDef, RowBatch> commits(int count) {
        List<Commit> commits = new ArrayList<>();
        while (commits.size() < count || !dependent.isEmpty()) {
            commits.add(dependent.isEmpty() ? traffic.next() : dependent.remove());
            dependent.addAll(traffic.acknowledge(commits.getLast()));
        }
        return changesOf(commits);
    }

    Map<TableDef, RowBatch> renameHotCarrier() {
        Commit commit = traffic.renameHotCarrier();
        dependent.addAll(traffic.acknowledge(commit));
        return changesOf(List.of(commit));
    }

    private Map<TableDef, RowBatch> changesOf(List<Commit> commits) {
        Map<Table, RowBatch.Builder> builders = new EnumMap<>(Table.class);
        for (Commit commit : commits) {
            for (Change change : commit.changes()) {
                RowBatch.Builder batch = builders.computeIfAbsent(change.table(), _ -> RowBatch.builder());
                if (change.before() != null) {
                    batch.add(-1, encode(change.table(), change.before()));
                }
                if (change.after() != null) {
                    batch.add(1, encode(change.table(), change.after()));
                }
            }
        }
        Map<TableDef, RowBatch> changes = new LinkedHashMap<>();
        builders.forEach((table, batch) -> changes.put(tables.get(table), batch.build()));
        return changes;
    }

    private List<RowBatch> encode(Rows rows) {
        List<RowBatch> batches = new ArrayList<>();
        RowBatch.Builder batch = RowBatch.builder();
        for (int slot = 0; slot < rows.slots(); slot++) {
            batch.add(1, encode(rows.table(), rows.row(slot)));
            if (batch.size() == BATCH_ROWS || slot == rows.slots() - 1) {
                batches.add(batch.build());
            }
        }
        return batches;
    }

    private RowBuilder encode(Table table, int[] values) {
        RowBuilder row = new RowBuilder();
        for (Column column : table.columns()) {
            int value = values[column.index()];
            if (value == Format.NULL) {
                row.addNull();
            } else {
                StringBuilder text = new StringBuilder();
                column.format().append(value, text);
                types.get(column).parse(text.toString()).addTo(row);
            }
        }
        return row;
    }
}
