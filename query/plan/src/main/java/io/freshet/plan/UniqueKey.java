package io.freshet.plan;

import java.util.List;

/** What a plan may assume about the rows of a table. */
public final class UniqueKey {
    private UniqueKey() {}

    /**
     * The places of the columns on which no two rows are equal, or none. A followed table's key may be an index under
     * another collation or operator class, so it is only known to tell different bytes apart.
     */
    public static List<Integer> of(TableDef table) {
        boolean holds = table.upstream() == null
                || table.primaryKey().stream()
                        .allMatch(place -> table.columns().get(place).type().hasUniqueEncoding());
        return holds ? table.primaryKey() : List.of();
    }
}
