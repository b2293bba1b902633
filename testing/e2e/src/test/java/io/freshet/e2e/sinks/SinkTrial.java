package io.freshet.e2e.sinks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A cluster, and ways to wait for its sinks. */
record SinkTrial(TestCluster cluster) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @FunctionalInterface
    interface Assertion {
        void check() throws Exception;
    }

    /** Repeats an assertion until it holds. */
    static void eventually(Assertion assertion) throws Exception {
        for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); MILLISECONDS.sleep(50)) {
            try {
                assertion.check();
                return;
            } catch (AssertionError | Exception _) {
                // The last attempt reports it.
            }
        }
        assertion.check();
    }

    /** The first column of the last statement's rows. */
    static List<String> run(Connection connection, String... statements) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (connection;
                Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            for (String sql : statements) {
                rows.clear();
                for (ResultSet row = statement.execute(sql) ? statement.getResultSet() : null;
                        row != null && row.next(); ) {
                    rows.add(row.getString(1));
                }
            }
        }
        return rows;
    }

    List<String> sql(String... statements) throws SQLException {
        return run(cluster.connect(1), statements);
    }

    /** A table {@code orders.NAME (id, k, v)} with so many rows, and a view of its keys and values. */
    void createView(String name, int rows) throws SQLException {
        sql(
                "CREATE TABLE orders.%s (id int PRIMARY KEY, k int, v text)".formatted(name),
                "INSERT INTO orders.%s SELECT g, g, 'v' || g FROM generate_series(1, %d) g".formatted(name, rows),
                "CREATE MATERIALIZED VIEW %1$s AS SELECT k, v FROM orders.%1$s".formatted(name));
    }

    void dropSinks() throws SQLException {
        for (String sink : sql("SELECT name FROM freshet.sinks")) {
            sql("DROP SINK " + sink);
        }
    }

    void awaitReason(String sink, String reason) throws Exception {
        eventually(() -> assertThat(sql("SELECT waiting_for FROM freshet.sinks WHERE name = '" + sink + "'")
                        .getFirst())
                .contains(reason));
    }

    void awaitCurrent(String sink) throws Exception {
        eventually(() -> assertThat(sql("SELECT waiting_for FROM freshet.sinks WHERE name = '" + sink + "'")
                        .getFirst())
                .isNull());
    }

    /** The number of the gateway that holds it. */
    int holderOf(String sink) throws Exception {
        List<String> holder = new ArrayList<>();
        eventually(() -> assertThat(holder.addAll(
                        sql("SELECT right(gateway, 1) FROM freshet.sinks WHERE gateway IS NOT NULL AND name = '" + sink
                                + "'")))
                .isTrue());
        return Integer.parseInt(holder.getFirst());
    }

    void assertRefused(String state, String message, String... statements) {
        assertThatThrownBy(() -> sql(statements))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }
}
