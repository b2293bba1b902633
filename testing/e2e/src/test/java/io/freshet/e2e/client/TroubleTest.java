package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.e2e.watch.Site;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and operators are told while something is wrong. */
class TroubleTest {
    private static TestCluster cluster;
    private static Client first;
    private static Client second;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(List.of("a"));
        first = new Client(cluster.connect(1));
        second = new Client(cluster.connect(2));
        first.run(
                "CREATE TABLE a.t (id integer PRIMARY KEY, v integer)",
                "INSERT INTO a.t VALUES (1, 1), (2, 1)",
                "CREATE MATERIALIZED VIEW shares AS SELECT 100 / v AS share FROM a.t WHERE id = 2",
                "TABLE shares");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aWriteThatWasAnsweredWith40003NeverOverwritesALaterOne() throws SQLException {
        first.run("BEGIN", "UPDATE a.t SET v = 1000 WHERE id = 1");
        String status = "SELECT pg_xact_status('" + first.value("SELECT pg_current_xact_id()") + "')";
        assertThat(second.value(status)).isEqualTo("in progress");
        cluster.freshet("fault", "isolate", "gateway-1").succeeded();
        first.run("SET LOCAL statement_timeout = 100");
        // If the gateway has noticed the cut by now, it has not passed the commit on, and knows the outcome.
        assertThat(first.error("COMMIT")).isIn("40003", "57014");
        second.run("UPDATE a.t SET v = 2 WHERE id = 1");
        assertThat(second.value(status)).isEqualTo("aborted");
        cluster.freshet("fault", "heal").succeeded();
        first.run("ROLLBACK");
        assertThat(first.value("SELECT v FROM a.t WHERE id = 1")).isEqualTo("2");
        assertThat(first.value(status)).isEqualTo("aborted");
    }

    @Test
    void aPausedGatewayDropsTheWriteOfAClientThatHasGone() throws SQLException {
        Client leaving = new Client(cluster.connect(1));
        leaving.run("UPDATE a.t SET v = 3 WHERE id = 1");
        leaving.jdbc().setNetworkTimeout(Runnable::run, 100);
        cluster.pause("gateway-1");
        assertThat(leaving.error("UPDATE a.t SET v = 1000 WHERE id = 1")).startsWith("08");
        second.run("UPDATE a.t SET v = 4 WHERE id = 1");
        cluster.resume("gateway-1");
        for (int i = 0; i < 20; i++) {
            assertThat(first.value("SELECT v FROM a.t WHERE id = 1")).isEqualTo("4");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT 1", "UPDATE a.t SET v = v", "UPDATE a.t SET v = v + 1 WHERE id = 1", "CREATE ROLE known"
            })
    void everyKindOfTransactionHasAStatus(String statement) throws SQLException {
        for (String end : List.of("ROLLBACK", "COMMIT")) {
            first.run("BEGIN");
            assertThat(first.value("SELECT pg_current_xact_id_if_assigned() IS NULL"))
                    .isEqualTo("t");
            String id = first.value("SELECT pg_current_xact_id()");
            first.run(statement, end);
            assertThat(second.value("SELECT pg_xact_status('" + id + "')"))
                    .isEqualTo(end.equals("COMMIT") ? "committed" : "aborted");
        }
        assertThat(second.value("SELECT pg_xact_status('3') IS NULL")).isEqualTo("t");
        first.run("BEGIN");
        String open = first.value("SELECT txid_current()");
        assertThat(second.rows("SELECT coalesce(txid_status(id), 'forgotten') FROM (VALUES (3), (" + open
                        + ")) known (id) ORDER BY id"))
                .containsExactly("forgotten", "in progress");
        first.run("ROLLBACK");
        assertThat(second.error("SELECT txid_status(9000000000000000000)")).isEqualTo("22023");
    }

    @Test
    void aFailingViewIsNotCalledFresh() throws SQLException {
        first.write("UPDATE a.t SET v = 0 WHERE id = 2");
        assertThat(first.error("TABLE shares")).isEqualTo("22012");
        assertThat(first.value("SELECT failing, waiting_for LIKE '%fails%' FROM freshet.views"))
                .isEqualTo("t|t");
        awaitMetrics("freshet_view_stalled{view=\"shares\"} 1", "freshet_view_failing{view=\"shares\"} 1");
        first.write("UPDATE a.t SET v = 1 WHERE id = 2");
        awaitMetrics("freshet_view_stalled{view=\"shares\"} 0", "freshet_view_failing{view=\"shares\"} 0");
    }

