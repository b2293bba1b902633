package io.freshet.plan.read;

import io.freshet.core.codec.Tag;
import io.freshet.plan.SortKey;
import java.util.List;

/** Which of the rows that pass its condition a reader needs. It may be given others that pass too. */
public sealed interface Wanted {
    Wanted ALL = new All();

    @Tag(1)
    record All() implements Wanted {}

    /** The first so many in this order, and any that tie with the last of them. With no order, any so many. */
    @Tag(2)
    record First(List<SortKey> order, long rows) implements Wanted {}

    /** For each of these orders, a row with the first value that is not NULL. A row may come more than once. */
    @Tag(3)
    record Extremes(List<SortKey> orders) implements Wanted {}

    /** Only their number, so the values may all be NULL. */
    @Tag(4)
    record Count() implements Wanted {}
}
