package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.sinks.SinkColumns;
import io.freshet.connect.sinks.TargetException;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.sinks.postgres.TargetTable.Column;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import org.postgresql.copy.CopyIn;

/** Where a load's rows wait until all are there. It is unlogged, so it costs no WAL, no publication has it, and a crash empties it. */
final class StagingTable {
    /** Enough to keep one server process busy. */
    private static final int ENCODING_THREADS = 4;
    /** With the server's default, an index is built by only two processes, and on disk. */
    private static final String SORT_MEMORY = """
            SELECT set_config('maintenance_work_mem', '256MB', true)
            WHERE pg_size_bytes(current_setting('maintenance_work_mem')) < pg_size_bytes('256MB')""";

    private final TargetConnection connection;
    private final TargetTable table;
    private final String name;

    StagingTable(TargetConnection connection, TargetTable table) {
        this.connection = connection;
        this.table = table;
        this.name = nameFor(table.schema(), table.name());
    }

    static void dropThatOf(String schema, String table, TargetConnection connection) throws SQLException {
        connection.execute("DROP TABLE IF EXISTS " + nameFor(schema, table));
    }

    private static String nameFor(String schema, String table) {
        return TargetTable.quoted(schema, "freshet_stage_%016x".formatted(Hashing.hash(table.getBytes(UTF_8))));
    }

    boolean hasRows(long count) throws SQLException {
        return TargetTable.exists(name, connection)
                && connection
                                .query("SELECT count(*) FROM " + name, row -> row.getLong(1))
                                .getFirst()
                        == count;
    }

    /** Its size and the table's. */
    long bytesToCompare() throws SQLException {
        return connection
                .query("""
                SELECT sum(pg_table_size(relation)) FROM (SELECT to_regclass(?) UNION SELECT to_regclass(?)
                    UNION SELECT relid FROM pg_partition_tree(to_regclass(?))) parts(relation)""", row -> row.getLong(1), name, table.quoted(), table.quoted())
                .getFirst();
    }

    void create() throws SQLException {
        drop();
        connection.execute("CREATE UNLOGGED TABLE " + name + " WITH (autovacuum_enabled = off) AS SELECT "
                + table.columnNames() + " FROM " + table.quoted() + " WITH NO DATA");
    }

    void drop() throws SQLException {
        dropThatOf(table.schema(), table.name(), connection);
    }

    void add(List<RowBatch> rows, SinkColumns view) throws SQLException {
        CopyFormat format = CopyFormat.between(view, table);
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

    /** Makes the table equal to it, and drops it. */
    void publish(boolean tableHasRows) throws SQLException, TargetException {
        String target = table.quoted();
        String insert = "INSERT INTO " + target + " (" + table.columnNames() + ") SELECT * FROM " + name + " s";
        if (tableHasRows) {
            String match = list(table.key(), " AND ", StagingTable::sameKey);
            // As text, since not every type has an equality, and 1.0 must not pass for 1.00.
            String differs =
                    "ROW(" + list(table.columns(), ", ", column -> "t." + column.name()) + ")::text <> ROW(s.*)::text";
            connection.execute("ANALYZE " + name + "; SET LOCAL enable_nestloop = off"
                    + "; DELETE FROM " + target + " t WHERE NOT EXISTS (SELECT FROM " + name + " s WHERE " + match + ")"
                    + "; UPDATE " + target + " t SET "
                    + list(table.columns(), ", ", column -> column.name() + " = s." + column.name()) + " FROM " + name
                    + " s WHERE " + match + " AND " + differs
                    + "; " + insert + " WHERE NOT EXISTS (SELECT FROM " + target + " t WHERE " + match + ")");
            // No index refuses several staged rows with a key that the table has: the UPDATE takes any one of them.
            if (connection.hasRows("(SELECT WHERE (SELECT count(*) FROM " + name + ") <> (SELECT count(*) FROM "
                    + target + ")) differing")) {
                throw new TargetException(
                        TargetException.Kind.DUPLICATE_KEY, "the table takes several rows to have one key");
            }
        } else {
            connection.execute(insert);
        }
        if (!table.isIndexed()) {
            connection.execute(SORT_MEMORY + "; " + table.indexDefinition());
        }
        drop();
    }

    /** Arrays compare nulls as equal and, unlike IS NOT DISTINCT FROM, can be hashed. */
    private static String sameKey(Column column) {
        return (column.notNull()
                        ? "t.%1$s = s.%1$s"
                        : "ARRAY[t.%1$s] = ARRAY[s.%1$s] AND (t.%1$s IS NULL) = (s.%1$s IS NULL)")
                .formatted(column.name());
    }
}
