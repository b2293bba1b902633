package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Greedy clients on a cluster with small heaps. Each is refused or slowed down, no node dies, and others go on. */
@Timeout(300)
class LimitsTest {
    private static final int MAX_CONNECTIONS = 40;
    private static final int CLIENTS = 8;
    private static final List<String> ANSWERS = List.of("no error", "53200", "54000");

    private static TestCluster cluster;
    private static Client bystander;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(
                List.of("a", "b"),
                "--set=java_options.gateway=-Xmx400m",
                "--set=java_options.source=-Xmx300m",
                "--set=source.transaction_bytes=" + (20 << 20),
                "--set=store.data_bytes=" + (30 << 20),
                "--set=gateway.max_connections=" + MAX_CONNECTIONS);
        bystander = connect();
        bystander.run(
                "CREATE TABLE a.t (id integer PRIMARY KEY, note text); CREATE TABLE a.count (id integer PRIMARY KEY, n integer)",
                "INSERT INTO a.t SELECT n, repeat('x', 500) || n FROM generate_series(1, 20000) n; INSERT INTO a.count VALUES (1, 0)",
                "CREATE MATERIALIZED VIEW counted AS SELECT n FROM a.count",
                "CREATE MATERIALIZED VIEW copied AS TABLE a.t");
    }

    @AfterAll
    static void stop() throws SQLException {
        try (var _ = cluster;
                var _ = bystander) {
            assertThat(cluster.status()
                            .get("nodes")
                            .valueStream()
                            .filter(node -> node.get("pid").isNull()))
                    .isEmpty();
        }
    }

    @AfterEach
    void anOrdinaryClientIsStillServed() throws SQLException {
        bystander.write("UPDATE a.count SET n = n + 1");
        assertThat(bystander.rows("TABLE counted")).isEqualTo(bystander.rows("SELECT n FROM a.count"));
    }

    private static Client connect() throws SQLException {
        return new Client(cluster.connect(1));
    }

    /** The SQLSTATEs of clients that send their texts at once, and stay connected until all have an answer. */
    private List<String> together(IntFunction<String> text) throws Exception {
        List<Client> clients = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<String>> answers = new ArrayList<>();
            for (int i = 0; i < CLIENTS; i++) {
                Client client = connect();
                String own = text.apply(i);
                clients.add(client);
                answers.add(threads.submit(() -> client.error(own)));
            }
            List<String> states = new ArrayList<>();
            for (Future<String> answer : answers) {
                states.add(answer.get());
            }
            anOrdinaryClientIsStillServed();
            return states;
        } finally {
            for (Client client : clients) {
                client.close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT repeat('x', 1000000000)",
                "SELECT repeat('x', 30000000), repeat('y', 30000000), repeat('z', 30000000), repeat('w', 30000000)",
                "SELECT repeat('x', 10000000), n FROM generate_series(1, 1000) n ORDER BY 2",
                "SELECT id FROM a.t WHERE repeat(note, 20000) = ''",
                "UPDATE a.t SET note = repeat(note, 20000)",
                "UPDATE a.t SET note = repeat(note, 3)",
                "INSERT INTO a.t VALUES (0, repeat('x', 17000000))",
                "SELECT id FROM copied WHERE repeat(note, 20000) = ''",
                "SELECT * FROM a.t x, a.t y"
            })
    void aShortTextThatAsksForTooMuchIsRefused(String text) throws Exception {
        assertThat(together(_ -> text)).isSubsetOf("53200", "54000");
    }

    @Test
    void longTextsAreRefusedBeforeTheyAreParsed() throws Exception {
        assertThat(together(_ -> "SELECT 1 IN (" + "1,".repeat(2_000_000) + "1)"))
                .isSubsetOf("53200", "54000");
    }

    @Test
    void cursorsShareOneBudgetAndGiveItBack() throws Exception {
        String cursors = IntStream.range(0, 5)
                .mapToObj(i -> "DECLARE c" + i + " CURSOR FOR TABLE a.t")
                .collect(Collectors.joining(";", "BEGIN;", ""));
        assertThat(together(_ -> cursors)).isSubsetOf(ANSWERS).contains("53200");
        try (Client alone = connect()) {
            TestCluster.await(
                    "the memory is free again",
                    () -> alone.error("ROLLBACK;" + cursors).equals("no error"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM copied WHERE id > %d", "SUBSCRIBE copied WHERE id > %d"})
    void unreadRowsOfAViewCountToo(String query) throws Exception {
        assertThat(together(client -> IntStream.range(0, 4)
                        .mapToObj(i -> "DECLARE c%d CURSOR FOR %s; FETCH 1 c%1$d"
                                .formatted(i, query.formatted(4 * client + i)))
                        .collect(Collectors.joining(";", "BEGIN;", ""))))
                .isSubsetOf(ANSWERS)
                .contains("53200");
    }

    @Test
    void openTransactionsSpillToTheSourcesDisk() throws Exception {
        assertThat(together(i -> "BEGIN; INSERT INTO a.t SELECT -id - " + i + " * 100000, note FROM a.t"))
                .containsOnly("no error");
    }

    @Test
    void idleTransactionsGiveUpTheirStatementsForAQueryAndStillCommit() throws SQLException {
        List<Client> idle = new ArrayList<>();
        try {
            bystander.run("CREATE TABLE a.idled (id integer PRIMARY KEY, note text)");
            while (idle.size() < 7) {
                idle.add(connect());
                idle.getLast()
                        .run("BEGIN; INSERT INTO a.idled SELECT id + " + 100_000 * idle.size() + ", note FROM a.t");
            }
            for (int cursor = 0; cursor < 6; cursor++) {
                bystander.run("DECLARE held" + cursor + " CURSOR WITH HOLD FOR TABLE a.t");
            }
            idle.getFirst().run("COMMIT");
            assertThat(bystander.value("SELECT count(*) FROM a.idled")).isEqualTo("20000");
        } finally {
            for (Client client : idle) {
                client.close();
            }
            bystander.run("CLOSE ALL", "DROP TABLE a.idled");
        }
    }

    @Test
    void aViewThatTheStoreHasNoRoomForSaysSo() throws SQLException {
        bystander.run("CREATE MATERIALIZED VIEW huge AS SELECT id, repeat(note, 4) FROM a.t");
        while (!bystander
                .value("SELECT waiting_for FROM freshet.views WHERE name = 'huge'")
                .contains("store.data_bytes")) {
            bystander.run("SELECT pg_sleep(0.1)");
        }
        anOrdinaryClientIsStillServed();
        bystander.run("DROP MATERIALIZED VIEW huge");
    }

    @Test
    void connectionsPastTheLimitAreTold() throws SQLException {
        List<Client> clients = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (clients.size() < MAX_CONNECTIONS) {
                        clients.add(connect());
                    }
                })
                .hasMessageContaining("too many clients");
        for (Client client : clients) {
            client.close();
        }
    }

    @Test
    void writersThatOutrunAViewAreSlowedDownUntilItIsGone() throws Exception {
        bystander.run(
                "CREATE TABLE b.t (id integer PRIMARY KEY, n integer)",
                "INSERT INTO b.t VALUES (1, 0)",
                "CREATE TABLE b.weights (id integer PRIMARY KEY)",
                "INSERT INTO b.weights SELECT generate_series(1, 100000)",
                "CREATE MATERIALIZED VIEW costly AS SELECT count(*) FROM b.t, b.weights w WHERE md5((t.id + w.id)::text) < '1'");
        bystander.rows("TABLE costly");
        Path log = cluster.dir().resolve("logs/gateway-1.log");
        try (Client writer = connect()) {
            for (int id = 2; !Files.readString(log).contains("Slowing down commits to b"); id++) {
                writer.run("INSERT INTO b.t VALUES (" + id + ", 0)", "SELECT pg_sleep(0.01)");
            }
            assertThat(writer.value("SELECT waiting_for FROM freshet.views WHERE name = 'costly'"))
                    .contains("can't keep up");
            writer.run("DROP MATERIALIZED VIEW costly");
        }
        while (!Files.readString(log).contains("Commits to b are no longer slowed down")) {
            bystander.run("SELECT pg_sleep(0.1)");
        }
    }
}
