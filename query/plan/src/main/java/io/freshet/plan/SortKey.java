package io.freshet.plan;

/** One step of an ordering, by a column's place in the row. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {
    /** SQL's default order: ascending, with NULLs last. */
    public static SortKey ascending(int column) {
        return new SortKey(column, false, false);
    }
}
