package io.freshet.controller.load;

/**
 * A value of a join or exchange key that many of a table's changes have. It is found by sampling.
 *
 * @param table the table's qualified name
 * @param value in PostgreSQL's text form; it is a user's data
 * @param rowsPerSecond changed rows with this value, where an update counts as two
 */
public record HotKey(String table, String column, String value, long rowsPerSecond) {
    /** The key itself, which is equal whatever its rate. */
    public HotKey withoutRate() {
        return new HotKey(table, column, value, 0);
    }
}
