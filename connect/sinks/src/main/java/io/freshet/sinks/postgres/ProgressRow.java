package io.freshet.sinks.postgres;

import io.freshet.connect.sinks.Holder;
import io.freshet.connect.sinks.Staged;
import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.core.Frontier;
import io.freshet.sinks.postgres.TargetConnection.Write;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A table's row in {@code freshet_progress}, which is in the same schema. */
final class ProgressRow {
    static final String TABLE = "freshet_progress";

    /** It changes when the table or one of its partitions is truncated, rewritten or made again. */
    private static final String STORAGE = """
            (SELECT coalesce(pg_relation_filenode(t)::int8, (SELECT sum(pg_relation_filenode(relid)::int8)::int8 FROM pg_partition_tree(t)), 0)
            FROM to_regclass(?) t)""";

    /**
     * What the row says.
     *
     * @param holder null until the first claim
     * @param shown null also if the table's storage is no longer the one that was written
     */
    record Contents(
            @Nullable Holder holder,
            long stamp,
            @Nullable ViewVersion shown,
            @Nullable Staged staged) {}

    private final TargetConnection connection;
    private final String progress;
    private final String table;
    private final String name;
    /** Each write replaces it. A claim draws it at random, so none comes twice even if the server loses commits. */
    private long stamp;

    ProgressRow(TargetConnection connection, String schema, String name) {
        this.connection = connection;
        this.progress = TargetTable.quoted(schema, TABLE);
        this.table = TargetTable.quoted(schema, name);
        this.name = name;
    }

    /** Gives a table that is new to sinks a row that nobody has claimed. */
    void create() throws SQLException {
        if (!TargetTable.exists(progress, connection)) {
            connection.execute("CREATE TABLE " + progress + """
                     (table_name text PRIMARY KEY, frontier text, moment int8, written regclass, storage int8,
                    cluster int8, sink int8, epoch int8, token int8, stamp int8 NOT NULL DEFAULT 0,
                    staged_frontier text, staged_moment int8, staged_rows int8, staged_digest int8)""");
        }
        var _ = connection.query(
                "INSERT INTO " + progress
                        + " (table_name) VALUES (?) ON CONFLICT (table_name) DO UPDATE SET epoch = NULL, frontier = NULL, written = NULL, stamp = 0 RETURNING 1",
                _ -> true,
                name);
    }

    Optional<Contents> read() throws SQLException {
        return TargetTable.exists(progress, connection) ? select("") : Optional.empty();
    }

    /**
     * Whether a load has filled this very table, and not an earlier one of its name. A {@code regclass} follows a table through a
     * rewrite, and through a dump.
     */
    boolean isOfThisTable() throws SQLException {
        return TargetTable.exists(progress, connection)
                && !connection
                        .query(
                                "SELECT FROM " + progress + " WHERE table_name = ? AND written = to_regclass(?)",
                                _ -> true,
                                name,
                                table)
                        .isEmpty();
    }

    /** Reads it once nobody else's transaction can change it any more. */
    Contents lock() throws SQLException, TargetException {
        Contents contents = select(" FOR UPDATE").orElseThrow(ProgressRow::moved);
        stamp = contents.stamp();
        return contents;
    }

    /** For a row that has been locked. It keeps only as much of the progress as the holder may go by. */
    void claim(Holder holder, boolean keepsShown, boolean keepsStaged) throws SQLException, TargetException {
        run(update(
                ThreadLocalRandom.current().nextLong(),
                "cluster = ?, sink = ?, epoch = ?, token = ?" + (keepsShown ? "" : ", frontier = NULL")
                        + (keepsStaged ? "" : ", staged_frontier = NULL"),
                List.of(holder.cluster(), holder.sink(), holder.epoch(), holder.token()),
                false));
    }

    void stage(Staged staged) throws SQLException, TargetException {
        run(update(
                stamp + 1,
                "staged_frontier = ?, staged_moment = ?, staged_rows = ?, staged_digest = ?",
                List.of(
                        staged.version().frontier().toString(),
                        staged.version().moment(),
                        staged.rows(),
                        staged.digest()),
                false));
    }

    void publish(ViewVersion version) throws SQLException, TargetException {
        run(update(
                stamp + 1,
                "frontier = ?, moment = ?, staged_frontier = NULL, written = to_regclass(?), storage = " + STORAGE,
                List.of(version.frontier().toString(), version.moment(), table, table),
                false));
    }

    /** The statement that must begin a transaction of changes. */
    Write advance(ViewVersion version) {
        return update(
                stamp + 1,
                "frontier = ?, moment = ?, staged_frontier = NULL",
                List.of(version.frontier().toString(), version.moment()),
                true);
    }

    void verify() throws SQLException, TargetException {
        if (connection
                .query(
                        "SELECT FROM " + progress
                                + " WHERE table_name = ? AND stamp = ? AND (frontier IS NULL OR storage = " + STORAGE
                                + ")",
                        _ -> true,
                        name,
                        stamp,
                        table)
                .isEmpty()) {
            throw moved();
        }
    }

    static TargetException moved() {
        return new TargetException(
                TargetException.Kind.MOVED, "the table was claimed by another, has lost commits, or was truncated");
    }

    private void run(Write write) throws SQLException, TargetException {
        if (connection.write(List.of(write)) >= 0) {
            throw moved();
        }
    }

    private Write update(long nextStamp, String assignments, List<?> values, boolean needsSameStorage) {
        List<Object> parameters = new ArrayList<>(values);
        parameters.addAll(List.of(nextStamp, name, stamp));
        if (needsSameStorage) {
            parameters.add(table);
        }
        stamp = nextStamp;
        return new Write(
                "UPDATE " + progress + " SET " + assignments + ", stamp = ? WHERE table_name = ? AND stamp = ?"
                        + (needsSameStorage ? " AND storage = " + STORAGE : ""),
                parameters,
                1);
    }

    private Optional<Contents> select(String locking) throws SQLException {
        return connection
                .query(
                        "SELECT *, frontier IS NOT NULL AND storage = " + STORAGE + " AS is_shown FROM " + progress
                                + " WHERE table_name = ?" + locking,
                        row -> new Contents(
                                row.getObject("epoch") == null
                                        ? null
                                        : new Holder(
                                                row.getLong("cluster"),
                                                row.getLong("sink"),
                                                row.getLong("epoch"),
                                                row.getLong("token")),
                                row.getLong("stamp"),
                                row.getBoolean("is_shown") ? version(row, "") : null,
                                row.getString("staged_frontier") == null
                                        ? null
                                        : new Staged(
                                                version(row, "staged_"),
                                                row.getLong("staged_rows"),
                                                row.getLong("staged_digest"))),
                        table,
                        name)
                .stream()
                .findFirst();
    }

    private static ViewVersion version(ResultSet row, String prefix) throws SQLException {
        return new ViewVersion(Frontier.parse(row.getString(prefix + "frontier")), row.getLong(prefix + "moment"));
    }
}
