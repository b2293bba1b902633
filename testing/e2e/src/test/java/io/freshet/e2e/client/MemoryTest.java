package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.cli.cluster.Poll;
import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.postgresql.copy.CopyOut;

/**
 * Data that outgrows the heaps of a cluster with little memory. No node may end, every answer must be right, and the cluster
 * must start again with it all. {@code -Dmemory.times=10} multiplies the rows, and prints how far an unrelated view fell behind.
 */
@Timeout(1800)
class MemoryTest {
    private static final int TIMES = Integer.getInteger("memory.times", 1);
    private static final int BATCH = 10_000;

    private static TestCluster cluster;
    private static Client client;
    private static final AtomicLong WORST_LAG = new AtomicLong();
    private static volatile boolean watching = true;
    private static Thread bystander;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(List.of("a", "b", "c"), "--set=memory_mb=4000");
        client = connect();
        client.run(
                "CREATE TABLE b.count (id integer PRIMARY KEY, n integer)",
                "INSERT INTO b.count VALUES (1, 0)",
                "CREATE MATERIALIZED VIEW counted AS SELECT n FROM b.count",
                "TABLE counted");
        bystander = Thread.ofPlatform().start(MemoryTest::watch);
    }

    @AfterAll
    static void stop() throws InterruptedException {
        try (var _ = cluster) {
            watching = false;
            bystander.join();
            // Every big view has been dropped. Sources may keep what it read for longer.
            Poll.until(() -> mapFiles().isEmpty(), Duration.ofMinutes(1));
            assertThat(mapFiles()).isEmpty();
        }
    }

    private static List<Path> mapFiles() {
        try (Stream<Path> files = Files.walk(cluster.dir())) {
            return files.filter(file -> cluster.dir()
                            .relativize(file)
                            .toString()
                            .matches("(gateway|store|worker)-.*\\.(sst|sorted)"))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            return List.of(cluster.dir()); // A folder has just been deleted.
        }
    }

    @AfterEach
    void noNodeHasEnded(TestInfo test) throws IOException {
        System.out.printf(
                "%s: the unrelated view was at most %d ms behind%n", test.getDisplayName(), WORST_LAG.getAndSet(0));
        try (Stream<Path> logs = Files.list(cluster.dir().resolve("logs"))) {
            for (Path log : logs.toList()) {
                assertThat(Files.readAllLines(log).stream()
                                .filter(line -> line.matches(".*(OutOfMemoryError|The node ended).*")))
                        .as(log.toString())
                        .isEmpty();
            }
        }
    }

    @Test
    void aTableOutgrowsTheHeapsAndComesBack() throws SQLException, InterruptedException {
        long rows = 600_000L * TIMES;
        client.run(
                "CREATE TABLE a.big (id bigint PRIMARY KEY, k bigint, note text)",
                "CREATE MATERIALIZED VIEW big_total AS SELECT count(*) AS n, sum(k) AS k FROM a.big");
        load("a.big", rows, "n, n % 50000, repeat(md5(n::text), 3)");
        assertThat(client.value("TABLE big_total")).isEqualTo(rows + "|" + rows / 50_000 * (49_999L * 50_000 / 2));
        for (int k = 1; k <= 5; k++) {
            client.write("UPDATE a.big SET note = 'found' WHERE k = " + k);
        }

        restart();
        assertThat(client.value("SELECT count(*) FROM a.big WHERE note = 'found'"))
                .isEqualTo("" + 5 * rows / 50_000);
        client.write("DELETE FROM a.big WHERE k > 0");
        assertThat(client.value("TABLE big_total")).isEqualTo(rows / 50_000 + "|0");
        client.run("TRUNCATE a.big", "DROP TABLE a.big CASCADE");
    }

    @Test
    void aViewIsRewrittenAgainAndAgain() throws SQLException {
        client.run(
                "CREATE TABLE a.busy (id integer PRIMARY KEY, n integer, note text)",
                "INSERT INTO a.busy SELECT n, 0, repeat('x', 10000) FROM generate_series(1, 100) n",
                "CREATE MATERIALIZED VIEW busy AS TABLE a.busy",
                "TABLE busy");
        for (int i = 0; i < 150 * TIMES; i++) {
            client.write("UPDATE a.busy SET n = n + 1");
        }
        assertThat(client.value("SELECT count(*), min(n) FROM busy")).isEqualTo("100|" + 150 * TIMES);
        client.run("DROP TABLE a.busy CASCADE");
    }

    @Test
    void manyViewsOutgrowTheStoreAndTheGateway() throws SQLException {
        long rows = 100_000L * TIMES;
        client.run("CREATE TABLE c.wide (id bigint PRIMARY KEY, note text)");
        load("c.wide", rows, "n, md5(n::text) || md5((-n)::text)");
        for (int view = 0; view < 20; view++) {
            client.run("CREATE MATERIALIZED VIEW wide_%d AS SELECT id + %1$d AS id, note FROM c.wide".formatted(view));
        }
        for (int view = 0; view < 20; view++) {
            assertThat(client.value("SELECT count(*), max(id) FROM wide_" + view))
                    .isEqualTo(rows + "|" + (rows + view));
        }
        client.write("UPDATE c.wide SET note = 'changed' WHERE id % 2 = 0");
        assertThat(client.value("SELECT count(*) FROM wide_7 WHERE note = 'changed'"))
                .isEqualTo("" + rows / 2);
        assertThat(client.value("SELECT note FROM wide_7 WHERE id = 9")).isEqualTo("changed");
        client.run("DROP TABLE c.wide CASCADE");
    }

    @Test
    void aJoinGrowsAfterItsFill() throws SQLException, IOException, InterruptedException {
        long rows = 1_000_000L * TIMES;
        client.run(
                "CREATE TABLE a.facts (id bigint PRIMARY KEY, k bigint, note text)",
                "CREATE TABLE c.keys (k bigint PRIMARY KEY, name text)",
                "INSERT INTO c.keys SELECT n, 'key ' || n FROM generate_series(0, 999) n",
                "CREATE MATERIALIZED VIEW joined AS SELECT id, note, name FROM a.facts JOIN c.keys USING (k)",
                "TABLE joined");
        load("a.facts", rows, "n, n % 1000, md5(n::text)");
        assertThat(client.value("SELECT count(*), sum(id) FROM joined")).isEqualTo(rows + "|" + rows * (rows + 1) / 2);
        client.write("UPDATE c.keys SET name = 'renamed' WHERE k < 500");
        assertThat(client.value("SELECT count(*) FROM joined WHERE name = 'renamed'"))
                .isEqualTo("" + rows / 2);

        try (Client subscriber = connect()) {
            CopyOut lines = subscriber.driver().getCopyAPI().copyOut("COPY (SUBSCRIBE joined) TO STDOUT");
            long first = 0;
            while (new String(lines.readFromCopy(), StandardCharsets.UTF_8).contains("\t1\t")) {
                first++;
            }
            assertThat(first).isEqualTo(rows);
        }
        assertThat(firstEventOf("joined/changes?name=renamed").get("changes")).hasSize(Math.toIntExact(rows / 2));
        client.run("DROP TABLE a.facts, c.keys CASCADE");
    }

    @Test
    void aRowOfNearlyTheLargestSizeIsUpdated() throws SQLException {
        client.run(
                "CREATE TABLE c.huge (id integer PRIMARY KEY, n integer, body text)",
                "CREATE MATERIALIZED VIEW huge AS SELECT n, length(body) FROM c.huge",
                "INSERT INTO c.huge VALUES (1, 0, repeat('x', 14000000))");
        for (int i = 0; i < 5 * TIMES; i++) {
            client.write("UPDATE c.huge SET n = n + 1");
        }
        assertThat(client.value("TABLE huge")).isEqualTo(5 * TIMES + "|14000000");
        client.run("DROP TABLE c.huge CASCADE");
    }

    @Test
    void everyQueryIsDifferent() throws SQLException {
        for (int i = 0; i < 15_000; i++) {
            assertThat(client.value("SELECT %d + least(n, 0) AS c%1$d FROM counted WHERE n >= -%1$d".formatted(i)))
                    .isEqualTo("" + i);
        }
    }

    private static JsonNode firstEventOf(String path) throws IOException, InterruptedException {
        HttpRequest request = HttpTest.request(cluster, "/views/" + path).build();
        try (HttpClient http = HttpClient.newHttpClient();
                Stream<String> lines =
                        http.send(request, BodyHandlers.ofLines()).body()) {
            String data = lines.filter(line -> line.startsWith("data: {\"frontier"))
                    .findFirst()
                    .orElseThrow();
            return new ObjectMapper()
                    .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(data.substring("data: ".length()));
        }
    }

    private static void load(String table, long rows, String columns) throws SQLException {
        for (long first = 1; first <= rows; first += BATCH) {
            client.write("INSERT INTO %s SELECT %s FROM generate_series(%d, %d) n"
                    .formatted(table, columns, first, first + BATCH - 1));
        }
    }

    private static void restart() throws SQLException, InterruptedException {
        watching = false;
        bystander.join();
        cluster.freshet("down").succeeded();
        cluster.freshet("up").succeeded();
        client = connect();
        client.run("TABLE counted");
        watching = true;
        bystander = Thread.ofPlatform().start(MemoryTest::watch);
    }

    private static Client connect() throws SQLException {
        Client connected = new Client(cluster.connect(1));
        connected.run("SET statement_timeout = '" + TIMES + "min'");
        return connected;
    }

    private static void watch() {
        try (Client watcher = connect()) {
            while (watching) {
                watcher.write("UPDATE b.count SET n = n + 1");
                long start = System.nanoTime();
                watcher.run("TABLE counted");
                WORST_LAG.accumulateAndGet((System.nanoTime() - start) / 1_000_000, Math::max);
                watcher.run("SELECT pg_sleep(0.1)");
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
