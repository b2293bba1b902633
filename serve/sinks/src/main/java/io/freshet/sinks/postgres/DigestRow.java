package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.plan.ColumnDef;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.postgres.TargetConnection.Write;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * A table's row in {@code freshet_digests}: the {@link Digest} of what its sink has written. Only transactions that write the table change
 * it. It is apart from the progress, whose table only its owner could give more columns.
 */
final class DigestRow {
    static final String TABLE = "freshet_digests";

    /** Nothing reads {@code writer_sum} any more, but holders of cluster version 7 name it in their writes. */
    private static final String COLUMNS = """
            moment int8 NOT NULL, key_columns text[] NOT NULL, columns text[] NOT NULL, types text[] NOT NULL, view_types text[] NOT NULL,
            row_count int8 NOT NULL, key_sum numeric NOT NULL, value_sum numeric NOT NULL, column_sums numeric[] NOT NULL, column_ids int8[] NOT NULL,
            writer_sum numeric""";

    /**
     * What the digest is of.
     *
     * @param types those of the table's columns at the last load
     * @param viewTypes those of the view's columns then
     * @param ids each column's {@link TableLayout.Attribute#id} then
     */
    record Subject(List<String> key, List<String> columns, List<String> types, List<String> viewTypes, List<Long> ids) {
        static Subject of(TargetTable table) {
            List<ColumnDef> all = table.view().all();
            return new Subject(
                    TargetTable.keyNames(table.view()),
                    all.stream().map(ColumnDef::name).toList(),
                    table.columns().stream()
                            .map(column -> table.attributeOf(column).declared())
                            .toList(),
                    all.stream()
                            .map(column -> ColumnTypes.nameOf(column.type()))
                            .toList(),
                    table.columns().stream()
                            .map(column -> table.attributeOf(column).id())
                            .toList());
        }

        boolean hasKeyIn(TableLayout layout) {
            return key.stream().allMatch(column -> layout.attribute(column).isPresent());
        }

        /** Whether the key's columns are the very ones of then, and not others of their names. */
        boolean hasSameKeyColumnsAs(TableLayout layout) {
            return key.stream()
                    .allMatch(column -> layout.attribute(column)
                            .filter(found -> found.id() == ids.get(columns.indexOf(column)))
                            .isPresent());
        }

        /** The key's columns, and those that have been neither dropped, replaced nor given another type. */
        List<String> columnsLeftIn(TableLayout layout) {
            return columns.stream()
                    .filter(column -> key.contains(column) || isLeftIn(layout, columns.indexOf(column)))
                    .toList();
        }

        private boolean isLeftIn(TableLayout layout, int place) {
            return layout.attribute(columns.get(place))
                    .filter(found -> found.declared().equals(types.get(place)) && !found.isSiblingOf(ids.get(place)))
                    .isPresent();
        }
    }

    /** @param moment that of the progress, unless 0.4.0 has written the table since */
    record Contents(long moment, Subject subject) {}

    private final TargetConnection connection;
    private final NoteTable notes;
    private final String name;

    DigestRow(TargetConnection connection, String schema, String name) throws SQLException {
        this.connection = connection;
        this.notes = new NoteTable(connection, schema, TABLE, "UPDATE");
        this.name = name;
    }

    /** It commits. */
    void requireTable() throws SQLException {
        notes.require(COLUMNS);
    }

    private String table() {
        return notes.quoted();
    }

    /** 0.4.1 gave a table of 0.4.0 a negative count, until it knew its rows. */
    Optional<Contents> read() throws SQLException {
        return !notes.exists()
                ? Optional.empty()
                : connection
                        .query(
                                "SELECT moment, key_columns, columns, types, view_types, column_ids FROM " + table()
                                        + " WHERE table_name = ? AND row_count >= 0",
                                row -> new Contents(
                                        row.getLong(1),
                                        new Subject(
                                                TableLayout.strings(row, 2),
                                                TableLayout.strings(row, 3),
                                                TableLayout.strings(row, 4),
                                                TableLayout.strings(row, 5),
                                                TableLayout.strings(row, 6).stream()
                                                        .map(Long::valueOf)
                                                        .toList())),
                                name)
                        .stream()
                        .findFirst();
    }

    /** Whether the rows {@code t} that meet a condition are those that were written. It reads both in one snapshot, so the sink may write meanwhile. */
    boolean matchesRows(TableLayout layout, Subject subject, String which) throws SQLException {
        return matches(layout, which, "value_sum", sumOf(subject.columns()));
    }

    /** Whether the table has the keys that were written, and the same values in each of these columns. */
    boolean matchesColumns(TableLayout layout, Subject subject, List<String> columns) throws SQLException {
        return matches(
                layout,
                "true",
                columns.stream()
                        .map(column -> "column_sums[" + (subject.columns().indexOf(column) + 1) + "]")
                        .collect(joining(", ", "ARRAY[key_sum, ", "]")),
                columns.stream()
                        .map(column -> sumOf(List.of(column)))
                        .collect(joining(", ", "ARRAY[" + sumOf(subject.key()) + ", ", "]")));
    }

    void replace(TargetTable table, Digest digest, long moment) throws SQLException {
        Subject subject = Subject.of(table);
        var _ = connection.query(
                "INSERT INTO " + table() + """
                 VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?::numeric[], ?::int8[]) ON CONFLICT (table_name) DO UPDATE
                SET (moment, key_columns, columns, types, view_types, row_count, key_sum, value_sum, column_sums, column_ids) = (excluded.moment, excluded.key_columns,
                    excluded.columns, excluded.types, excluded.view_types, excluded.row_count, excluded.key_sum, excluded.value_sum,
                          excluded.column_sums, excluded.column_ids) RETURNING 1""",
                _ -> true,
                name,
                moment,
                subject.key().toArray(String[]::new),
                subject.columns().toArray(String[]::new),
                subject.types().toArray(String[]::new),
                subject.viewTypes().toArray(String[]::new),
                digest.rows(),
                digest.keys(),
                digest.values(),
                digest.columnsAsText(),
                subject.ids().toArray(Long[]::new));
    }

    void add(Digest gained, ViewVersion version) throws SQLException, TargetException {
        Write write = new Write(
                "UPDATE " + table()
                        + " SET moment = ?, row_count = row_count + ?, key_sum = key_sum + ?, value_sum = value_sum + ?,"
                        + " column_sums = ARRAY(SELECT had + coalesce(more, 0) FROM unnest(column_sums, ?::numeric[]) sums(had, more))"
                        + " WHERE table_name = ?",
                List.of(version.moment(), gained.rows(), gained.keys(), gained.values(), gained.columnsAsText(), name),
                1);
        if (!connection.write(write)) {
            throw ProgressRow.moved();
        }
    }

    private boolean matches(TableLayout layout, String which, String noted, String found) throws SQLException {
        return connection.hasRows(
                "%s d, (SELECT count(*) AS n, %s AS total FROM %s t WHERE %s) found WHERE table_name = %s AND row_count = n AND %s = total"
                        .formatted(table(), found, layout.quoted(), which, Session.literal(name), noted));
    }

    private static String sumOf(List<String> columns) {
        return "coalesce(sum(" + Digest.hashOf(columns) + "), 0)";
    }
}
