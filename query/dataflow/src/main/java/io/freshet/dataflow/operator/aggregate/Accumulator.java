package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;

/** The retractable state, in every group, of some aggregates of the same columns. */
interface Accumulator {
    /** Adds the first {@code size} rows to their groups, except those that start with NULL or hold an ERROR. */
    void add(int[] groups, Vector[] inputs, long[] diffs, int size);

    /** Appends an aggregate of a group whose input is whole. */
    void appendResult(int group, Fold fold, RowBuilder out);

    /** Frees what an empty group still holds. */
    default void release(int group) {}
}
