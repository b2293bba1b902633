package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.postgres.TargetTable.Column;
import io.freshet.sinks.run.TargetException;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.postgresql.copy.CopyIn;

/** Where a load's rows wait until all are there. It is unlogged, so it costs no WAL, no publication has it, and a crash empties it. */
final class StagingTable {
    private static final String PREFIX = "freshet_stage_";
    /** Enough to keep one server process busy. */
    private static final int ENCODING_THREADS = 4;
    /** With the server's default, an index is built by only two processes, and on disk. */
    private static final String SORT_MEMORY = """
            SELECT set_config('maintenance_work_mem', '256MB', true)
            WHERE pg_size_bytes(current_setting('maintenance_work_mem')) < pg_size_bytes('256MB')""";

    private final TargetConnection connection;
    private final String name;

    StagingTable(TargetConnection connection, String schema, String table) {
        this.connection = connection;
        this.name = TargetTable.quoted(schema, PREFIX + "%016x".formatted(Hashing.hash(table.getBytes(UTF_8))));
    }

    String quoted() {
        return name;
    }

    /** Whether it has the columns that it would be made with now, and so many rows. */
    boolean holds(TargetTable table, long count) throws SQLException {
        return TableLayout.attributesOf(name, connection).stream()
                        .map(attribute -> Session.identifier(attribute.name()) + " " + attribute.declared())
                        .toList()
                        .equals(table.columns().stream()
                                .map(column -> column.name() + " " + column.exactType())
                                .toList())
                && connection
                                .query("SELECT count(*) FROM " + name, row -> row.getLong(1))
                                .getFirst()
                        == count;
    }

    void create(TargetTable table) throws SQLException {
        drop();
        connection.execute("CREATE UNLOGGED TABLE " + name + " WITH (autovacuum_enabled = off) AS SELECT "
                + list(table.columns(), ", ", column -> column.name() + "::" + column.exactType()) + " FROM "
                + table.quoted() + " WITH NO DATA");
    }

    void drop() throws SQLException {
        connection.execute("DROP TABLE IF EXISTS " + name);
    }

    void add(List<RowBatch> rows, TargetTable table) throws SQLException {
        CopyFormat format = CopyFormat.between(table.view(), table);
        CopyIn copy = connection.copyIn("COPY " + name + " FROM STDIN" + (format.isBinary() ? " (FORMAT binary)" : ""));
        send(format.header(), copy);
        for (Iterator<ByteArrayList> encoded = rows.stream()
                        .gather(Gatherers.mapConcurrent(ENCODING_THREADS, format::encode))
                        .iterator();
                encoded.hasNext(); ) {
            send(encoded.next(), copy);
        }
        send(format.trailer(), copy);
        copy.endCopy();
    }

    private static void send(ByteArrayList data, CopyIn copy) throws SQLException {
        copy.writeToCopy(data.elements(), 0, data.size());
    }

    /** @param rows how many were staged */
    Digest digest(TargetTable table, long rows) throws SQLException, TargetException {
        Digest staged = Digest.of(name + " t", table, connection);
        if (staged.rows() != rows) {
            throw new TargetException(TargetException.Kind.DIVERGED, "its staged rows have been changed or lost");
        }
        return staged;
    }

    /** Readies a transaction for statements that join whole tables. */
    void prepareJoins() throws SQLException {
        connection.execute("ANALYZE " + name + "; SET LOCAL enable_nestloop = off; " + SORT_MEMORY);
    }

    /**
     * Makes the table equal to it, but for rows under keys that no sink wrote. If there are any, it gives one.
     * It throws its refusal if nothing may be committed beside them.
     *
     * @param isWritten the condition that a sink wrote the key of a row {@code t}
     */
    Optional<StrayRow> publish(TableSurvey survey, String isWritten, Digest staged)
            throws SQLException, TargetException {
        TargetTable table = survey.table();
        Optional<String> newIndex = table.keyIndex().makeRoomFor(name, connection);
        String match = list(table.key(), " AND ", StagingTable::sameKey);
        String isStaged = "EXISTS (SELECT FROM " + name + " s WHERE " + match + ")";
        String ownRows = table.quoted() + " t";
        Optional<StrayRow> strays = Optional.empty();
        String insert = "INSERT INTO " + table.quoted() + " (" + table.columnNames() + ") SELECT * FROM " + name + " s";
        if (survey.hasRows()) {
            String surplus = table.quoted() + " t WHERE NOT " + isStaged;
            if (!table.keyIndex().enforcesKey()) {
                surplus = withRepeated(surplus, table);
            }
            mend(
                    table,
                    "DELETE FROM " + surplus + " AND " + isWritten,
                    name + " s WHERE " + match + " AND NOT " + sameText(table),
                    insert + " WHERE NOT EXISTS (SELECT FROM " + table.quoted() + " t WHERE " + match + ")");
            strays = StrayRow.firstOf(surplus, table, connection);
            if (strays.isPresent() && !table.keyIndex().exists()) {
                throw TargetException.refusal(strays.get().refusal());
            }
            ownRows += strays.isPresent() ? " WHERE " + isStaged : "";
        } else {
            connection.execute(insert);
        }
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE");
        if (survey.hasRows() || table.mayAlterValues()) {
            requireEqual(Digest.of(ownRows, table, connection), staged);
        }
        if (newIndex.isPresent()) {
            connection.execute(newIndex.get());
        }
        return strays;
    }

