package io.freshet.dataflow;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.dataflow.state.Overflow;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What stops a runaway computation. A dataflow that was stopped can't be used again.
 *
 * @param stateBytes the most memory for state and pending output; past it, a call fails with SQLSTATE 54000
 * @param checkpoint called every thousand or so rows of work with the memory in use, and may throw to cancel
 * @param joinRows the most rows that a join may give in one step, beyond a multiple of the step's input, before its views are evicted
 * @param overflow where state goes before it reaches {@code stateBytes}, or null if it all stays in memory
 * @param rowBytes a longer row of a view becomes error 54000
 * @param clocks time the operators, so that views which hold up the others are evicted
 */
public record Limits(
        long stateBytes,
        LongConsumer checkpoint,
        long joinRows,
        @Nullable Overflow overflow,
        int rowBytes,
        Timesheet.Clocks clocks) {
    public Limits(long stateBytes, LongConsumer checkpoint, long joinRows, @Nullable Overflow overflow) {
        this(stateBytes, checkpoint, joinRows, overflow, Integer.MAX_VALUE, Timesheet.Clocks.STOPPED);
    }

    public Limits(long stateBytes, LongConsumer checkpoint) {
        this(stateBytes, checkpoint, Long.MAX_VALUE, null);
    }

    public static final Limits NONE = new Limits(Long.MAX_VALUE, _ -> {});

    /** What stops a computation that has passed this limit. */
    public static SqlException outOfMemory(long limitBytes) {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the query needs more than its limit of " + (limitBytes >> 20) + " MB of memory");
    }
}
