package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.plan.PostgresSourceDef;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A session of the target's server. Any thread may close it. */
final class TargetConnection {
    /** Values must be read as Freshet writes them, no policy may hide a row, and a paused holder must not keep its locks. */
    private static final String SETTINGS =
            " -c IntervalStyle=postgres -c lc_monetary=C -c array_nulls=on -c extra_float_digits=3 -c row_security=off -c jit=off"
                    + " -c default_transaction_isolation=read\\ committed -c statement_timeout=0 -c idle_in_transaction_session_timeout=30s";

    private static final int OLDEST_VERSION = 15;

    /** Reads the row that a result stands on. */
    @FunctionalInterface
    interface ResultReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    /** A statement, and the number of rows that it must change. */
    record Write(String sql, List<?> parameters, long rows) {}

    private final Connection connection;

    /** Statements run in a transaction until {@link #commit}. */
    TargetConnection(PostgresSourceDef.Server server, ClusterConfig config, String name, Duration patience)
            throws SQLException {
        Properties properties = Urls.properties(server, config);
        properties.setProperty("options", (properties.getProperty("options", "") + SETTINGS).strip());
        properties.setProperty("ApplicationName", name);
        properties.setProperty("assumeMinServerVersion", "10");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketTimeout", Long.toString(patience.toSeconds()));
        connection = Objects.requireNonNull(new Driver().connect(Urls.jdbcUrl(server), properties));
        connection.setAutoCommit(false);
        if (connection.getMetaData().getDatabaseMajorVersion() < OLDEST_VERSION) {
            connection.close();
            throw new SQLException("a sink needs PostgreSQL " + OLDEST_VERSION + " or later");
        }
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

    boolean hasRows(String table) throws SQLException {
        return !query("SELECT FROM " + table + " LIMIT 1", _ -> true).isEmpty();
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }

    /** Runs them in one round trip, and returns the place of the first that changed other rows than it should, or -1. */
    int write(List<Write> writes) throws SQLException {
        List<Object> parameters = new ArrayList<>();
        writes.forEach(write -> parameters.addAll(write.parameters()));
        try (PreparedStatement statement =
                prepare(writes.stream().map(Write::sql).collect(joining(";")), parameters)) {
            statement.execute();
            for (int place = 0; place < writes.size(); place++, statement.getMoreResults()) {
                if (statement.getLargeUpdateCount() != writes.get(place).rows()) {
                    return place;
                }
            }
            return -1;
        }
    }

    CopyIn copyIn(String sql) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    }

    void commit() throws SQLException {
        connection.commit();
    }

    void rollback() throws SQLException {
        connection.rollback();
    }

    void setPatience(Duration patience) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, (int) Math.min(Integer.MAX_VALUE, patience.toMillis()));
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

    private PreparedStatement prepare(String sql, List<?> parameters) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < parameters.size(); i++) {
            statement.setObject(i + 1, parameters.get(i));
        }
        return statement;
    }
}
