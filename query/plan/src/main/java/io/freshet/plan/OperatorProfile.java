package io.freshet.plan;

import java.util.List;

/**
 * One operator of a compiled dataflow, for EXPLAIN.
 *
 * @param number its place in the dataflow, which is the same in every key range
 * @param inputs the numbers of the operators that it reads
 * @param views the ids of all the views that it works for
 * @param rowsPerSecond the changes that it gives, or takes if it only stores them
 */
public record OperatorProfile(
        int number, String description, List<Integer> inputs, List<Long> views, long stateBytes, long rowsPerSecond) {
    /** The same operator in two key ranges together. */
    public OperatorProfile plus(OperatorProfile other) {
        return new OperatorProfile(
                number, description, inputs, views, stateBytes + other.stateBytes, rowsPerSecond + other.rowsPerSecond);
    }
}
