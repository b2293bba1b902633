package io.freshet.e2e.sinks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;

/** A cluster, and ways to wait for its sinks. */
record SinkTrial(TestCluster cluster) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    static final int ROUNDS = Integer.getInteger("sinks.rounds", 10);

    /** Where a sink is while something happens to its target. */
    enum Absence {
        NONE,
        STOPPED,
        DROPPED
    }

    /** Changes that go on until it is closed. */
    interface Churn extends AutoCloseable {
        @Override
        void close();
    }

    @FunctionalInterface
    interface Assertion {
        void check() throws Exception;
    }

    static LongStream seeds() {
        long first = Long.getLong("sinks.first", 1);
        return LongStream.range(first, first + Long.getLong("sinks.seeds", 1));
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

    /** Changes a sink's table as its owner can, past the guard, which is as before afterwards. */
    static String forced(String table, String edit) {
        return "ALTER TABLE %1$s DISABLE TRIGGER freshet_guard; %2$s; ALTER TABLE %1$s ENABLE ALWAYS TRIGGER freshet_guard"
                .formatted(table, edit);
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

    /** Inserts, updates and deletes a few of its rows, whose keys stay unique. */
    void change(String name, Random random) throws SQLException {
        sql(
                ("DELETE FROM orders.%1$s WHERE id = %2$d; INSERT INTO orders.%1$s SELECT g, g, 'w%3$d' FROM generate_series(%4$d, %4$d + 2) g "
                                + "ON CONFLICT (id) DO UPDATE SET v = excluded.v")
                        .formatted(name, 1 + random.nextInt(40), random.nextInt(1000), 1 + random.nextInt(40)));
    }

    /** Changes its first row many times a second. */
    Churn churn(String name) {
        AtomicBoolean isOver = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    try (Connection connection = cluster.connect(1);
                            Statement statement = connection.createStatement()) {
                        for (int step = 0; !isOver.get(); step++, MILLISECONDS.sleep(20)) {
                            statement.execute("UPDATE orders." + name + " SET v = 'step " + step + "' WHERE id = 1");
                        }
                    } catch (SQLException | InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                },
                Thread.ofVirtual()::start);
        return () -> {
            isOver.set(true);
            writer.join();
        };
    }

    Absence leave(String sink, Random random) throws SQLException {
        Absence absence = Absence.values()[random.nextInt(Absence.values().length)];
        switch (absence) {
            case NONE -> {}
            case STOPPED -> sql("ALTER SINK " + sink + " STOP");
            case DROPPED -> sql("DROP SINK " + sink);
        }
        return absence;
    }

    void resume(String sink, Absence absence, String creation) throws SQLException {
        switch (absence) {
            case NONE -> {}
            case STOPPED -> sql("ALTER SINK " + sink + " START");
            case DROPPED -> sql(creation);
        }
    }

    /** A sink that was away has had the whole event before it, so its target must be equal the first time that it says so. */
    void comeBack(String name, Absence absence, String creation, Callable<List<String>> target) throws Exception {
        resume(name, absence, creation);
        if (absence != Absence.NONE) {
            List<String> rows = rowsOf(name);
            Frontier latest = Frontier.parse(sql(
                            "REFRESH MATERIALIZED VIEW " + name,
                            "SELECT 1 FROM " + name + " LIMIT 1",
                            "SHOW freshet.frontier")
                    .getFirst());
            eventually(() -> assertThat(Frontier.parse(
                                    sql("SELECT frontier FROM freshet.sinks WHERE waiting_for IS NULL AND name = '"
                                                    + name + "'")
                                            .getFirst())
                            .covers(latest))
                    .isTrue());
            assertThat(target.call()).containsExactlyInAnyOrderElementsOf(rows);
        }
        awaitEqual(name, target);
    }

    /** Waits until the sink is current, and its target has its view's rows, as JSON. */
    void awaitEqual(String name, Callable<List<String>> target) throws Exception {
        eventually(() -> {
            List<String> reason = sql("SELECT waiting_for FROM freshet.sinks WHERE name = '" + name + "'");
            assertThat(target.call().stream().sorted().toList())
                    .as("%s", reason)
                    .isEqualTo(rowsOf(name));
            assertThat(reason).containsOnlyNulls();
        });
    }

    private List<String> rowsOf(String view) throws SQLException {
        return sql("REFRESH MATERIALIZED VIEW " + view, "SELECT to_json(r)::text FROM " + view + " r").stream()
                .sorted()
                .toList();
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
        assertFails(state, message, () -> sql(statements));
    }

    static void assertFails(String state, String message, Assertion action) {
        assertThatThrownBy(action::check)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }
}
