package io.freshet.plan;

import io.freshet.core.codec.Tag;

/** What a join gives. A right join is a left join with its sides swapped. */
public enum JoinKind {
    /** Every matching pair. */
    @Tag(1)
    INNER,
    /** Every matching pair, and each left row without a match, padded with NULLs. */
    @Tag(2)
    LEFT,
    /** Every matching pair, and each row of either side without a match, padded with NULLs. */
    @Tag(3)
    FULL,
    /** Each left row that has a match, as often as it occurs on the left. */
    @Tag(4)
    SEMI,
    /** Each left row that has no match. */
    @Tag(5)
    ANTI;

    /** Whether the output has the right side's columns after the left side's. */
    public boolean keepsRight() {
        return this != SEMI && this != ANTI;
    }
}
