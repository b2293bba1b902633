package io.freshet.dataflow;

import java.util.function.LongConsumer;

/**
 * What stops a runaway computation. A dataflow that was stopped can't be used again.
 *
 * @param stateBytes the most memory for state and pending output; past it, a call fails with SQLSTATE 54000
 * @param checkpoint called every thousand or so rows of work with the memory in use, and may throw to cancel
 * @param joinRows the most rows that a join may give in one step, beyond a multiple of the step's input, before its views are evicted
 */
public record Limits(long stateBytes, LongConsumer checkpoint, long joinRows) {
    public Limits(long stateBytes, LongConsumer checkpoint) {
        this(stateBytes, checkpoint, Long.MAX_VALUE);
    }

    public static final Limits NONE = new Limits(Long.MAX_VALUE, _ -> {});
}
