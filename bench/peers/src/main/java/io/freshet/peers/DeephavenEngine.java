package io.freshet.peers;

import static io.deephaven.api.agg.Aggregation.AggCountDistinct;
import static io.deephaven.api.agg.Aggregation.AggSortedLast;
import static io.deephaven.api.agg.Aggregation.AggSum;

import io.deephaven.chunk.Chunk;
import io.deephaven.engine.context.ExecutionContext;
import io.deephaven.engine.context.QueryCompilerImpl;
import io.deephaven.engine.liveness.LivenessScope;
import io.deephaven.engine.liveness.LivenessScopeStack;
import io.deephaven.engine.rowset.RowSequence;
import io.deephaven.engine.rowset.RowSet;
import io.deephaven.engine.rowset.RowSetBuilderSequential;
import io.deephaven.engine.rowset.RowSetFactory;
import io.deephaven.engine.rowset.RowSetShiftData;
import io.deephaven.engine.rowset.TrackingWritableRowSet;
import io.deephaven.engine.table.ChunkSource;
import io.deephaven.engine.table.ColumnSource;
import io.deephaven.engine.table.ModifiedColumnSet;
import io.deephaven.engine.table.Table;
import io.deephaven.engine.table.TableUpdate;
import io.deephaven.engine.table.WritableColumnSource;
import io.deephaven.engine.table.impl.InstrumentedTableUpdateListenerAdapter;
import io.deephaven.engine.table.impl.QueryTable;
import io.deephaven.engine.table.impl.TableUpdateImpl;
import io.deephaven.engine.table.impl.sources.LongArraySource;
import io.deephaven.engine.table.impl.sources.ObjectArraySource;
import io.deephaven.engine.updategraph.OperationInitializer;
import io.deephaven.engine.updategraph.impl.EventDrivenUpdateGraph;
import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Deephaven on one thread. Its tables are its own arrays, changed in place at the row's id, which is the cheapest source
 * that it can have. Plans "a" and "b" are two idiomatic ways to write each view, and "none" keeps only the tables.
 */
final class DeephavenEngine implements Engine {
    private static final int CHUNK = 4096;
    private static int graphs;

    private final View view;
    private final String plan;
    private final EventDrivenUpdateGraph graph =
            EventDrivenUpdateGraph.newBuilder("peer" + graphs++).build();
    private final List<Source> sources = new ArrayList<>();
    private final Tally tally = new Tally();
    private final long[] hashes = new long[CHUNK];
    private final Runnable refresher = this::refresh;
    private List<List<Shop.Change>> pending;
    private Table result;
    private InstrumentedTableUpdateListenerAdapter listener;
    private long tableNanos;

    DeephavenEngine(View view, String plan) {
        this.view = view;
        this.plan = plan;
        File classes = new File(
                System.getProperty("java.io.tmpdir"),
                "formulas" + ProcessHandle.current().pid());
        ExecutionContext.newBuilder()
                .markSystemic()
                .newQueryLibrary()
                .newQueryScope()
                .setQueryCompiler(QueryCompilerImpl.create(classes, getClass().getClassLoader()))
                .setUpdateGraph(graph)
                .setOperationInitializer(OperationInitializer.NON_PARALLELIZABLE)
                .build()
                .open();
        LivenessScopeStack.push(new LivenessScope());
    }

    private Table define(Table customers, Table orders, Table items) {
        boolean first = plan.equals("a");
        return switch (view) {
            case FILTER -> items.where("quantity > 40").view("id", "ord", "total = price * quantity");
            case JOIN2 ->
                withCustomer(orders, items, first)
                        .aggBy(AggSum("total = price"), "customer")
                        .where("!isNull(customer)");
            case JOIN3 ->
                (first
                                ? withCustomer(orders, items, true).aggBy(AggSum("price"), "customer")
                                : withCustomer(orders, items, false))
                        .naturalJoin(customers, "customer = id", "region")
                        .aggBy(AggSum("total = price"), "region")
                        .where("!isNull(region)");
            case TOPK ->
                first
                        ? items.view("product", "id", "price")
                                .partitionBy("product")
                                .transform(each ->
                                        each.sortDescending("price", "id").head(3))
                                .merge()
                        : items.view("product", "id", "price")
                                .sortDescending("price", "id")
                                .headBy(3, "product");
            case DISTINCT ->
                first
                        ? items.selectDistinct("product", "ord").countBy("total", "product")
                        : items.aggBy(AggCountDistinct("total = ord"), "product");
            case LATEST ->
                first
                        ? items.aggBy(AggSortedLast("seen", "id", "price"), "ord")
                        : items.sort("seen").lastBy("ord").view("ord", "id", "price");
        };
    }

    /** Items without an order are left in, with a null customer, since one group is cheaper to drop than its rows. */
    private static Table withCustomer(Table orders, Table items, boolean sumFirst) {
        return (sumFirst ? items.aggBy(AggSum("price"), "ord") : items).naturalJoin(orders, "ord = id", "customer");
    }

