package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TransactionsTest {
    private static Client first;
    private static Client second;

    @BeforeAll
    static void connect() throws SQLException {
        first = Client.of(1);
        second = Client.of(2);
        first.run(
                "CREATE TABLE orders.tx (id integer PRIMARY KEY, n integer NOT NULL)",
                "CREATE TABLE shipments.tx (id integer PRIMARY KEY, n integer NOT NULL)",
                "CREATE MATERIALIZED VIEW tx_orders AS SELECT * FROM orders.tx",
                "CREATE MATERIALIZED VIEW tx_shipments AS SELECT * FROM shipments.tx");
    }

    @AfterAll
    static void disconnect() throws SQLException {
        first.close();
        second.close();
    }

    @Test
    void aCommitIsReadThroughTheOtherGateway() throws SQLException {
        first.run("INSERT INTO orders.tx VALUES (1, 10)");
        String position = first.reported("freshet.last_commit");
        assertThat(position).matches("orders:\\d+").isEqualTo(first.value("SHOW freshet.last_commit"));

        second.run("SET freshet.min_frontier = '" + position + ",shipments:999999999'");
        assertThat(second.value("SELECT n FROM tx_orders WHERE id = 1")).isEqualTo("10");
        assertThat(second.reported("freshet.frontier")).isEqualTo(position);
        assertThat(second.reported("freshet.lag_ms")).matches("\\d+").isEqualTo(second.value("SHOW freshet.lag_ms"));

        second.run("RESET freshet.min_frontier");

        first.run("UPDATE orders.tx SET n = 0 WHERE id = -1");
        assertThat(first.reported("freshet.last_commit")).isEqualTo(position);
    }

    @Test
    void anErrorBringsBackTheSettingsOfTheLatestSavepoint() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("BEGIN", "SET application_name = 'block'", "SAVEPOINT a", "SET application_name = 'a'");
            client.run("SAVEPOINT b", "SET LOCAL application_name = 'b'");
            assertThat(client.error("SELECT 1 / 0")).isEqualTo("22012");
            assertThat(client.reported("application_name")).isEqualTo("a");

            client.run("ROLLBACK TO b", "RELEASE b");
            assertThat(client.error("SELECT 1 / 0")).isEqualTo("22012");
            assertThat(client.reported("application_name")).isEqualTo("block");

            client.run("ROLLBACK TO a", "COMMIT");
            assertThat(client.value("SHOW application_name")).isEqualTo("block");
        }
    }

    @Test
    void aReadThatCannotBeAnsweredYetWaitsForTheTimeout() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("SET freshet.min_frontier = 'orders:999999999'", "SET statement_timeout = 200");
            assertThat(client.error("SELECT * FROM tx_orders")).isEqualTo("57014");
            assertThat(client.error("SELECT * FROM tx_orders JOIN tx_shipments USING (id)"))
                    .isEqualTo("57014");
        }
    }

    @Test
    void aTransactionWritesToOneSource() throws SQLException {
        first.run("BEGIN", "INSERT INTO orders.tx VALUES (2, 0)");
        assertThat(first.value("SELECT n FROM orders.tx WHERE id = 2")).isEqualTo("0");
        assertThat(second.rows("SELECT n FROM orders.tx WHERE id = 2")).isEmpty();
        assertThat(first.error("INSERT INTO shipments.tx VALUES (2, 0)")).isEqualTo("0A000");
        first.run("COMMIT");
        assertThat(first.rows("SELECT n FROM orders.tx WHERE id = 2")).isEmpty();
    }

    @Test
    void aLostUpdateIsAConflict() throws SQLException {
        first.run("INSERT INTO orders.tx VALUES (3, 0)", "BEGIN", "SELECT n FROM orders.tx WHERE id = 3");
        second.run("UPDATE orders.tx SET n = 5 WHERE id = 3");
        assertThat(first.error("UPDATE orders.tx SET n = 1 WHERE id = 3; COMMIT"))
                .isEqualTo("40001");
        first.run("ROLLBACK");
        assertThat(first.value("SELECT n FROM orders.tx WHERE id = 3")).isEqualTo("5");
    }

    @Test
    void singleStatementsNeverConflict() throws Exception {
        first.run("INSERT INTO orders.tx VALUES (4, 0)");
        List<Callable<Integer>> writers = Stream.of("n + 1", "(SELECT n + 1 FROM orders.tx WHERE id = 4)")
                .flatMap(value -> Stream.of(1, 2).<Callable<Integer>>map(gateway -> () -> {
                    try (Client client = Client.of(gateway)) {
                        for (int i = 0; i < 25; i++) {
                            client.run("UPDATE orders.tx SET n = " + value + " WHERE id = 4");
                        }
                    }
                    return gateway;
                }))
                .toList();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Integer> writer : threads.invokeAll(writers)) {
                writer.get();
            }
        }
        assertThat(first.value("SELECT n FROM orders.tx WHERE id = 4")).isEqualTo("100");
    }

    @Test
    void aReadOnlyTransactionStaysAtOneMoment() throws SQLException {
        second.run("INSERT INTO orders.tx VALUES (5, 1)", "INSERT INTO shipments.tx VALUES (5, 1)");
        second.run("SELECT * FROM tx_orders, tx_shipments");
        first.run("BEGIN READ ONLY");
        assertThat(first.value("SELECT n FROM tx_orders WHERE id = 5")).isEqualTo("1");

        second.run("UPDATE orders.tx SET n = 2 WHERE id = 5");
        second.write("UPDATE shipments.tx SET n = 2 WHERE id = 5");
        assertThat(second.value("SELECT n FROM tx_shipments WHERE id = 5")).isEqualTo("2");

        assertThat(first.value("SELECT n FROM tx_shipments WHERE id = 5")).isEqualTo("1");
        assertThat(first.value("SELECT n FROM orders.tx WHERE id = 5")).isEqualTo("1");
        first.run("COMMIT");
        assertThat(first.value("SELECT v.n, t.n FROM tx_shipments v JOIN orders.tx t USING (id) WHERE id = 5"))
                .isEqualTo("2|2");
    }

    @Test
    void definitionsCommitTogetherOrNotAtAll() throws SQLException {
        String[] definitions = {
            "BEGIN",
            "CREATE TABLE orders.tx_new (id integer PRIMARY KEY)",
            "INSERT INTO orders.tx_new VALUES (1), (2)",
            "CREATE MATERIALIZED VIEW tx_count AS SELECT count(*) FROM orders.tx_new"
        };
        first.run(definitions);
        assertThat(first.value("SELECT * FROM tx_count")).isEqualTo("2");
        assertThat(second.error("SELECT * FROM orders.tx_new")).isEqualTo("42P01");
        first.run("ROLLBACK");
        assertThat(first.error("SELECT * FROM tx_count")).isEqualTo("42P01");

        first.run(definitions);
        first.run("COMMIT");
        assertThat(second.value("SELECT * FROM tx_count")).isEqualTo("2");
        assertThat(first.error("DROP MATERIALIZED VIEW tx_count; DELETE FROM orders.tx_new"))
                .isEqualTo("0A000");
    }

    @Test
    void whatIsMadeAgainThroughTheOtherGatewayIsNeverStale() throws SQLException {
        for (int round = 0; round < 3; round++) {
            first.run(
                    "CREATE TABLE orders.tx_again (id integer PRIMARY KEY)",
                    "CREATE MATERIALIZED VIEW tx_again AS SELECT count(*) + " + round + " FROM orders.tx_again");
            second.write("INSERT INTO orders.tx_again VALUES (1)");
            assertThat(second.value("SELECT * FROM tx_again")).isEqualTo(Integer.toString(1 + round));
            first.run("DROP MATERIALIZED VIEW tx_again");
            assertThat(second.error("SELECT * FROM tx_again")).isEqualTo("42P01");
            first.run("DROP TABLE orders.tx_again");
            assertThat(second.error("INSERT INTO orders.tx_again VALUES (2)")).isEqualTo("42P01");
        }
    }

    @Test
    void theCatalogShowsViewsSourcesAndChanges() throws SQLException {
        first.run("INSERT INTO shipments.tx VALUES (6, 1)", "UPDATE shipments.tx SET n = 2 WHERE id = 6");
        String position = second.write("DELETE FROM shipments.tx WHERE id = 6");
        long head = Long.parseLong(position.substring("shipments:".length()));
        second.run("SELECT * FROM tx_shipments");

        assertThat(first.value("SELECT head FROM freshet.sources WHERE name = 'shipments'"))
                .isEqualTo("" + head);
        assertThat(first.value("SELECT frontier, lag_ms >= 0 FROM freshet.views WHERE name = 'tx_shipments'"))
                .isEqualTo(position + "|t");
        assertThat(first.rows("SELECT * FROM freshet.changes('shipments', " + (head - 3) + ", " + (head + 9) + ")"))
                .containsExactly(
                        (head - 2) + "|tx|null|{\"id\":\"6\",\"n\":\"1\"}",
                        (head - 1) + "|tx|{\"id\":\"6\",\"n\":\"1\"}|{\"id\":\"6\",\"n\":\"2\"}",
                        head + "|tx|{\"id\":\"6\",\"n\":\"2\"}|null");
    }
}
