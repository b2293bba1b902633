package io.freshet.e2e.postgres;

import io.freshet.e2e.postgres.UpstreamTable.Column;

/** The text of statements that alter a table. */
final class Alterations {
    private Alterations() {}

    static String retype(String table, Column column, String type) {
        return alter(
                table, "ALTER %1$s DROP DEFAULT, ALTER %1$s TYPE %2$s USING %1$s::%2$s".formatted(column.name(), type));
    }

    static String rename(String table, String from, String to) {
        return alter(table, "RENAME " + from + " TO " + to);
    }

    static String alter(String table, String action) {
        return "ALTER TABLE " + table + " " + action;
    }

    /** Makes a table a child, or else a partition with these bounds. */
    static String join(String table, String member, boolean asChild, String bounds) {
        return asChild ? alter(member, "INHERIT " + table) : alter(table, "ATTACH PARTITION " + member + " " + bounds);
    }
}