    @Override
    public Runnable fill(Shop shop) {
        shop.tables.forEach(table -> sources.add(new Source(table)));
        graph.addSource(refresher);
        return () -> graph.sharedLock().doLocked(() -> {
            if (plan.equals("none")) {
                return;
            }
            result = define(sources.get(0).table, sources.get(1).table, sources.get(2).table);
            count(result.getRowSet(), 1);
            listener = new InstrumentedTableUpdateListenerAdapter(result, false) {
                @Override
                public void onUpdate(TableUpdate update) {
                    count(update.removed(), -1);
                    count(update.getModifiedPreShift(), -1);
                    count(update.modified(), 1);
                    count(update.added(), 1);
                }
            };
            result.addUpdateListener(listener);
        });
    }

    @Override
    public Runnable step(List<List<Shop.Change>> changes) {
        return () -> {
            pending = changes;
            graph.requestRefresh();
        };
    }

    private void refresh() {
        if (pending == null) {
            return;
        }
        long start = Meter.threadNanos();
        List<TableUpdate> updates = new ArrayList<>();
        for (int i = 0; i < sources.size(); i++) {
            updates.add(sources.get(i).apply(pending.get(i)));
        }
        pending = null;
        tableNanos += Meter.threadNanos() - start;
        for (int i = 0; i < sources.size(); i++) {
            sources.get(i).table.notifyListeners(updates.get(i));
        }
    }

    private void count(RowSet rows, int sign) {
        try (RowSequence.Iterator pieces = rows.getRowSequenceIterator()) {
            while (pieces.hasMore()) {
                RowSequence piece = pieces.getNextRowSequenceWithLength(CHUNK);
                int size = piece.intSize();
                Arrays.fill(hashes, 0, size, 0);
                for (ColumnSource<?> column : result.getColumnSources()) {
                    try (ChunkSource.GetContext context = column.makeGetContext(size)) {
                        Chunk<?> values =
                                sign < 0 ? column.getPrevChunk(context, piece) : column.getChunk(context, piece);
                        boolean isText = column.getType() == String.class;
                        for (int i = 0; i < size; i++) {
                            long value = isText
                                    ? values.asObjectChunk().get(i).hashCode()
                                    : values.asLongChunk().get(i);
                            hashes[i] = Tally.mix(hashes[i], value);
                        }
                    }
                }
                for (int i = 0; i < size; i++) {
                    tally.add(hashes[i], sign);
                }
            }
        }
    }

    @Override
    public Tally tally() {
        return tally;
    }

    @Override
    public long tableNanos() {
        return tableNanos;
    }

    private static final class Source {
        final QueryTable table;
        private final List<String> names;
        private final WritableColumnSource<?>[] columns;
        private final TrackingWritableRowSet rows;

        Source(Shop.Table from) {
            names = from.columns;
            columns = new WritableColumnSource<?>[names.size()];
            Map<String, ColumnSource<?>> byName = new LinkedHashMap<>();
            for (int i = 0; i < columns.length; i++) {
                columns[i] = from.isText(i) ? new ObjectArraySource<>(String.class) : new LongArraySource();
                columns[i].ensureCapacity(from.rows.size());
                byName.put(names.get(i), columns[i]);
            }
            from.rows.forEach(row -> write(null, row));
            Arrays.stream(columns).forEach(WritableColumnSource::startTrackingPrevValues);
            rows = RowSetFactory.flat(from.rows.size()).toTracking();
            table = new QueryTable(rows, byName);
            table.setRefreshing(true);
        }

        TableUpdate apply(List<Shop.Change> changes) {
            RowSetBuilderSequential added = RowSetFactory.builderSequential();
            RowSetBuilderSequential removed = RowSetFactory.builderSequential();
            RowSetBuilderSequential modified = RowSetFactory.builderSequential();
            int changedColumns = 0;
            if (!changes.isEmpty()) {
                Arrays.stream(columns)
                        .forEach(column ->
                                column.ensureCapacity(changes.getLast().id() + 1));
            }
            for (Shop.Change change : changes) {
                (change.before() == null ? added : change.after() == null ? removed : modified).appendKey(change.id());
                if (change.after() != null) {
                    int written = write(change.before(), change.after());
                    changedColumns |= change.before() == null ? 0 : written;
                }
            }
            ModifiedColumnSet changed = table.getModifiedColumnSetForUpdates();
            changed.clear();
            for (int i = 0; i < columns.length; i++) {
                if ((changedColumns >> i & 1) != 0) {
                    changed.setAll(names.get(i));
                }
            }
            TableUpdate update = new TableUpdateImpl(
                    added.build(),
                    removed.build(),
                    changedColumns == 0 ? RowSetFactory.empty() : modified.build(),
                    RowSetShiftData.EMPTY,
                    changed);
            rows.update(update.added(), update.removed());
            return update;
        }

        /** Gives a bit for each column that it wrote. */
        @SuppressWarnings("unchecked")
        private int write(long[] before, long[] after) {
            int written = 0;
            for (int i = 0; i < columns.length; i++) {
                if (before == null || before[i] != after[i]) {
                    written |= 1 << i;
                    if (columns[i] instanceof LongArraySource numbers) {
                        numbers.set(after[0], after[i]);
                    } else {
                        ((ObjectArraySource<String>) columns[i]).set(after[0], Shop.REGIONS[(int) after[i]]);
                    }
                }
            }
            return written;
        }
    }
}
