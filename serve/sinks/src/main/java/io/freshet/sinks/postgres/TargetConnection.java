package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.catalog.ServerUrl;
import io.freshet.core.SqlState;
import io.freshet.postgres.server.AddressWatch;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.TargetException.Kind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** A session of the target's server. Any thread may close it. */
final class TargetConnection {
    /** Values must be read as Freshet writes them, and have the same text for every digest. */
    private static final List<Setting> FORMATS = List.of(
            new Setting("IntervalStyle", "postgres"),
            new Setting("lc_monetary", "C"),
            new Setting("extra_float_digits", "3"),
            new Setting("bytea_output", "hex"),
            new Setting("standard_conforming_strings", "on"));

    /** No policy may hide a row, and a paused holder must not keep its locks. */
    private static final List<Setting> SETTINGS = Stream.concat(
                    FORMATS.stream(),
                    Stream.of(
                            new Setting("array_nulls", "on"),
                            new Setting("row_security", "off"),
                            new Setting("jit", "off"),
                            new Setting("statement_timeout", "0"),
                            new Setting("idle_session_timeout", "0"),
                            new Setting("idle_in_transaction_session_timeout", "30s")))
            .toList();

    private static final String AT_LOGIN = " -c default_transaction_isolation=read\\ committed"
            + SETTINGS.stream()
                    .map(each -> " -c " + each.name() + "=" + each.value())
                    .collect(joining());

    /** The driver asks for this machine's zone at login, and a digest must be the same from every gateway. */
    private static final String ZONE = "TimeZone = 'UTC'";

    private static final String AT_BEGIN = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL " + ZONE
            + SETTINGS.stream()
                    .map(each -> "; SET LOCAL " + each.name() + " = '" + each.value() + "'")
                    .collect(joining());

    /** The clauses that let a function in another's session take the hashes that this one would. */
    static final String FOR_FUNCTIONS = " SET " + ZONE + " SET DateStyle = 'ISO'"
            + FORMATS.stream()
                    .map(each -> " SET " + each.name() + " = '" + each.value() + "'")
                    .collect(joining());

    /** A load is one transaction, however long. Earlier servers would refuse a login that names the setting. */
    private static final String NO_TRANSACTION_TIMEOUT = "transaction_timeout = 0";

    private static final int FIRST_VERSION_WITH_TRANSACTION_TIMEOUT = 17;
    private static final int OLDEST_VERSION = 15;
    private static final String EXCLUSION_VIOLATION = "23P01";

    /** A login costs the server a process, and it may have many sinks. */
    private static final Duration ADDRESS_PERIOD = Duration.ofSeconds(5);

    /** What is not supported, a value, a constraint, a dependent object, a right or a cast, a limit, and what a user's function raises. */
    private static final List<String> LASTING_CLASSES = List.of("0A", "22", "23", "2B", "42", "54", "P0");

    @FunctionalInterface
    interface Statements {
        void run() throws SQLException;
    }

    private record Setting(String name, String value) {}

    /** Reads the row that a result stands on. */
    @FunctionalInterface
    interface ResultReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    /** Sees the one row that a write gives back. */
    @FunctionalInterface
    interface ResultVisitor {
        void visit(ResultSet row) throws SQLException, TargetException;
    }

    /** A statement, and the number of rows that it must change. A query gives that as its first column. */
    record Write(String sql, List<?> parameters, long rows) {}

    private final Connection connection;
    private final Duration patience;
    /** Whether each transaction may get another session, as from PgBouncer. Then it leaves nothing in one, and counts on nothing there. */
    private final boolean isPooled;

    private final boolean hasTransactionTimeout;
    private boolean isInTransaction;

