package io.freshet.postgres.server;

import java.io.IOException;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Encoding;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.replication.LogSequenceNumber;

/** One connection, for one thread at a time. Any thread may close it. */
public final class Session implements AutoCloseable {
    /** The expression behind {@link #position()}. */
    public static final String POSITION =
            "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0'";

    /** The expression behind {@link #startedAt()}. */
    public static final String STARTED_AT = "(extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8";

    /** Reads the row that a result stands on. */
    public interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private final Consumer<Session> onClosed;
    private final @Nullable Thread owner;
    private volatile boolean handedOver;

    Session(Connection connection, Consumer<Session> onClosed) {
        this(connection, onClosed, Thread.currentThread());
    }

    private Session(Connection connection, Consumer<Session> onClosed, @Nullable Thread owner) {
        this.connection = connection;
        this.onClosed = onClosed;
        this.owner = owner;
    }

    /** A string as SQL writes it. Sessions have {@code standard_conforming_strings} on. */
    public static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String oids(Collection<Long> oids) {
        return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "'{", "}'::oid[]"));
    }

    /** A position as PostgreSQL writes it. */
    public static String lsn(long position) {
        return "%X/%X".formatted(position >>> Integer.SIZE, (int) position);
    }

    public static long parseLsn(String lsn) {
        return LogSequenceNumber.valueOf(lsn).asLong();
    }

    public void execute(String sql) throws SQLException {
        all(sql, _ -> true);
    }

    /** Runs a statement that the server may refuse, and says whether it didn't. */
    public boolean accepts(String sql) throws SQLException {
        try {
            execute(sql);
            return true;
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return false;
        }
    }

    /** Runs the statements as one message, and reads the rows of all of them. */
    public <T> List<T> all(String sql, RowReader<T> reader) throws SQLException {
        List<T> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            for (boolean hasRows = statement.execute(sql);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                for (ResultSet row = statement.getResultSet(); hasRows && row.next(); ) {
                    rows.add(reader.read(row));
                }
            }
        }
        return rows;
    }

    public <T> T one(String sql, RowReader<T> reader) throws SQLException {
        return all(sql, reader).getFirst();
    }

    /** The cluster's identifier, as SQL tells it. Every role may ask, unless that has been revoked. */
    public OptionalLong systemId() throws SQLException {
        return one("SELECT has_function_privilege('pg_control_system()', 'EXECUTE')", row -> row.getBoolean(1))
                ? OptionalLong.of(one("SELECT system_identifier FROM pg_control_system()", row -> row.getLong(1)))
                : OptionalLong.empty();
    }

    /** Asks a session that was opened for replication which timeline its server is writing or replaying. */
    public Timeline timeline() throws SQLException {
        return one("IDENTIFY_SYSTEM", row -> new Timeline(Long.parseUnsignedLong(row.getString(1)), row.getInt(2)));
    }

    /** How far the server has replayed its log, or flushed it if it is a primary. */
    public long position() throws SQLException {
        return one("SELECT " + POSITION, row -> row.getLong(1));
    }

    /** The microsecond at which the server was started, which tells this run of it from any other. */
    public long startedAt() throws SQLException {
        return one("SELECT " + STARTED_AT, row -> row.getLong(1));
    }

    /** Fails unless the server is the one that was started then. */
    public void requireRun(long run) throws SQLException {
        if (startedAt() != run) {
            throw new Sessions.Moved();
        }
    }

    /** Which transactions have ended. */
    public Visibility visibility() throws SQLException {
        return one("SELECT pg_current_snapshot()", row -> Visibility.parse(row.getString(1)));
    }

    /** The database's. */
    public String encoding() throws SQLException {
        return String.valueOf(connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"));
    }

    public CopyManager copies() throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    /** The connection beneath the driver, after any decryption. The driver offers no other way to read part of a message. */
    public PGStream wire() throws SQLException {
        return wireOf(connection);
    }

    public static PGStream wireOf(Connection connection) throws SQLException {
        try {
            Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
            field.setAccessible(true);
            return (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is not the driver that Freshet was built with", e);
        }
    }

    /**
     * Takes text as the server stores it, if the server knows nothing of its encoding. It would otherwise refuse to send a
     * row that is not UTF-8, and with that all that comes after it.
     */
    void acceptAnyBytes() throws SQLException {
        if (encoding().equals("SQL_ASCII")) {
            execute("SET client_encoding = 'SQL_ASCII'");
            try {
                wire().setEncoding(Encoding.getJVMEncoding("UTF-8"));
            } catch (IOException e) {
                throw new SQLException(e);
            }
        }
    }

    /**
     * Sets how long the server may stay silent when it owes an answer.
     *
     * @param timeout zero for none
     */
    public void setTimeout(Duration timeout) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
    }

    /** Asks the server to end the statement that is running. One that waits for a lock would not notice a broken connection. */
    public void cancel() {
        try {
            QueryExecutor executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
            Thread.startVirtualThread(() -> {
                try {
                    executor.sendQueryCancel();
                } catch (SQLException e) {
                    // The statement then ends when its wait does.
                }
            });
        } catch (SQLException e) {
            // It has been closed already.
        }
    }

    /** The same connection for another keeper. Closing this session then leaves it open. */
    Session handOver(Consumer<Session> onSuccessorClosed) {
        handedOver = true;
        onClosed.accept(this);
        return new Session(connection, onSuccessorClosed, null);
    }

    /** Breaks the connection without waiting for the thread that uses it, which may be blocked in the driver. */
    public void abort() {
        if (handedOver) {
            return;
        }
        onClosed.accept(this);
        try {
            connection.abort(Thread::startVirtualThread);
        } catch (SQLException e) {
            // A connection that fails to close is gone all the same.
        }
    }

    /** Says goodbye, which spares the server's log a line, unless this is not the thread that opened the session. */
    @Override
    public void close() {
        if (handedOver || !Thread.currentThread().equals(owner)) {
            abort();
            return;
        }
        onClosed.accept(this);
        try {
            connection.close();
        } catch (SQLException e) {
            abort();
        }
    }
}
