package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.freshet.connect.sinks.Holder;
import io.freshet.connect.sinks.KeyedChanges;
import io.freshet.connect.sinks.SinkColumns;
import io.freshet.connect.sinks.Staged;
import io.freshet.connect.sinks.Target;
import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.TargetException.Kind;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SinkDef;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection to a sink's table. */
public final class PostgresTarget implements Target {
    private static final int MAX_NAME_BYTES = 63;
    private static final String SESSION_NAME = "freshet sink";
    /** A statement over a whole load gets another second for each so many bytes. */
    private static final long SLOWEST_BYTES_A_SECOND = 1 << 20;
    /** An advisory lock for making tables, since two sinks may start at once. */
    private static final long CREATION_LOCK = Hashing.hash(ProgressRow.TABLE.getBytes(UTF_8));

    private record Opened(TargetConnection connection, TargetTable table, ProgressRow progress, StagingTable staging) {}

    @FunctionalInterface
    private interface Work<T> {
        T run() throws SQLException, TargetException;
    }

    @FunctionalInterface
    private interface Body {
        void run(Opened opened) throws SQLException, TargetException;
    }

    private final SinkDef.Table destination;
    private final SinkColumns columns;
    private final List<ValueType> types;
    private final List<Boolean> isComparedAsText;
    private final ClusterConfig config;
    private final Duration patience;
    private volatile @Nullable TargetConnection connection;
    private volatile boolean isInUse;
    private volatile boolean isClosed;
    private @Nullable Opened claimed;

    public PostgresTarget(SinkDef.Table destination, SinkColumns columns, ClusterConfig config, Duration patience) {
        this.destination = destination;
        this.columns = columns;
        this.types = columns.all().stream()
                .map(column -> ValueType.of(column.type()))
                .toList();
        this.isComparedAsText = columns.all().stream()
                .map(ColumnDef::type)
                .map(type -> type.hasUniqueEncoding()
                        || ColumnTypes.isKeptAsText(type)
                        || !type.collation().deterministic())
                .toList();
        this.config = config;
        this.patience = patience;
    }