    @Test
    void aSilentWorkerHoldsNoLeaseAndAStalledReadSaysSo() throws SQLException {
        TestCluster.await(
                "there is a standby", () -> series("freshet_group_has_standby").endsWith(" 1.0"));
        String holder = series("freshet_lease_held").contains("worker-1") ? "worker-1" : "worker-2";
        String standby = holder.equals("worker-1") ? "worker-2" : "worker-1";
        cluster.pause(holder);
        TestCluster.await(
                "the standby is named, and has none itself",
                () -> series("freshet_lease_held").contains(standby)
                        && series("freshet_group_has_standby").endsWith(" 0.0"));
        assertThat(series("freshet_lease_held")).doesNotContain(holder);

        cluster.pause(standby);
        TestCluster.await("nobody is named", () -> series("freshet_lease_held").isEmpty());
        assertThat(series("freshet_group_has_standby")).endsWith(" 0.0");
        assertThat(get("/views/shares")).containsPattern("\"lag_ms\":\\d{4,},\"waiting_for\":\"worker-");
        try (Statement read = second.jdbc().createStatement()) {
            read.execute("TABLE shares");
            assertThat(read.getWarnings().getMessage()).contains("ms behind, waiting for: worker-");
        }
        cluster.resume(holder);
        cluster.resume(standby);
    }

    @Test
    void aGatewayThatIsCutOffFallsSilentOnceSoThatItsSubscribersLeave() {
        List<String> workers = List.of("worker-1", "worker-2");
        try (Stream<String> lines = Site.of(cluster.gateway(1)).lines("/views/shares/changes")) {
            Iterator<Long> notices = lines.filter("event: lag"::equals)
                    .map(_ -> System.nanoTime())
                    .iterator();
            workers.forEach(cluster::pause);
            long last = notices.next();
            CompletableFuture<?> cut = CompletableFuture.runAsync(
                    () -> cluster.freshet("fault", "isolate", "gateway-1").succeeded());
            List<Duration> gaps = new ArrayList<>();
            for (int afterCut = 0; afterCut < 4; afterCut += cut.isDone() ? 1 : 0) {
                long next = notices.next();
                gaps.add(Duration.ofNanos(next - last));
                last = next;
            }
            assertThat(gaps).filteredOn(gap -> gap.toMillis() > 1500).hasSize(1);
        } finally {
            cluster.freshet("fault", "heal").succeeded();
            workers.forEach(cluster::resume);
        }
    }

    @Test
    void aSubscriberThatComesToACutOffGatewayIsToldAndThenGetsTheSameSilence() {
        cluster.freshet("fault", "isolate", "gateway-1").succeeded();
        try (Stream<String> lines = Site.of(cluster.gateway(1)).lines("/views/shares/changes")) {
            // The gateway's own figures show the silence, however late they are read.
            List<Long> waited = lines.flatMap(line ->
                            Pattern.compile("lag_ms\":(\\d+)").matcher(line).results())
                    .map(lag -> Long.parseLong(lag.group(1)))
                    .limit(2)
                    .toList();
            assertThat(waited.getLast() - waited.getFirst()).isGreaterThan(1500);
        } finally {
            cluster.freshet("fault", "heal").succeeded();
        }
    }

    @Test
    void aGatewayWithoutACatalogDoesNotPassItOffAsEmpty() throws IOException, SQLException {
        List<String> controllers = cluster.config().names(Role.CONTROLLER);
        cluster.kill("gateway-2");
        Files.write(cluster.dir().resolve("gateway-2/catalog.v2"), new byte[] {1});
        controllers.forEach(cluster::pause);
        CompletableFuture<?> starting = CompletableFuture.runAsync(() -> cluster.restart("gateway-2"));
        try {
            TestCluster.await("the gateway listens", () -> {
                try {
                    second = new Client(cluster.connect(2));
                    return true;
                } catch (SQLException e) {
                    return false;
                }
            });
            assertThat(second.error("SELECT name FROM freshet.views")).isEqualTo("57P03");
        } finally {
            controllers.forEach(cluster::resume);
            starting.join();
        }
        assertThat(second.value("SELECT name FROM freshet.views")).isEqualTo("shares");
    }

    @Test
    void minFrontierRefusesASourceThatDoesNotExist() throws SQLException {
        assertThat(second.error("SET freshet.min_frontier = 'a:1,b:1'")).isEqualTo("22023");
        second.run("SET freshet.min_frontier = 'a:1,time:5'");
    }

    private static void awaitMetrics(String... lines) {
        TestCluster.await(String.join(" and ", lines), () -> Stream.of(lines).allMatch(get("/metrics")::contains));
    }

    private static String series(String name) {
        return get("/metrics")
                .lines()
                .filter(line -> line.startsWith(name + "{"))
                .collect(Collectors.joining("\n"));
    }

    private static String get(String path) {
        return Site.of(cluster.gateway(2)).get(path);
    }
}
