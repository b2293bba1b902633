package io.freshet.source.execute;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.TableDef;
import io.freshet.source.state.RangeIndex;
import io.freshet.source.state.RangeTree;
import io.freshet.source.state.Ranks;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bounds that a WHERE clause sets on one column, and the search of a {@link RangeIndex} between them. */
final class RangeLookup {
    /** More keys than this are not copied at once, but read from an image. */
    private static final int MOST_COPIED_KEYS = 8192;

    /** A lookup costs a few times as much as a row of a scan. */
    private static final double MOST_SHARE = 0.2;

    /**
     * Helpers scan some fifty rows while the loop changes one. So beyond both of these an index would save a statement little, though every
     * commit would keep it up and no big transaction could be merged slowly.
     */
    private static final double MOST_SHARE_OF_MANY = 0.02;

    private static final long MANY_ROWS = 20_000;

    private static final int SAMPLE_ROWS = 512;

    private final Ranks ranks;
    private final List<Scalar> lower = new ArrayList<>();
    private final List<Scalar> upper = new ArrayList<>();

    /** Both are included. The filter decides about the rows that only share a rank with a bound. */
    private record Bounds(long first, long last) {}

    private RangeLookup(Ranks ranks) {
        this.ranks = ranks;
    }

    static List<RangeLookup> allIn(Expr where, TableDef table) {
        Map<Integer, RangeLookup> byColumn = new TreeMap<>();
        for (Expr conjunct : Exprs.conjuncts(where)) {
            if (conjunct instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                    && operator.isInequality()) {
                boolean isFlipped = !(left instanceof Expr.Column);
                Expr bound = isFlipped ? left : right;
                if ((isFlipped ? right : left) instanceof Expr.Column(int column, SqlType type)
                        && Exprs.columns(bound).isEmpty()
                        && Stream.of(type, bound.type())
                                .allMatch(each -> each.collation()
                                        .equals(table.columns()
                                                .get(column)
                                                .type()
                                                .collation()))) {
                    RangeLookup lookup =
                            byColumn.computeIfAbsent(column, _ -> new RangeLookup(new Ranks(table, column)));
                    (operator.holds(isFlipped ? -1 : 1) ? lookup.lower : lookup.upper).add(Scalar.compile(bound));
                }
            }
        }
        return List.copyOf(byColumn.values());
    }

    int column() {
        return ranks.column();
    }

    /** Whether merging the table's big transactions is all that its index lacks. */
    boolean awaitsMerge(Table table) {
        RangeIndex index = table.rangeOn(ranks.column());
        return index != null && index.isBuilt() && !table.isMerged();
    }

    /** The rows between the bounds, or null if no index finds them quicker than a scan would, in a turn of this kind. */
    @Nullable
    Candidates open(TableWork work, Bindings bindings, boolean onlyTurn, long paddingBytes) {
        Table table = work.table();
        RangeIndex index = table.rangeOn(ranks.column());
        Bounds bounds = index == null
                        || !index.isBuilt()
                        || !table.isMerged()
                        || work.overlay().hidesTable()
                ? null
                : boundsUnder(bindings);
        int room = (onlyTurn ? Turn.ROWS : MOST_COPIED_KEYS)
                - (int) Math.min(MOST_COPIED_KEYS, work.overlay().entries().size());
        if (index == null || bounds == null || room <= 0) {
            return null;
        }
        RangeTree.Spot first = RangeTree.Spot.firstOf(bounds.first);
        RangeTree.Cursor live = index.tree().cursor(first, bounds.last, false);
        List<Slice> keys = live.take(room);
        if (live.next() == null) {
            keys.removeIf(work.overlay()::covers);
            work.overlay().entries().forEach((key, _) -> keys.add(key.copy()));
            return new Candidates.ByKey(keys, work::peek, paddingBytes);
        }
        return onlyTurn || work.overlay().entries().size() > 0 || shareOf(table, bounds) > MOST_SHARE
                ? null
                : new InImage(
                        index.tree().cursor(first, bounds.last, true),
                        table.image().layers().getFirst(),
                        paddingBytes);
    }

    /** Notes a scan that an index would have saved. */
    void noteScan(TableWork work, Bindings bindings) {
        Table table = work.table();
        Bounds bounds =
                table.rangeOn(ranks.column()) == null && table.rowCount() > Turn.ROWS ? boundsUnder(bindings) : null;
        if (bounds != null && isWorthAnIndex(shareOf(table, bounds), table.rowCount())) {
            work.context().advisor().noteRangeScan(table, ranks);
        }
    }

    private static boolean isWorthAnIndex(double share, long tableRows) {
        return share <= (share * (double) tableRows > MANY_ROWS ? MOST_SHARE_OF_MANY : MOST_SHARE);
    }

    /** Null if a bound fails or is costly. A scan knows what to do about either. */
    private @Nullable Bounds boundsUnder(Bindings bindings) {
        try {
            return new Effort()
                    .ifLight(() -> new Bounds(
                            lower.stream()
                                    .mapToLong(bound ->
                                            ranks.ofValue(bound.value(bindings)).orElse(Long.MIN_VALUE))
                                    .max()
                                    .orElse(Long.MIN_VALUE),
                            upper.stream()
                                    .mapToLong(bound ->
                                            ranks.ofValue(bound.value(bindings)).orElse(Long.MAX_VALUE))
                                    .min()
                                    .orElse(Long.MAX_VALUE)))
                    .orElse(null);
        } catch (SqlException _) {
            return null;
        }
    }

    /** Rows lie in the order of their keys' hashes, so the first pages are a fair sample. */
    private double shareOf(Table table, Bounds bounds) {
        int[] seenAndWithin = new int[2];
        TableView rows = table.view();
        for (long place = 0; place < RowMapView.END && seenAndWithin[0] < SAMPLE_ROWS; ) {
            place = rows.scanPage(place, RowMapView.END, (_, row) -> {
                seenAndWithin[0]++;
                ranks.ofRow(row)
                        .ifPresent(rank -> seenAndWithin[1] += rank >= bounds.first && rank <= bounds.last ? 1 : 0);
            });
        }
        return (double) seenAndWithin[1] / Math.max(1, seenAndWithin[0]);
    }

    /** Many rows, by images of the index and of the table. */
    record InImage(RangeTree.Cursor keys, RowMapView rows, long paddingBytes) implements Candidates {
        private static final int BATCH_ROWS = 128;

        @Override
        public boolean hasMore() {
            return keys.next() != null;
        }

        @Override
        public RowBatch next(Turn turn) {
            RowBatch.Builder found = RowBatch.builder();
            long mostBytes = 256 << 10;
            while (hasMore()
                    && found.size() < BATCH_ROWS
                    && found.byteSize() + found.size() * paddingBytes < mostBytes) {
                for (Slice key : keys.take(1)) {
                    Slice row = Check.notNull(rows.get(key), "an indexed row");
                    found.add(1, row.data(), row.offset(), row.length());
                }
            }
            turn.spend(1 + found.size(), found.byteSize() + found.size() * paddingBytes);
            return found.build();
        }

        @Override
        public boolean isFrozen() {
            return true;
        }
    }
}
