package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PgConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** A JDBC connection to the shared cluster, with short ways to say what tests say most. */
record Client(Connection jdbc) implements AutoCloseable {
    /** Connects to gateway 1 or 2. */
    static Client of(int gateway) throws SQLException {
        Client client = new Client(TestCluster.shared().connect(gateway));
        client.run("SET statement_timeout = '2min'");
        return client;
    }

    /** Like {@link #of}, but each text is sent as one query string. */
    static Client simple(int gateway) throws SQLException {
        Client client = of(gateway);
        client.jdbc.unwrap(PgConnection.class).getQueryExecutor().setPreferQueryMode(PreferQueryMode.SIMPLE);
        return client;
    }

    /** Logs in to gateway 2. */
    static Client as(String user, String password) throws SQLException {
        return new Client(DriverManager.getConnection(
                "jdbc:postgresql://" + TestCluster.shared().gateway(2) + "/freshet", user, password));
    }

    /** Runs each text as a transaction of its own, unless a block is open. */
    void run(String... texts) throws SQLException {
        try (Statement statement = jdbc.createStatement()) {
            for (String text : texts) {
                statement.execute(text);
            }
        }
    }

    /** Writes, and makes this connection's later reads wait for the write. */
    String write(String text) throws SQLException {
        run(text);
        String position = reported("freshet.last_commit");
        run("SET freshet.min_frontier = '" + position + "'");
        return position;
    }

    /** Each row's values, joined by bars. */
    List<String> rows(String query) throws SQLException {
        try (Statement statement = jdbc.createStatement()) {
            return rows(statement.executeQuery(query));
        }
    }

    static List<String> rows(ResultSet result) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (result) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                    row.add(result.getString(i));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }

    String value(String query) throws SQLException {
        return String.join("\n", rows(query));
    }

    /** The SQLSTATE of a statement that must fail. */
    String error(String text) {
        SQLException failure = catchThrowableOfType(SQLException.class, () -> run(text));
        return failure == null ? "no error" : failure.getSQLState();
    }

    /** The rows of a statement, or its SQLSTATE. */
    List<String> outcome(String text) {
        try (Statement statement = jdbc.createStatement()) {
            return statement.execute(text) ? rows(statement.getResultSet()) : List.of();
        } catch (SQLException e) {
            return List.of("ERROR " + e.getSQLState());
        }
    }

    /** A setting as ParameterStatus messages have reported it. */
    String reported(String setting) throws SQLException {
        return driver().getParameterStatus(setting);
    }

    PGConnection driver() throws SQLException {
        return jdbc.unwrap(PGConnection.class);
    }

    @Override
    public void close() throws SQLException {
        jdbc.close();
    }
}
