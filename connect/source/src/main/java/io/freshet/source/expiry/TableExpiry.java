package io.freshet.source.expiry;

import io.freshet.catalog.ExpiryRule;
import io.freshet.core.Check;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Padding;
import io.freshet.source.log.Bundles;
import io.freshet.source.state.Database;
import io.freshet.source.state.RangeIndex;
import io.freshet.source.state.RangeTree;
import io.freshet.source.state.Ranks;
import io.freshet.source.state.Table;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows on their way out, the oldest first. Each pass goes through its range index up to the last row that has expired, so it costs
 * nothing for the rows that stay, and no row that can't go holds up the others.
 */
final class TableExpiry {
    /** What a row may weigh, on average, before a step takes fewer. */
    private static final int BYTES_PER_ROW = 256;

    private static final int KEYS_AT_ONCE = 16;

    /** Of the leader's loop, for each rollup. A step that takes more is split. */
    private static final int TURNS = 16;

    /** One that can't be split is computed on another thread. */
    private static final int TURNS_OF_ONE_KEY = 2;

    /** @param steps of {@link Effort} */
    private record Folded(BitSet failed, long steps) {}

    private final ExpiryRule rule;
    private final Database database;
    private final Runnable onIndexStarted;
    private final Executor pool;
    private final MeterRegistry metrics;
    private final Ranks ranks;
    private final List<Folding> foldings;
    private final Counter expired;
    private final Meter stuckGauge;
    private Pass pass;
    private @Nullable CostlyRows costly;
    private long nowMicros;
    private volatile long stuck;

    /** It falls when the rollups can't take so many rows at once. */
    private int mostKeys = Integer.MAX_VALUE / 2;

    TableExpiry(
            ExpiryRule rule,
            long nowMicros,
            Database database,
            Runnable onIndexStarted,
            Executor pool,
            MeterRegistry metrics) {
        this.rule = rule;
        this.database = database;
        this.onIndexStarted = onIndexStarted;
        this.pool = pool;
        this.metrics = metrics;
        this.ranks = new Ranks(rule.table(), rule.expiry().column());
        this.pass = new Pass(rule, nowMicros);
        this.foldings = rule.rollups().stream().map(Folding::new).toList();
        this.expired = Counter.builder("freshet.expired.rows")
                .description("Rows that this leader has let expire")
                .tags("source", rule.table().source(), "table", rule.table().name())
                .register(metrics);
        this.stuckGauge = Gauge.builder("freshet.expiry.stuck.rows", () -> stuck)
                .description("Rows that stay past their time, because a rollup fails on them")
                .tags("source", rule.table().source(), "table", rule.table().name())
                .register(metrics);
    }

    ExpiryRule rule() {
        return rule;
    }

    void advanceTo(long unixMicros) {
        nowMicros = unixMicros;
    }

    /** Begins a pass, if one is due. */
    boolean mayHaveWork() {
        Table table = database.find(rule.table().id());
        pass = pass.at(nowMicros);
        return hasMore() && table != null && table.rowCount() > 0;
    }

    /** Whether the index has every row, without which it can't tell the oldest. It is started if need be. */
    boolean isIndexed() {
        Table table = database.table(rule.table().id());
        return indexOf(table).isBuilt() && table.isMerged();
    }

    /** Whether another thread has its rollups, so that {@link #next} must wait. */
    boolean isComputing() {
        return costly != null && !costly.isDone();
    }

    /** Whether a pass is under way. */
    boolean hasMore() {
        return pass.next != null;
    }

    Expirer.@Nullable Step next(int mostRows) {
        Table table = database.table(rule.table().id());
        RangeTree.Cursor cursor =
                indexOf(table).tree().cursor(Check.notNull(pass.next, "a pass"), pass.lastExpired, false);
        List<Slice> keys = new ArrayList<>();
        List<Slice> rows = new ArrayList<>();
        RangeTree.Spot rest = cursor.next();
        Queue<RangeTree.Entry> found = new ArrayDeque<>();
        for (long room = (long) mostRows * BYTES_PER_ROW; room > 0 && rest != null && keys.size() < mostKeys; ) {
            if (found.isEmpty()) {
                found.addAll(cursor.takeInOrder(KEYS_AT_ONCE));
            }
            RangeTree.Entry entry = found.poll();
            if (entry != null) {
                Slice row = Check.notNull(table.get(entry.key()), "an indexed row");
                room -= Math.max(BYTES_PER_ROW * Bundles.count(row), row.length());
                keys.add(entry.key());
                rows.add(row);
            }
            rest = found.isEmpty() ? cursor.next() : found.element().spot();
        }
        // A bundle may have rows that are later than those of the next step.
        long last = rest == null ? pass.lastExpired : Math.min(pass.lastExpired, rest.rank());
        Expirer.Step step;
        try {
            step = rows.isEmpty() ? null : stepFor(keys, rows, last);
        } catch (Folding.TooMuch _) {
            mostKeys = Math.max(1, keys.size() / 2);
            if (keys.size() == 1) {
                List<Slice> due = Bundles.rowsOf(rows.getFirst()).stream()
                        .filter(row -> rankOf(row) <= pass.lastExpired)
                        .toList();
                costly = new CostlyRows(due, columnsOf(due), foldings, pool);
            }
            return null;
        }
        // A costly row's neighbours are likely to be costly too.
        mostKeys = costly == null ? Math.min(mostRows, mostKeys + mostKeys / 8 + 1) : 1;
        costly = null;
        pass.reach(rest);
        stuck = hasMore() ? stuck : pass.stuck;
        return step;
    }

