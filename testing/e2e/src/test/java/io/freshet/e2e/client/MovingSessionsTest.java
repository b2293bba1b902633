package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.freshet.e2e.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A session moves to the loops for commits once it mostly writes, and back when it stops. Its client sees nothing. */
class MovingSessionsTest {
    private static final int TO_BECOME_A_WRITER = 8;
    private static final int TO_STOP_BEING_ONE = 40;

    @BeforeAll
    static void createTable() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE orders.moving (id integer PRIMARY KEY, n integer NOT NULL)",
                    "INSERT INTO orders.moving SELECT i, 0 FROM generate_series(0, 19) i");
        }
    }

    @Test
    void manySessionsKeepTheirStatementsAndSettingsThroughManyMoves() throws Exception {
        int sessions = 16;
        int rounds = 10;
        long before = moves();
        List<Callable<String>> clients = IntStream.range(0, sessions)
                .<Callable<String>>mapToObj(id -> () -> writeAndReadInTurn(id, rounds))
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> zone : threads.invokeAll(clients)) {
                assertThat(zone.get()).isEqualTo("Asia/Tokyo");
            }
        }
        assertThat(moves() - before).isGreaterThanOrEqualTo((long) sessions * rounds);
    }

    @Test
    void aHeldCursorSurvivesItsSessionBecomingAWriter() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("DECLARE kept CURSOR WITH HOLD FOR SELECT generate_series(1, 2)");
            assertThat(client.value("FETCH 1 FROM kept")).isEqualTo("1");
            becomeWriter(client, 18);
            assertThat(client.value("FETCH 1 FROM kept")).isEqualTo("2");
        }
    }

    @Test
    void aFrequentReaderCanStillSubscribe() throws Exception {
        try (Client client = Client.of(1)) {
            client.run("CREATE MATERIALIZED VIEW moving_count AS SELECT count(*) FROM orders.moving");
            long before = moves();
            for (int i = 0; i < TO_STOP_BEING_ONE; i++) {
                assertThat(client.value("TABLE moving_count")).isEqualTo("20");
            }
            client.run("DECLARE feed CURSOR FOR SUBSCRIBE moving_count");
            assertThat(client.rows("FETCH 1 FROM feed").getFirst()).endsWith("20");
            assertThat(moves() - before).isGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void aMovedSessionCanBeCancelled() throws SQLException {
        try (Client client = Client.of(1)) {
            becomeWriter(client, 19);
            CompletableFuture<String> state = CompletableFuture.supplyAsync(() -> client.error("SELECT pg_sleep(100)"));
            TestCluster.await("the cancel", () -> {
                assertThatCode(() -> client.driver().cancelQuery()).doesNotThrowAnyException();
                return state.isDone();
            });
            assertThat(state.join()).isEqualTo("57014");
        }
    }

    private static void becomeWriter(Client client, int id) throws SQLException {
        for (int i = 0; i < TO_BECOME_A_WRITER; i++) {
            client.run("UPDATE orders.moving SET n = n + 1 WHERE id = " + id);
        }
    }

    private static String writeAndReadInTurn(int id, int rounds) throws SQLException {
        try (Client client = Client.of(1);
                PreparedStatement write =
                        client.jdbc().prepareStatement("UPDATE orders.moving SET n = n + 1 WHERE id = ?");
                PreparedStatement read = client.jdbc().prepareStatement("SELECT n FROM orders.moving WHERE id = ?")) {
            client.run("SET TimeZone = 'Asia/Tokyo'", "PREPARE twice(integer) AS SELECT $1 * 2");
            write.setInt(1, id);
            read.setInt(1, id);
            for (int round = 1; round <= rounds; round++) {
                for (int i = 0; i < TO_BECOME_A_WRITER; i++) {
                    assertThat(write.executeUpdate()).isOne();
                }
                assertThat(client.value("EXECUTE twice(" + round + ")")).isEqualTo(String.valueOf(2 * round));
                for (int i = 0; i < TO_STOP_BEING_ONE; i++) {
                    assertThat(Client.rows(read.executeQuery()))
                            .containsExactly(String.valueOf(round * TO_BECOME_A_WRITER));
                }
            }
            return client.value("SHOW TimeZone");
        }
    }

    private static long moves() throws Exception {
        return counter(1, "freshet_gateway_moves_total");
    }

    static long counter(int gateway, String name) throws Exception {
        return TestCluster.shared().metric(gateway, name);
    }
}
