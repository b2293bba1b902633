package io.freshet.plan.read;

import io.freshet.core.codec.Tag;
import io.freshet.expr.Datum;
import io.freshet.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a read looks for its rows. */
public sealed interface AccessPath {
    AccessPath SCAN = new Scan();

    @Tag(1)
    record Scan() implements AccessPath {}

    /** No row can pass. */
    @Tag(2)
    record Nothing() implements AccessPath {}

    /** The relation's own count of its rows. */
    @Tag(3)
    record Total() implements AccessPath {}

    /**
     * The rows that have one of these keys.
     *
     * @param keys a value for each of the columns, and no NULL. A key may be listed twice.
     */
    @Tag(4)
    record ByKey(List<Integer> columns, List<List<Datum>> keys) implements AccessPath {}

    /**
     * The rows in some stretches of an index, which ascend and don't overlap.
     *
     * @param stop how much of each stretch will do, or null if all of it is needed
     */
    @Tag(5)
    record InOrder(
            Indexes.Ordered index,
            List<Stretch> stretches,
            @Nullable Stop stop) implements AccessPath {}

    /** The rows of each part, even if another has given them. */
    @Tag(6)
    record Several(List<InOrder> parts) implements AccessPath {}

    /**
     * Ends the reading of a stretch once so many rows have passed.
     *
     * @param keys how many of the index's first {@link SortKey}s decide the reader's order
     * @param ties whether rows that equal the last one in those are needed too
     */
    record Stop(long rows, boolean backwards, int keys, boolean ties) {}
}
