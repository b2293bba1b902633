package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.eval.Bindings;

/** One run of a statement, which may take several turns. */
interface Execution {
    /** Does what the turn allows, and says whether the statement has finished. A failure is a SqlException. */
    boolean advance(Turn turn);

    /** Whether it can go on only when a {@linkplain Helpers helper} has finished. */
    default boolean isWaiting() {
        return false;
    }

    /** Whether all that is left to do is to read an image. */
    default boolean onlyReadsAnImage() {
        return false;
    }

    /**
     * What a run works with.
     *
     * @param rows what a load inserts
     */
    record Inputs(TableWork work, Bindings bindings, RowBatch rows, Output output, Detour detour) {}
}
