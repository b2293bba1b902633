package io.freshet.gateway.live;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.read.Wanted;
import java.util.ArrayList;
import java.util.List;

/** A live query without subqueries. All who ask for an equal one share its {@link Series}. */
record ClosedQuery(
        Plan scan, Expr filter, List<Expr> outputs, int shown, List<SortKey> order, long offset, long limit) {
    /** Its rows, with those that OFFSET skips. */
    static final int MOST_ROWS = 100_000;

    /** How many of the first rows its answer depends on. One more than the most tells that there are too many. */
    int depth() {
        return (int) Math.min(MOST_ROWS + 1L, Math.min(offset, MOST_ROWS + 1L) + Math.min(limit, MOST_ROWS + 1L));
    }

    /** What to ask a read for, to have at least the first so many rows. An index can stop early only in the order of plain columns. */
    Wanted first(int rows) {
        List<SortKey> byColumns = new ArrayList<>();
        for (SortKey key : order) {
            if (!(outputs.get(key.column()) instanceof Expr.Column(int index, SqlType type))
                    || !type.equals(scan.types().get(index))) {
                return Wanted.ALL;
            }
            byColumns.add(new SortKey(index, key.descending(), key.nullsFirst()));
        }
        return byColumns.isEmpty() ? Wanted.ALL : new Wanted.First(byColumns, rows);
    }
}