    private long rankOf(Slice row) {
        return ranks.ofRow(row).orElse(Long.MAX_VALUE);
    }

    void close(boolean dropsIndex) {
        metrics.remove(stuckGauge);
        Table table = database.find(rule.table().id());
        if (dropsIndex) {
            metrics.remove(expired);
        }
        if (dropsIndex && table != null) {
            table.ranges().removeIf(index -> index.ranks().column() == ranks.column());
        }
    }

    private RangeIndex indexOf(Table table) {
        RangeIndex index = table.rangeOn(ranks.column());
        if (index == null) {
            index = table.addRange(ranks);
            onIndexStarted.run();
        }
        return index;
    }

    private Expirer.@Nullable Step stepFor(List<Slice> keys, List<Slice> stored, long last) {
        List<List<Slice>> unpacked = stored.stream().map(Bundles::rowsOf).toList();
        List<Slice> due = unpacked.stream()
                .flatMap(List::stream)
                .filter(row -> rankOf(row) <= last)
                .toList();
        RowBuilder changes = new RowBuilder();
        Folded folded = fold(due, keys.size() == 1, changes);
        BitSet failed = folded.failed;
        if (!failed.isEmpty() && last < pass.lastExpired) {
            // A row that stays keeps its bundle behind the pass, so the rest of that must go now.
            return stepFor(keys, stored, pass.lastExpired);
        }
        int seen = 0;
        for (int i = 0; i < keys.size(); i++) {
            List<Slice> staying = new ArrayList<>(0);
            for (Slice row : unpacked.get(i)) {
                if (rankOf(row) > last || failed.get(seen++)) {
                    staying.add(row);
                }
            }
            if (staying.size() < unpacked.get(i).size()) {
                staying.sort(Comparator.comparingLong(this::rankOf));
                Bundles.shrink(changes, rule.table().id(), keys.get(i), stored.get(i), staying);
            }
        }
        pass.leave(failed.cardinality(), folded.steps);
        int count = due.size() - failed.cardinality();
        return count == 0 ? null : new Expirer.Step(rule, changes.toBytes(), () -> expired.increment(count));
    }

    /**
     * Adds the rollups' changes. The rows that one of them fails on count in none.
     *
     * @param isLeast whether the step can't be made smaller
     */
    private Folded fold(List<Slice> rows, boolean isLeast, RowBuilder changes) {
        BitSet failed = new BitSet();
        if (foldings.isEmpty()) {
            return new Folded(failed, 0);
        }
        CostlyRows computed = isLeast && costly != null && costly.has(rows) ? costly : null;
        Vector[] columns = columnsOf(rows);
        long steps = computed == null ? 0 : computed.spent();
        int known;
        do {
            known = failed.cardinality();
            changes.clear();
            for (int place = 0; place < foldings.size(); place++) {
                Folding.Step step = foldings.get(place).begin(database, failed, changes);
                Effort effort = new Effort(isLeast && computed == null ? TURNS_OF_ONE_KEY : TURNS);
                if (computed == null) {
                    step.addAll(columns, rows.size(), effort);
                } else {
                    step.addEach(computed.sharesOf(rows, place), effort);
                }
                step.end();
                steps += effort.spent();
            }
        } while (failed.cardinality() > known);
        return new Folded(failed, steps);
    }

    private Vector[] columnsOf(List<Slice> rows) {
        RowBatch.Builder batch = RowBatch.builder();
        rows.forEach(row -> batch.add(1, row.data(), row.offset(), row.length()));
        return Padding.of(rule.table())
                .apply(batch.build())
                .toColumns(rule.table().columns().size());
    }
}
