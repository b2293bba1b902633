package io.freshet.plan;

import io.freshet.expr.Datum;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog or a built-in source notes about a table, beside its shape.
 *
 * @param joint the number of a transaction that changes both the catalog and rows, or 0. In the catalog it is the last that
 *     committed, and at a source the one whose fence is up.
 * @param staged at a source, that transaction's changes of this table, as bytes; otherwise NULL
 * @param reserved at a source, no serial number above this has been used
 * @param filledAt at a source, the position at which a joint transaction logged the table's first rows, ahead of those that it staged
 */
public record TableNotes(
        long joint, Datum staged, long reserved, @Nullable Long filledAt) {
    public static final TableNotes NONE = new TableNotes(0, Datum.NULL, 0, null);

    public TableNotes withJoint(long number, Datum changes) {
        return new TableNotes(number, changes, reserved, filledAt);
    }

    public TableNotes reserving(long upto) {
        return new TableNotes(joint, staged, upto, filledAt);
    }

    public TableNotes withFilledAt(@Nullable Long position) {
        return new TableNotes(joint, staged, reserved, position);
    }
}
