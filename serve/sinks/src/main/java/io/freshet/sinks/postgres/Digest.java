package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.postgres.server.Session;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some rows, as their number and as sums of hashes that the server takes of their text. It is the same in any order, and after a dump.
 *
 * @param keys of their keys alone
 * @param values of all that the view has
 * @param columns of each column by itself, which outlasts the dropping of another. Those that are left out are zero.
 */
record Digest(long rows, BigDecimal keys, BigDecimal values, List<BigDecimal> columns) {
    static final Digest NONE = new Digest(0, BigDecimal.ZERO, BigDecimal.ZERO, List.of());

    /** The hash of these columns of a row {@code t}. */
    static String hashOf(List<String> columns) {
        return hashOf(columns.stream().map(column -> "t." + Session.identifier(column)));
    }

    /** The hash of a row of these expressions. Hash partitions rest on the function, so no version changes it. */
    static String hashOf(Stream<String> expressions) {
        return "hashtextextended(ROW(" + expressions.collect(joining(", ")) + ")::text COLLATE \"C\", 0)";
    }

    /** The hashes of a row that has this alias, as {@code k}, {@code v} and the array {@code c}. */
    static String hashesOf(TargetTable table, String alias) {
        return hashOf(table.key().stream().map(column -> alias + "." + column.name())) + " AS k, "
                + hashOf(table.columns().stream().map(column -> alias + "." + column.name())) + " AS v, ARRAY["
                + TargetTable.list(table.columns(), ", ", column -> hashOf(Stream.of(alias + "." + column.name())))
                + "] AS c";
    }

    /** A query for the digest of a relation that has those. */
    static String sumOf(TargetTable table, String hashes) {
        return "SELECT count(*) AS n, coalesce(sum(k), 0) AS k, coalesce(sum(v), 0) AS v, ARRAY["
                + TargetTable.list(table.columns(), ", ", column -> "coalesce(sum(c[" + (column.place() + 1) + "]), 0)")
                + "] AS c FROM " + hashes;
    }

    /** That of rows {@code t} that have the view's columns. */
    static Digest of(String rows, TargetTable table, TargetConnection connection) throws SQLException {
        // The offset keeps the array from being made anew for each of its sums.
        return connection
                .query(
                        sumOf(table, "(SELECT " + hashesOf(table, "t") + " FROM " + rows + " OFFSET 0) hashes"),
                        row -> read(row, 1))
                .getFirst();
    }

    static Digest read(ResultSet row, int from) throws SQLException {
        return new Digest(
                row.getLong(from),
                row.getBigDecimal(from + 1),
                row.getBigDecimal(from + 2),
                TableLayout.strings(row, from + 3).stream().map(BigDecimal::new).toList());
    }

    Digest plus(Digest other) {
        return combine(other, rows + other.rows, BigDecimal::add);
    }

    Digest minus(Digest other) {
        return combine(other, rows - other.rows, BigDecimal::subtract);
    }

    String[] columnsAsText() {
        return columns.stream().map(BigDecimal::toPlainString).toArray(String[]::new);
    }

    private Digest combine(Digest other, long count, BinaryOperator<BigDecimal> operator) {
        return new Digest(
                count,
                operator.apply(keys, other.keys),
                operator.apply(values, other.values),
                IntStream.range(0, Math.max(columns.size(), other.columns.size()))
                        .mapToObj(place -> operator.apply(column(place), other.column(place)))
                        .toList());
    }

    private BigDecimal column(int place) {
        return place < columns.size() ? columns.get(place) : BigDecimal.ZERO;
    }
}