    /** Reads the options of CREATE SINK. A table's name is read as SQL would, and any other text is taken as it is. */
    public static SinkDef.Table parse(String url, String table, ClusterConfig config) {
        List<String> parts;
        try {
            parts = Identifiers.parse(table);
        } catch (SqlException _) {
            parts = List.of(table);
        }
        if (parts.size() > 2
                || parts.getLast().equals(ProgressRow.TABLE)
                || parts.stream().anyMatch(part -> part.isEmpty() || part.getBytes(UTF_8).length > MAX_NAME_BYTES)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"table\" must be name or schema.name, each of 1 to " + MAX_NAME_BYTES + " bytes, and not "
                            + ProgressRow.TABLE);
        }
        return new SinkDef.Table(
                Urls.parse("url", url, config), parts.size() == 2 ? parts.getFirst() : null, parts.getLast());
    }

    @Override
    public Inspection prepare() throws TargetException {
        return attempt(() -> {
            Opened opened = open(SESSION_NAME);
            return new Inspection(
                    new SinkDef.Table(destination.server(), opened.table().schema(), destination.name()),
                    opened.progress().read().map(ProgressRow.Contents::holder).orElse(null));
        });
    }

    @Override
    public void rehearse() throws TargetException {
        var _ = attempt(() -> TargetTable.schemaOf(destination, connect(SESSION_NAME)));
    }

    @Override
    public void abandonLoad(Holder holder) throws TargetException {
        var _ = attempt(() -> {
            TargetConnection open = connect(sessionNameOf(holder));
            endSessionsUpTo(holder, open);
            String schema = TargetTable.schemaOf(destination, open);
            if (holder.equals(
                    new ProgressRow(open, schema, destination.name()).lock().holder())) {
                StagingTable.dropThatOf(schema, destination.name(), open);
                open.commit();
            }
            return true;
        });
    }

    @Override
    public Claim claim(Holder holder) throws TargetException {
        return attempt(() -> {
            Opened opened = open(sessionNameOf(holder));
            endSessionsUpTo(holder, opened.connection());
            ProgressRow.Contents found = opened.progress().lock();
            Holder last = found.holder();
            if (last != null && last.outranks(holder)) {
                opened.connection().rollback();
                return new Outranked(last);
            }
            boolean continues = last != null && holder.continues(last);
            ViewVersion shown = continues ? found.shown() : null;
            Staged staged = continues ? found.staged() : null;
            if (staged != null && !patiently(opened, () -> opened.staging().hasRows(staged.rows()))) {
                return grant(opened, holder, shown, null);
            }
            return grant(opened, holder, shown, staged);
        });
    }

    private Granted grant(Opened opened, Holder holder, @Nullable ViewVersion shown, @Nullable Staged staged)
            throws SQLException, TargetException {
        // Only a load builds the index, and without it nothing would refuse a second row with a key.
        boolean keepsShown = shown != null && opened.table().isIndexed();
        opened.progress().claim(holder, keepsShown, staged != null);
        if (staged == null) {
            opened.staging().drop();
        }
        opened.connection().commit();
        claimed = opened;
        return new Granted(
                keepsShown ? shown : null,
                staged,
                opened.table().enforcesKey() || !opened.table().isIndexed());
    }

    @Override
    public void commit(KeyedChanges changes, ViewVersion version) throws TargetException {
        transact(opened -> {
            ChangeWriter writer = new ChangeWriter(
                    opened.connection(),
                    opened.table(),
                    types,
                    opened.progress().advance(version));
            changes.<SQLException>forEach(writer::add);
            writer.flush();
        });
    }

    @Override
    public void stage(List<RowBatch> rows, boolean isFirst, Staged progress) throws TargetException {
        transact(opened -> {
            // A crash empties the staging table in any case.
            opened.connection().execute("SET LOCAL synchronous_commit = off");
            opened.progress().stage(progress);
            if (isFirst) {
                opened.staging().create();
            }
            opened.staging().add(rows, columns);
        });
    }

    @Override
    public void publish(ViewVersion version) throws TargetException {
        transact(opened -> {
            boolean hasRows = hasOwnRows(opened.table(), opened.progress(), opened.connection());
            opened.progress().publish(version);
            var _ = patiently(opened, () -> {
                opened.staging().publish(hasRows);
                opened.connection().commit();
                return true;
            });
        });
    }

    @Override
    public void verify() throws TargetException {
        transact(opened -> opened.progress().verify());
    }

    @Override
    public RowBuilder addKey(RowReader row, RowBuilder out) {
        for (int column : columns.key()) {
            if (row.isNull(column) || isComparedAsText.get(column)) {
                out.addEncoded(row.data(), row.start(column), row.end(column) - row.start(column));
            } else {
                types.get(column).key(Datum.of(row, column)).addTo(out);
            }
        }
        return out;
    }

    @Override
    public void close() {
        isClosed = true;
        TargetConnection open = connection;
        if (open != null) {
            open.close(isInUse);
        }
    }

    private String sessionPrefix() {
        return SESSION_NAME
                + " %016x ".formatted(Hashing.hash(destination.quoted().getBytes(UTF_8)));
    }

    /** Sessions' names sort as their holders rank. */
    private String sessionNameOf(Holder holder) {
        return sessionPrefix() + "%016x %016x".formatted(holder.epoch(), holder.token());
    }

    private void endSessionsUpTo(Holder holder, TargetConnection open) throws SQLException {
        var _ = open.query("""
                SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND usename = session_user
                AND datname = current_database() AND application_name COLLATE "C" BETWEEN ? AND ?""", _ -> true, sessionPrefix(), sessionNameOf(holder));
    }

    private TargetConnection connect(String sessionName) throws SQLException {
        TargetConnection open = new TargetConnection(destination.server(), config, sessionName, patience);
        connection = open;
        if (isClosed) {
            open.close(false);
        }
        return open;
    }

    private Opened open(String sessionName) throws SQLException, TargetException {
        TargetConnection open = connect(sessionName);
        String schema = TargetTable.schemaOf(destination, open);
        String quoted = TargetTable.quoted(schema, destination.name());
        ProgressRow progress = new ProgressRow(open, schema, destination.name());
        if (!TargetTable.exists(quoted, open) || progress.read().isEmpty()) {
            open.execute("SELECT pg_advisory_xact_lock(" + CREATION_LOCK + ")");
            if (!TargetTable.exists(quoted, open)) {
                TargetTable.create(quoted, columns, open);
                progress.create();
            } else if (progress.read().isEmpty()) {
                requireAdoptable(TargetTable.describe(schema, destination.name(), columns, open), progress, open);
                progress.create();
            }
            open.commit();
        }
        TargetTable table = TargetTable.describe(schema, destination.name(), columns, open);
        if (!progress.isOfThisTable()) {
            requireAdoptable(table, progress, open);
        }
        return new Opened(open, table, progress, new StagingTable(open, table));
    }

    /** Refuses a table that has others. Reading it keeps any other table from taking its name until the transaction ends. */
    private static boolean hasOwnRows(TargetTable table, ProgressRow progress, TargetConnection open)
            throws SQLException, TargetException {
        boolean hasRows = open.hasRows(table.quoted());
        if (hasRows && !progress.isOfThisTable()) {
            throw TargetTable.refusal("it has rows that no sink wrote, which would be deleted: empty it first");
        }
        return hasRows;
    }

    private static void requireAdoptable(TargetTable table, ProgressRow progress, TargetConnection open)
            throws SQLException, TargetException {
        var _ = hasOwnRows(table, progress, open);
        if (!table.isIndexed()
                && open.query(
                                "SELECT FROM pg_class WHERE oid = to_regclass(?) AND pg_has_role(relowner, 'USAGE')",
                                _ -> true,
                                table.quoted())
                        .isEmpty()) {
            throw TargetTable.refusal(
                    "its key has no unique index, and only its owner may make one: " + table.indexDefinition());
        }
    }

    private <T> T patiently(Opened opened, Work<T> work) throws SQLException, TargetException {
        opened.connection()
                .setPatience(patience.plusSeconds(opened.staging().bytesToCompare() / SLOWEST_BYTES_A_SECOND));
        T result = work.run();
        opened.connection().setPatience(patience);
        return result;
    }

    private void transact(Body body) throws TargetException {
        Opened opened = Check.notNull(claimed, "a claim");
        var _ = attempt(() -> {
            body.run(opened);
            opened.connection().commit();
            return true;
        });
    }

    private <T> T attempt(Work<T> work) throws TargetException {
        isInUse = true;
        try {
            return work.run();
        } catch (SQLException e) {
            throw failure(e);
        } finally {
            isInUse = false;
        }
    }

    private static TargetException failure(SQLException e) {
        if (SqlState.UNIQUE_VIOLATION.code().equals(e.getSQLState())) {
            // Its second line names the key.
            return new TargetException(
                    Kind.DUPLICATE_KEY,
                    String.valueOf(e.getMessage())
                            .lines()
                            .limit(2)
                            .map(String::strip)
                            .collect(joining(". ")));
        }
        return new TargetException(
                e.getCause() instanceof SocketTimeoutException
                        ? Kind.SILENT
                        : Sessions.isOutage(e) ? Kind.UNREACHABLE : Kind.REFUSED,
                Sessions.describe(e));
    }
}
