package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import io.freshet.plan.Plan;
import java.util.function.Function;

/** Answers one query from whole inputs, on the caller's thread. */
public final class OneShot {
    private OneShot() {}

    /**
     * @param plan a plan whose parameters and {@code now()} have been replaced by literals
     * @param inputs the rows, with all their columns, of each distinct table, view or system scan
     * @return the rows with their counts, in no particular order
     * @throws io.freshet.core.SqlException if the query fails or passes a limit
     */
    public static RowBatch evaluate(Plan plan, Function<Plan, Iterable<RowBatch>> inputs, Limits limits) {
        throw new UnsupportedOperationException();
    }
}
