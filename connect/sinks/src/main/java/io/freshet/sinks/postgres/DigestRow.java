package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.plan.ColumnDef;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.postgres.TargetConnection.Write;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A table's row in {@code freshet_digests}: the {@link Digest} of what its sink has written. Only transactions that write the table change
 * it. It is apart from the progress, whose table only its owner could give more columns.
 */
final class DigestRow {
    static final String TABLE = "freshet_digests";

    private static final String COLUMNS = """
            moment int8 NOT NULL, key_columns text[] NOT NULL, columns text[] NOT NULL, types text[] NOT NULL, view_types text[] NOT NULL,
            row_count int8 NOT NULL, key_sum numeric NOT NULL, value_sum numeric NOT NULL, column_sums numeric[] NOT NULL, column_ids int8[] NOT NULL,
            writer_sum numeric""";

    /** The hash of the transaction that wrote a row {@code t}. Unlike a value's, it outlasts the dropping and renaming of columns. */
    static final String WRITER = Digest.hashOf(Stream.of("t.xmin"));

    private static final String THIS_WRITER = Digest.hashOf(Stream.of("pg_current_xact_id()::xid")) + "::numeric";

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

        /** Whether the table still has all those columns, with the same types. */
        boolean fits(TableLayout layout) {
            return fit(columns, layout);
        }

        boolean keyFits(TableLayout layout) {
            return fit(key, layout);
        }

        long idOf(String column) {
            return ids.get(columns.indexOf(column));
        }

        /** Whether a column of then is this very one, with the same type. */
        boolean isNow(String column, TableLayout.Attribute present) {
            int place = columns.indexOf(column);
            return ids.get(place) == present.id() && types.get(place).equals(present.declared());
        }

