package io.freshet.sinks.postgres;

import io.freshet.catalog.SinkDef;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.postgres.TargetConnection.Write;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.Staged;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A table's row in {@code freshet_progress}, which is in the same schema. It outlasts the table, and so does its holder's rank. */
final class ProgressRow {
    static final String TABLE = "freshet_progress";

    private static final String COLUMNS = """
            frontier text, moment int8, written regclass, storage int8,
            cluster int8, sink int8, epoch int8, token int8, stamp int8 NOT NULL DEFAULT 0,
            staged_frontier text, staged_moment int8, staged_rows int8, staged_digest int8""";

    /**
     * What the row says.
     *
     * @param holder null until the first claim
     * @param moment that of the last version that was shown
     * @param isOfThisTable whether a sink has filled this very table, and not an earlier one of its name. A {@code regclass} follows a
     *     table through a rewrite, and through a dump.
     * @param storage as {@link TableLayout#storage}, when it was last known to be a sink's
     */
    record Contents(
            @Nullable Holder holder,
            @Nullable ViewVersion shown,
            long moment,
            boolean isOfThisTable,
            long storage,
            @Nullable Staged staged) {
        static final Contents NONE = new Contents(null, null, 0, false, 0, null);
    }

    private final TargetConnection connection;
    private final NoteTable notes;
    private final String table;
    private final String name;
    /** Each write replaces it. A claim draws it at random, so none comes twice even if the server loses commits. */
    private long stamp;

    ProgressRow(TargetConnection connection, String schema, String name) throws SQLException {
        this.connection = connection;
        this.notes = new NoteTable(connection, schema, TABLE, "UPDATE");
        this.table = TargetTable.quoted(schema, name);
        this.name = name;
    }

    static TargetException moved() {
        return new TargetException(
                TargetException.Kind.MOVED,
                "the table was claimed by another, has lost commits, or was truncated or altered");
    }

    /** Whether a sink has claimed that table and not released it, as far as this role may see. */
    static boolean isHeld(SinkDef.Table other, TargetConnection connection) throws SQLException {
        String schema = Check.notNull(other.schema(), "the schema");
        return connection.holds("has_schema_privilege(" + Session.literal(schema) + ", 'USAGE')")
                && new ProgressRow(connection, schema, other.name())
                        .read()
                        .filter(Contents::isOfThisTable)
                        .map(Contents::holder)
                        .filter(holder -> !holder.isReleased())
                        .isPresent();
    }

    String table() {
        return notes.quoted();
    }

    /** Gives a table that is new to sinks a row that nobody has claimed. It commits. */
    void require() throws SQLException {
        notes.require(COLUMNS);
        // An insert would wait for a holder's open transaction, even to do nothing.
        if (read().isEmpty()) {
            var _ = connection.query(
                    "INSERT INTO " + table() + " (table_name) VALUES (?) ON CONFLICT DO NOTHING RETURNING 1",
                    _ -> true,
                    name);
            connection.commit();
        }
    }

    Optional<Contents> read() throws SQLException {
        return select("");
    }

    /** Reads it once nobody else's transaction can change it any more. */
    Optional<Contents> lock() throws SQLException {
        return select(" FOR UPDATE");
    }

    /** Whether a transaction has locks on the target and on another role's table of progress. Every role sees all locks. */
    boolean isWrittenUnderAnother() throws SQLException {
        return !connection.query("""
                WITH held AS (SELECT * FROM pg_locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()))
                SELECT FROM held target JOIN held progress USING (virtualtransaction) JOIN pg_class ON oid = progress.relation
                WHERE target.relation = to_regclass(?) AND progress.mode = 'RowExclusiveLock' AND relkind = 'r'
                    AND starts_with(relname, ?) AND oid IS DISTINCT FROM to_regclass(?)""", _ -> true, table, TABLE, table()).isEmpty();
    }

    /** For a row that has been locked, whose table has been made again. */
    void forgetTable() throws SQLException, TargetException {
        run(update(newStamp(), "frontier = NULL, written = NULL, staged_frontier = NULL", List.of(), null));
    }

    /**
     * For a row that has been locked. It keeps only as much of the progress as the holder may go by.
     *
     * @param ownsRows false for an empty table that awaits a load, since any rows that it gets until then are somebody else's
     */
    void claim(Holder holder, TableLayout layout, boolean ownsRows, boolean keepsShown, boolean keepsStaged)
            throws SQLException, TargetException {
        run(update(
                newStamp(),
                "cluster = ?, sink = ?, epoch = ?, token = ?, storage = ?, written = CASE WHEN ? THEN to_regclass(?) END"
                        + (keepsShown ? "" : ", frontier = NULL") + (keepsStaged ? "" : ", staged_frontier = NULL"),
                List.of(
                        holder.cluster(),
                        holder.sink(),
                        holder.epoch(),
                        holder.token(),
                        layout.storage(),
                        ownsRows,
                        table),
                layout));
    }

