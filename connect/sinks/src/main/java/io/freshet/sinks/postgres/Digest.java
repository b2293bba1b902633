package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.postgres.server.Session;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Some rows, as their number and as sums of hashes that the server takes of their text. It is the same in any order, and after a dump.
 *
 * @param keys of their keys alone
 * @param values of all that the view has
 */
record Digest(long rows, BigDecimal keys, BigDecimal values) {
    static final Digest NONE = new Digest(0, BigDecimal.ZERO, BigDecimal.ZERO);
    /** That of rows which 0.4.0 wrote. No table matches it. */
    static final Digest UNKNOWN = new Digest(-1, BigDecimal.ZERO, BigDecimal.ZERO);

    /** The hash of these columns of a row {@code t}. */
    static String hashOf(List<String> columns) {
        return hashOf(columns.stream().map(column -> "t." + Session.identifier(column)));
    }

    /** The hash of a row of these expressions. Hash partitions rest on the function, so no version changes it. */
    static String hashOf(Stream<String> expressions) {
        return "hashtextextended(ROW(" + expressions.collect(joining(", ")) + ")::text COLLATE \"C\", 0)";
    }

    /** The two hashes of a row that has this alias, as {@code k} and {@code v}. */
    static String hashesOf(TargetTable table, String alias) {
        return hashOf(table.key().stream().map(column -> alias + "." + column.name())) + " AS k, "
                + hashOf(table.columns().stream().map(column -> alias + "." + column.name())) + " AS v";
    }

    /** A query for the digest of a relation that has {@code k} and {@code v}. */
    static String sumOf(String hashes) {
        return "SELECT count(*) AS n, coalesce(sum(k), 0) AS k, coalesce(sum(v), 0) AS v FROM " + hashes;
    }

    /** That of rows {@code t} that have the view's columns. */
    static Digest of(String rows, TargetTable table, TargetConnection connection) throws SQLException {
        return connection
                .query(sumOf("(SELECT " + hashesOf(table, "t") + " FROM " + rows + ") hashes"), row -> read(row, 1))
                .getFirst();
    }

    static Digest read(ResultSet row, int from) throws SQLException {
        return new Digest(row.getLong(from), row.getBigDecimal(from + 1), row.getBigDecimal(from + 2));
    }

    Digest plus(Digest other) {
        return new Digest(rows + other.rows, keys.add(other.keys), values.add(other.values));
    }

    Digest minus(Digest other) {
        return new Digest(rows - other.rows, keys.subtract(other.keys), values.subtract(other.values));
    }
}
