package io.freshet.plan;

/** What a join gives. A right join is a left join with its sides swapped. */
public enum JoinKind {
    /** Every matching pair. */
    INNER,
    /** Every matching pair, and each left row without a match, padded with NULLs. */
    LEFT,
    /** Every matching pair, and each row of either side without a match, padded with NULLs. */
    FULL,
    /** Each left row that has a match, as often as it occurs on the left. */
    SEMI,
    /** Each left row that has no match. */
    ANTI;

    /** Whether the output has the right side's columns after the left side's. */
    public boolean keepsRight() {
        return this != SEMI && this != ANTI;
    }
}