    /** The rows {@code t} that {@link #publish} would delete. */
    String surplus(TargetTable table, String isWritten) {
        return unmatched(table, isWritten, "true");
    }

    /** Those that it would delete or change. */
    String outdated(TargetTable table, String isWritten) {
        return unmatched(table, isWritten, sameText(table));
    }

    private String unmatched(TargetTable table, String isWritten, String alsoMatches) {
        return table.quoted() + " t WHERE " + isWritten + " AND NOT EXISTS (SELECT FROM " + name + " s WHERE "
                + list(table.key(), " AND ", StagingTable::sameKey) + " AND " + alsoMatches + ")";
    }

    /** @param differing what follows the FROM of an update: the new version {@code s} of each row {@code t} that it must change */
    private void mend(TargetTable table, String delete, String differing, String insert)
            throws SQLException, TargetException {
        String update = "UPDATE " + table.quoted() + " t SET "
                + list(table.columns(), ", ", column -> column.name() + " = s." + column.name()) + " FROM " + differing;
        if (table.isWrittenAtOnce()) {
            String all = "WITH deleted AS (%s RETURNING 1), updated AS (%s AND %s RETURNING 1) %s AND %s"
                    .formatted(
                            delete,
                            update,
                            ChangeStatements.after(List.of("deleted")),
                            insert,
                            ChangeStatements.after(List.of("deleted", "updated")));
            // Rebuilding an index suspends the keys that refer to it, which had better see the deletes.
            if (connection.conflictOf(all).isEmpty()
                    || (table.layout().refersToItself() && IndexRebuild.around(all, differing, table, connection))) {
                return;
            }
        }
        connection.execute(delete);
        update(table, update, differing);
        connection.execute(insert);
    }

    /** These rows {@code t}, and each further one with a key. Without an index that refuses it, somebody may have added one. */
    private static String withRepeated(String rows, TargetTable table) {
        return """
                %1$s t WHERE (t.tableoid, t.ctid) IN (SELECT t.tableoid, t.ctid FROM %2$s UNION ALL SELECT part, place FROM
                  (SELECT tableoid AS part, ctid AS place, row_number() OVER (PARTITION BY %3$s) AS n FROM %1$s) numbered WHERE n > 1)""".formatted(table.quoted(), rows, list(table.key(), ", ", Column::name));
    }

    /** An index checks row by row. So rows trade the values of a unique column only if they, or the index, are taken out and put back. */
    private void update(TargetTable table, String update, String differing) throws SQLException, TargetException {
        if (table.otherIndexes().isEmpty()) {
            connection.execute(update);
            return;
        }
        TargetException conflict = connection.conflictOf(update).orElse(null);
        if (conflict == null) {
            return;
        }
        if (!table.mayRewriteRows()) {
            if (!IndexRebuild.around(update, differing, table, connection)) {
                throw new TargetException(
                        conflict.kind(),
                        conflict.reason() + " If rows trade its values, make it a DEFERRABLE constraint.");
            }
        } else {
            List<String> extras = table.extras().stream()
                    .map(extra -> Session.identifier(extra.name()))
                    .toList();
            // The count has every row deleted before the first is inserted.
            connection.execute("WITH taken AS (DELETE FROM " + table.quoted() + " t USING " + differing + " RETURNING "
                    + Stream.concat(Stream.of("s.*"), extras.stream().map(extra -> "t." + extra))
                            .collect(joining(", "))
                    + ") INSERT INTO " + table.quoted()
                    + Stream.concat(Stream.of(table.columnNames()), extras.stream())
                            .collect(joining(", ", " (", ")"))
                    + " OVERRIDING SYSTEM VALUE SELECT * FROM taken WHERE (SELECT count(*) FROM taken) > 0");
        }
    }

    private static void requireEqual(Digest stored, Digest staged) throws TargetException {
        // No index refuses several staged rows with a key that the table has: the UPDATE takes any one of them.
        if (stored.rows() < staged.rows()) {
            throw new TargetException(
                    TargetException.Kind.DUPLICATE_KEY, "the table takes several rows to have one key");
        }
        if (stored.rows() > staged.rows()) {
            throw new TargetException(TargetException.Kind.DIVERGED, "it has other rows beside the view's");
        }
        if (!stored.equals(staged)) {
            throw ChangeWriter.alteredValue();
        }
    }

    /** Not every type has an equality, and 1.0 must not pass for 1.00. */
    private static String sameText(TargetTable table) {
        return "ROW(" + list(table.columns(), ", ", column -> "t." + column.name()) + ")::text = ROW(s.*)::text";
    }

    /** Arrays compare nulls as equal and, unlike IS NOT DISTINCT FROM, can be hashed. */
    private static String sameKey(Column column) {
        return (column.notNull()
                        ? "t.%1$s %2$s s.%1$s"
                        : "ARRAY[t.%1$s] = ARRAY[s.%1$s] AND (t.%1$s IS NULL) = (s.%1$s IS NULL)")
                .formatted(column.name(), column.equality());
    }
}