        boolean fit(List<String> some, TableLayout layout) {
            return some.stream()
                    .mapToInt(columns::indexOf)
                    .allMatch(place -> layout.attribute(columns.get(place))
                            .filter(found -> found.declared().equals(types.get(place)))
                            .isPresent());
        }
    }

    /**
     * @param moment that of the progress, unless 0.4.0 has written the table since
     * @param isKnown false for {@link Digest#UNKNOWN}
     */
    record Contents(long moment, boolean isKnown, Subject subject) {}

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

    String table() {
        return notes.quoted();
    }

    Optional<Contents> read() throws SQLException {
        return !notes.exists()
                ? Optional.empty()
                : connection
                        .query(
                                "SELECT moment, key_columns, columns, types, view_types, row_count >= 0, column_ids FROM "
                                        + table() + " WHERE table_name = ?",
                                row -> new Contents(
                                        row.getLong(1),
                                        row.getBoolean(6),
                                        new Subject(
                                                TableLayout.strings(row, 2),
                                                TableLayout.strings(row, 3),
                                                TableLayout.strings(row, 4),
                                                TableLayout.strings(row, 5),
                                                TableLayout.strings(row, 7).stream()
                                                        .map(Long::valueOf)
                                                        .toList())),
                                name)
                        .stream()
                        .findFirst();
    }

    /** Whether the table's keys are those that were written. It reads the table through. */
    boolean matchesKeys(TableLayout layout, Subject subject) throws SQLException {
        return subject.hasKeyIn(layout) && connection.holds(hasSameKeys(layout, subject));
    }

    /** The same as a condition. */
    String hasSameKeys(TableLayout layout, Subject subject) {
        return matches(layout, "key_sum", sumOf(subject.key()));
    }

    /** The condition that as many rows {@code t} meet another as were written, with the same values in each of these columns. */
    String hasSameValues(TableLayout layout, Subject subject, List<String> columns, String which) {
        return matches(
                layout,
                which,
                columns.stream()
                        .map(column -> "column_sums[" + (subject.columns().indexOf(column) + 1) + "]")
                        .collect(joining(", ", "ARRAY[", "]::numeric[]")),
                columns.stream()
                        .map(column -> sumOf(List.of(column)))
                        .collect(joining(", ", "ARRAY[", "]::numeric[]")));
    }

    /** The condition that its rows are the very ones that sinks wrote: nobody has added, deleted or updated one, or rewritten them. */
    String hasSameWriters(TableLayout layout) {
        return notes.exists() ? matches(layout, "writer_sum", "sum(" + WRITER + ")") : "false";
    }

    /** Whether its rows are. Both are read in one snapshot, so the sink may write meanwhile. */
    boolean matchesRows(TableLayout layout, Subject subject) throws SQLException {
        return matchesRows(layout, subject, "true");
    }

    /** The same for those rows {@code t} that meet a condition. */
    boolean matchesRows(TableLayout layout, Subject subject, String which) throws SQLException {
        return connection.holds(matches(layout, which, "value_sum", sumOf(subject.columns())));
    }

    boolean matchesCount(TableLayout layout) throws SQLException {
        return !connection
                .query(
                        "SELECT FROM " + table() + " WHERE table_name = ? AND row_count = (SELECT count(*) FROM "
                                + layout.quoted() + ")",
                        _ -> true,
                        name)
                .isEmpty();
    }

    void replace(TargetTable table, Digest digest, long moment) throws SQLException {
        Subject subject = Subject.of(table);
        var _ = connection.query(
                "INSERT INTO " + table() + """
                 VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?::numeric[], ?::int8[]) ON CONFLICT (table_name) DO UPDATE
                SET (moment, key_columns, columns, types, view_types, row_count, key_sum, value_sum, column_sums, column_ids, writer_sum) = (excluded.moment, excluded.key_columns,
                    excluded.columns, excluded.types, excluded.view_types, excluded.row_count, excluded.key_sum, excluded.value_sum,
                          excluded.column_sums, excluded.column_ids, NULL) RETURNING 1""",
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

    /**
     * Follows {@link #replace}. The writers stay unknown if the table has other keys than the digest.
     *
     * @param wasEmpty whether this transaction wrote them all
     */
    void noteWriters(TargetTable table, boolean wasEmpty) throws SQLException {
        String sum = wasEmpty
                ? "row_count * " + THIS_WRITER
                : "(SELECT coalesce(sum(%s), 0) FROM %s t HAVING count(*) = d.row_count AND %s = d.key_sum)"
                        .formatted(WRITER, table.quoted(), sumOf(TargetTable.keyNames(table.view())));
        connection.execute(
                "UPDATE %s d SET writer_sum = %s WHERE table_name = %s".formatted(table(), sum, Session.literal(name)));
    }

    /**
     * @param written how many rows this transaction has inserted or updated
     * @param formerWriters the sum of {@link #WRITER} over those that it has updated or deleted
     */
    void add(Digest gained, long written, BigDecimal formerWriters, ViewVersion version)
            throws SQLException, TargetException {
        Write write = new Write(
                "UPDATE " + table()
                        + " SET moment = ?, row_count = row_count + ?, key_sum = key_sum + ?, value_sum = value_sum + ?,"
                        + " column_sums = ARRAY(SELECT had + coalesce(more, 0) FROM unnest(column_sums, ?::numeric[]) sums(had, more)),"
                        + " writer_sum = writer_sum + ? * " + THIS_WRITER + " - ? WHERE table_name = ?",
                List.of(
                        version.moment(),
                        gained.rows(),
                        gained.keys(),
                        gained.values(),
                        gained.columnsAsText(),
                        written,
                        formerWriters,
                        name),
                1);
        if (!connection.write(write)) {
            throw ProgressRow.moved();
        }
    }

    private String matches(TableLayout layout, String noted, String found) {
        return matches(layout, "true", noted, found);
    }

    private String matches(TableLayout layout, String which, String noted, String found) {
        return "EXISTS (SELECT FROM %s d, (SELECT count(*) AS n, %s AS total FROM %s t WHERE %s) found WHERE table_name = %s AND row_count = n AND %s = total)"
                .formatted(table(), found, layout.quoted(), which, Session.literal(name), noted);
    }

    private static String sumOf(List<String> columns) {
        return "coalesce(sum(" + Digest.hashOf(columns) + "), 0)";
    }
}