    /** For a row that has been locked, whose table's rows count as sinks' from now on. */
    void adopt() throws SQLException, TargetException {
        run(update(
                newStamp(), "frontier = NULL, staged_frontier = NULL, written = to_regclass(?)", List.of(table), null));
    }

    void forgetFrontier() throws SQLException, TargetException {
        run(update(stamp + 1, "frontier = NULL", List.of(), null));
    }

    /** For a row that has been locked. */
    void release(Holder released) throws SQLException, TargetException {
        run(update(
                newStamp(),
                "cluster = ?, sink = ?, epoch = ?, token = ?, staged_frontier = NULL",
                List.of(released.cluster(), released.sink(), released.epoch(), released.token()),
                null));
    }

    void stage(Staged staged, TableLayout layout) throws SQLException, TargetException {
        run(update(
                stamp + 1,
                "staged_frontier = ?, staged_moment = ?, staged_rows = ?, staged_digest = ?",
                List.of(
                        staged.version().frontier().toString(),
                        staged.version().moment(),
                        staged.rows(),
                        staged.digest()),
                layout));
    }

    /** The statement that must begin a transaction that changes rows. */
    Write advance(ViewVersion version, TableLayout layout) {
        return update(
                stamp + 1,
                "frontier = ?, moment = ?, staged_frontier = NULL, written = to_regclass(?), storage = ?",
                List.of(version.frontier().toString(), version.moment(), table, layout.storage()),
                layout);
    }

    /** Locks the row, or only looks at it, and fails unless it and the table are as this connection left them. */
    void verify(TableLayout layout, boolean locks) throws SQLException, TargetException {
        if (connection
                .query(
                        "SELECT FROM " + table() + " WHERE table_name = ? AND stamp = ? AND " + TableLayout.FINGERPRINT
                                + " = ?" + (locks ? " FOR UPDATE" : ""),
                        _ -> true,
                        name,
                        stamp,
                        table,
                        layout.fingerprint())
                .isEmpty()) {
            throw moved();
        }
    }

    void run(Write write) throws SQLException, TargetException {
        if (!connection.write(write)) {
            throw moved();
        }
    }

    private static long newStamp() {
        return ThreadLocalRandom.current().nextLong();
    }

    /** @param layout what the table must still be like, if that matters */
    private Write update(long nextStamp, String assignments, List<?> values, @Nullable TableLayout layout) {
        List<Object> parameters = new ArrayList<>(values);
        parameters.addAll(List.of(nextStamp, name, stamp));
        if (layout != null) {
            parameters.addAll(List.of(table, layout.fingerprint()));
        }
        stamp = nextStamp;
        return new Write(
                "UPDATE " + table() + " SET " + assignments + ", stamp = ? WHERE table_name = ? AND stamp = ?"
                        + (layout != null ? " AND " + TableLayout.FINGERPRINT + " = ?" : ""),
                parameters,
                1);
    }

    private Optional<Contents> select(String locking) throws SQLException {
        if (!notes.exists()) {
            return Optional.empty();
        }
        return connection
                .query(
                        "SELECT *, written = to_regclass(?) AS is_of_this_table FROM " + table()
                                + " WHERE table_name = ?" + locking,
                        row -> {
                            stamp = locking.isEmpty() ? stamp : row.getLong("stamp");
                            return contentsOf(row);
                        },
                        table,
                        name)
                .stream()
                .findFirst();
    }

    private static Contents contentsOf(ResultSet row) throws SQLException {
        return new Contents(
                row.getObject("epoch") == null
                        ? null
                        : new Holder(
                                row.getLong("cluster"),
                                row.getLong("sink"),
                                row.getLong("epoch"),
                                row.getLong("token")),
                row.getString("frontier") == null ? null : version(row, ""),
                row.getLong("moment"),
                row.getBoolean("is_of_this_table"),
                row.getLong("storage"),
                row.getString("staged_frontier") == null
                        ? null
                        : new Staged(
                                version(row, "staged_"), row.getLong("staged_rows"), row.getLong("staged_digest")));
    }

    private static ViewVersion version(ResultSet row, String prefix) throws SQLException {
        return new ViewVersion(Frontier.parse(row.getString(prefix + "frontier")), row.getLong(prefix + "moment"));
    }
}
