package io.freshet.plan;

import java.util.List;

/** Says that a reader wants only the first so many rows in this order, and any that tie with the last of them. */
public record Top(List<SortKey> order, long rows) {
    public static final Top ALL = new Top(List.of(), Long.MAX_VALUE);
}