    /** Statements run in a transaction until {@link #commit}. */
    TargetConnection(ServerUrl server, ClusterConfig config, String name, Duration patience) throws SQLException {
        Properties properties = Urls.properties(server, config);
        properties.setProperty("options", (properties.getProperty("options", "") + AT_LOGIN).strip());
        properties.setProperty("ApplicationName", name);
        properties.setProperty("assumeMinServerVersion", "10");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketTimeout", Long.toString(patience.toSeconds()));
        properties.setProperty("socketFactory", TimedSockets.class.getName());
        connection = Urls.connect(server, properties);
        this.patience = patience;
        int version = connection.getMetaData().getDatabaseMajorVersion();
        hasTransactionTimeout = version >= FIRST_VERSION_WITH_TRANSACTION_TIMEOUT;
        if (version < OLDEST_VERSION) {
            connection.close();
            throw new SQLException("a sink needs PostgreSQL " + OLDEST_VERSION + " or later");
        }
        try (Statement statement = connection.createStatement()) {
            PGConnection driver = connection.unwrap(PGConnection.class);
            ResultSet own =
                    statement.executeQuery("SELECT FROM pg_settings WHERE name = 'row_security' AND source = 'client'"
                            + " AND pg_backend_pid() = " + driver.getBackendPID());
            isPooled = !own.next();
            if (isPooled) {
                // Another client's statement may have the name that the driver would give its own.
                driver.setPrepareThreshold(0);
            } else {
                statement.execute("SET " + ZONE + (hasTransactionTimeout ? "; SET " + NO_TRANSACTION_TIMEOUT : ""));
            }
            connection.setAutoCommit(false);
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    boolean isPooled() {
        return isPooled;
    }

    /**
     * Tells when the server's name has come to lead to another primary. A session that only reads would never notice.
     *
     * @param connector makes another such session
     */
    AddressWatch watchAddress(ServerUrl server, TableAudit.Connector connector, Runnable onMoved) throws SQLException {
        long run = query("SELECT " + Session.STARTED_AT, row -> row.getLong(1)).getFirst();
        AddressWatch.Login login = () -> {
            TargetConnection other = connector.connect();
            try {
                return other.holds("NOT pg_is_in_recovery() AND " + Session.STARTED_AT + " <> " + run);
            } finally {
                other.close(false);
            }
        };
        return new AddressWatch(server, Session.wireOf(connection), ADDRESS_PERIOD, login, _ -> onMoved.run());
    }

    static TargetException failure(SQLException e) {
        if (isConflict(e)) {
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
                                || SqlState.LOCK_NOT_AVAILABLE.code().equals(e.getSQLState())
                        ? Kind.SILENT
                        : Sessions.isOutage(e) || Sessions.isCrowded(e) ? Kind.UNREACHABLE : Kind.REFUSED,
                Sessions.describe(e));
    }

    /** Whether an index has refused a row because of another. */
    private static boolean isConflict(SQLException e) {
        return SqlState.UNIQUE_VIOLATION.code().equals(e.getSQLState()) || EXCLUSION_VIOLATION.equals(e.getSQLState());
    }

    <T> List<T> query(String sql, ResultReader<T> reader, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepare(sql, Arrays.asList(parameters));
                ResultSet row = statement.executeQuery()) {
            List<T> rows = new ArrayList<>();
            while (row.next()) {
                rows.add(reader.read(row));
            }
            return rows;
        }
    }

    /** @param rows what follows FROM in a query */
    boolean hasRows(String rows) throws SQLException {
        return !query("SELECT FROM " + rows + " LIMIT 1", _ -> true).isEmpty();
    }

    boolean holds(String condition) throws SQLException {
        return query("SELECT " + condition, row -> row.getBoolean(1)).getFirst();
    }

    void execute(String sql) throws SQLException {
        begin();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }

    /** Says whether the server took it. If not, the transaction goes on without it. */
    boolean attempt(String sql) throws SQLException {
        return attempt(sql, failure -> !Sessions.isOutage(failure)).isEmpty();
    }

    /** Runs it, unless an index refuses a row because of another. Then the transaction goes on without it. */
    Optional<TargetException> conflictOf(String sql) throws SQLException {
        return attempt(sql, TargetConnection::isConflict).map(TargetConnection::failure);
    }

    /**
     * Says whether the server took all of it. If it refused for a reason that lasts, the transaction goes on without it. A lock or a full disk
     * says nothing of the statements, so those are thrown.
     */
    boolean isAccepted(Statements statements) throws SQLException {
        return attempt(statements, TargetConnection::isLasting).isEmpty();
    }

    private static boolean isLasting(SQLException failure) {
        return LASTING_CLASSES.stream().anyMatch(String.valueOf(failure.getSQLState())::startsWith);
    }

    private Optional<SQLException> attempt(String sql, Predicate<SQLException> isExpected) throws SQLException {
        return attempt(() -> execute(sql), isExpected);
    }

    private Optional<SQLException> attempt(Statements statements, Predicate<SQLException> isExpected)
            throws SQLException {
        begin();
        Savepoint before = connection.setSavepoint();
        try {
            statements.run();
            connection.releaseSavepoint(before);
            return Optional.empty();
        } catch (SQLException e) {
            if (!isExpected.test(e)) {
                throw e;
            }
            connection.rollback(before);
            return Optional.of(e);
        }
    }

    /** Says whether it changed as many rows as it should. */
    boolean write(Write write) throws SQLException, TargetException {
        return write(List.of(write), _ -> {}) < 0;
    }

    /** Runs them in one round trip, and returns the place of the first that changed other rows than it should, or -1. */
    int write(List<Write> writes, ResultVisitor visitor) throws SQLException, TargetException {
        List<Object> parameters = new ArrayList<>();
        writes.forEach(write -> parameters.addAll(write.parameters()));
        try (PreparedStatement statement =
                prepare(writes.stream().map(Write::sql).collect(joining(";")), parameters)) {
            statement.execute();
            for (int place = 0; place < writes.size(); place++, statement.getMoreResults()) {
                ResultSet row = statement.getResultSet();
                if ((row != null && row.next() ? row.getLong(1) : statement.getLargeUpdateCount())
                        != writes.get(place).rows()) {
                    return place;
                }
                if (row != null) {
                    visitor.visit(row);
                }
            }
            return -1;
        }
    }

    CopyIn copyIn(String sql) throws SQLException {
        begin();
        return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    }

    /** Gives one COPY all that another sends, which must fit in memory. */
    void copy(String out, String in) throws SQLException {
        begin();
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        try {
            copies.copyOut(out, data);
            copies.copyIn(in, new ByteArrayInputStream(data.toByteArray()));
        } catch (IOException e) {
            throw new SQLException(e);
        }
    }

    void commit() throws SQLException {
        isInTransaction = false;
        connection.commit();
    }

    /** Commits a holder's work. Deferred checks, which may wait for locks, run first, and the server takes no commit that comes late. */
    void commit(Permit permit) throws SQLException, TargetException {
        execute("SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL idle_in_transaction_session_timeout = "
                + Permit.GRACE.toMillis());
        permit.beginCommit();
        commit();
        permit.onCommitted();
    }

    void rollback() throws SQLException {
        isInTransaction = false;
        connection.rollback();
    }

    <T> T waitingLonger(long seconds, TableSession.Work<T> work) throws SQLException, TargetException {
        int before = connection.getNetworkTimeout();
        connection.setNetworkTimeout(Runnable::run, (int)
                Math.min(Integer.MAX_VALUE, patience.plusSeconds(seconds).toMillis()));
        T result = work.run();
        connection.setNetworkTimeout(Runnable::run, before);
        return result;
    }

    /** @param isInUse whether another thread may be blocked in it. If not, it says goodbye, which spares the server's log a line. */
    void close(boolean isInUse) {
        try {
            if (isInUse) {
                connection.abort(Runnable::run);
            } else {
                connection.close();
            }
        } catch (SQLException e) {
            // A connection that fails to close is gone all the same.
        }
    }

    private void begin() throws SQLException {
        if (isPooled && !isInTransaction) {
            isInTransaction = true;
            execute(AT_BEGIN + (hasTransactionTimeout ? "; SET LOCAL " + NO_TRANSACTION_TIMEOUT : ""));
        }
    }

    private PreparedStatement prepare(String sql, List<?> parameters) throws SQLException {
        begin();
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < parameters.size(); i++) {
            statement.setObject(i + 1, parameters.get(i));
        }
        return statement;
    }
}
