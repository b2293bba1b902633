package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlClient;
import io.freshet.servers.MysqlServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source as its operators and readers meet it: GTIDs as frontiers, its status, its export and its backup. */
class MysqlOperationsTest {
    private static MysqlServer primary;
    private static MysqlServer replica;
    private static Shop shop;

    @BeforeAll
    static void follow() {
        primary = MysqlServer.primary(9);
        replica = new MysqlServer(9);
        shop = new Shop("ops", primary);
        shop.write("CREATE TABLE t (id int PRIMARY KEY, name varchar(9), n int); INSERT INTO t VALUES (1, 'Ab', 0)");
        replica.follow(primary);
        shop.follow(replica);
        run("CREATE MATERIALIZED VIEW ops_v AS SELECT n FROM ops.t WHERE name = 'aB'", "TABLE ops_v");
    }

    @AfterAll
    static void stop() {
        shop.close();
        replica.close();
        primary.close();
    }

    @Test
    void aSetOfGtidsIsAFrontierAndALaggingStreamIsWaitedFor() {
        List<String> before = shop.read("TABLE ops_v");
        Runnable resume = shop.withholdLog();
        shop.write("SET gtid_next = 'AUTOMATIC:late'", "UPDATE t SET n = n + 1");
        shop.write("CREATE TABLE later (id int PRIMARY KEY)");
        for (String query : List.of("TABLE ops_v", "TABLE ops.later")) {
            assertThatThrownBy(() -> run("SET statement_timeout = 500", shop.awaiting(), query))
                    .hasMessageStartingWith("57014");
        }
        assertThat(run("TABLE ops_v")).isEqualTo(before);
        TestCluster.await(
                "the lag shows",
                () -> get("/metrics")
                        .lines()
                        .anyMatch(line -> line.matches("freshet_mysql_lag_transactions.*\"ops\".* 2\\.0")));

        resume.run();
        String n = shop.write("SELECT n FROM t").getFirst();
        String frontier = "own:0,ops:" + primary.executed();
        assertThat(get("/views/ops_v?freshet.min_frontier=" + URLEncoder.encode(frontier, UTF_8)))
                .contains("\"n\":" + n);
        assertThat(shop.read("TABLE ops.later")).isEmpty();
        assertThat(run("SELECT freshet.wait_for('ops', '" + primary.executed() + "')")
                        .getFirst())
                .matches("ops:\\d+");
    }

    @Test
    void anUpdateComesThoughItLeavesAReplicasRowAsItWas() {
        shop.write("CREATE TABLE drifted (id int PRIMARY KEY, n int); INSERT INTO drifted VALUES (1, 0), (2, 0)");
        replica.catchUpWith(primary);
        replica.rows("SET sql_log_bin = 0; UPDATE shop.drifted SET n = 100 + id WHERE id = 1");
        shop.assertSame("SELECT id, n FROM $.drifted");
        shop.write("UPDATE drifted SET n = 100 + id");
        shop.assertSame("SELECT id, n FROM $.drifted");
        assertThat(shop.status("decoding_server")).endsWith(":" + primary.port());
    }

    @Test
    void aTransactionWhoseMomentFallsInACopyTakesAnotherOrConflicts() throws SQLException {
        shop.write("CREATE TABLE slow (id int PRIMARY KEY); INSERT INTO slow VALUES (1)");
        shop.read("CREATE MATERIALIZED VIEW ops_slow AS TABLE ops.slow");
        shop.read("TABLE ops_slow");
        CompletableFuture<List<String>> inBlock;
        CompletableFuture<List<String>> alone;
        try (MysqlClient locker = primary.connect()) {
            locker.rows("LOCK TABLES shop.slow WRITE");
            // DDL on a name that differs only in case has the locked table copied too.
            shop.write("CREATE TABLE SLOW (id int)");
            shop.read("TABLE ops_v");
            inBlock = CompletableFuture.supplyAsync(() -> run("BEGIN READ ONLY", "TABLE ops_slow"));
            alone = CompletableFuture.supplyAsync(() -> run("SELECT id FROM ops_slow, ops_v"));
            assertThatThrownBy(() -> run("BEGIN READ ONLY", "TABLE ops_v", "TABLE ops_slow"))
                    .hasMessageStartingWith("40001")
                    .hasMessageContaining("was being copied");
        }
        assertThat(inBlock.join()).containsExactly("1");
        assertThat(alone.join()).containsExactly("1");
    }

    @Test
    void gtidsOfNoSuchSourceAreRefused() {
        run("CREATE TABLE own.ops (id int PRIMARY KEY)");
        String set = primary.executed();
        for (String frontier : List.of(set, "nobody:" + set, "own:" + set, "ops:" + set + ":0")) {
            assertThatThrownBy(
                            () -> run("SET freshet.min_frontier = '" + frontier + "'", "SELECT FROM own.ops, ops_v"),
                            frontier)
                    .hasMessageStartingWith("22023");
        }
    }

    @Test
    void theCatalogTheConsoleAndTheMetricsShowIt() {
        shop.write("UPDATE t SET n = n + 1");
        TestCluster.await(
                "it has taken all",
                () -> primary.rows("SELECT GTID_SUBSET(@@global.gtid_executed, '" + shop.status("gtids") + "')")
                        .equals(List.of("1")));
        assertThat(shop.status("kind, state, reachable, primary_server"))
                .isEqualTo("mysql|streaming|t|127.0.0.1:" + primary.port());
        TestCluster.await("the metrics", () -> get("/metrics").contains("freshet_mysql_streaming{"));
        assertThat(get("/metrics")).contains("freshet_mysql_stopped{").doesNotContain("freshet_mysql_slot_bytes");
        TestCluster.await(
                "the console", () -> get("/console/state").contains("\"server\":\"127.0.0.1:" + primary.port()));
        assertThat(get("/console/state")).doesNotContain("slot_bytes", "s3cret");
    }

    @Test
    void anExportMakesTheSourceAgainOnceItHasThePassword() {
        String statement = Shop.freshet()
                .freshet("export")
                .succeeded()
                .lines()
                .filter(line -> line.startsWith("CREATE SOURCE ops "))
                .findFirst()
                .orElseThrow();
        assertThat(statement).doesNotContain("s3cret");
        try (Shop again = new Shop("ops_again", primary)) {
            run(statement
                    .replace("SOURCE ops ", "SOURCE ops_again ")
                    .replace("//freshet@", "//freshet:s3cret%2F%C3%BC@"));
            again.assertSame("SELECT id, name, n FROM $.t");
        }
    }

    @Test
    void aRestoredClusterTakesANewSnapshotBesideTheOld(@TempDir Path folder) throws SQLException {
        run("CREATE ROLE ops_reader", "GRANT SELECT ON ops.t TO ops_reader");
        Shop.freshet().freshet("backup", "--to", folder.resolve("backup")).succeeded();
        shop.write("ALTER TABLE t ADD first int FIRST; UPDATE t SET n = n + 1");
        List<String> expected = shop.write("SELECT n FROM t");
        try (TestCluster restored = TestCluster.restore(folder.resolve("backup"), Shop.freshet());
                Connection session = restored.connect(1)) {
            assertThat(Shop.rows(session, shop.awaiting(), "TABLE ops_v")).isEqualTo(expected);
            assertThatThrownBy(() -> Shop.rows(session, "SET ROLE ops_reader", "SELECT n FROM ops.t"))
                    .hasMessageContaining("permission denied");
            assertThat(Shop.rows(
                            session,
                            "RESET ROLE",
                            "ALTER SOURCE ops REATTACH",
                            "SET ROLE ops_reader",
                            "SELECT n FROM ops.t"))
                    .isEqualTo(expected);
            assertThat(shop.read("TABLE ops_v")).isEqualTo(expected);
        }
    }

    private static String get(String path) {
        String login = "freshet:" + Shop.freshet().gateway(1).password();
        try {
            URLConnection request = URI.create("http://127.0.0.1:"
                            + Shop.freshet().config().node("gateway-1").httpPort() + path)
                    .toURL()
                    .openConnection();
            request.setRequestProperty(
                    "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
            try (InputStream body = request.getInputStream()) {
                return new String(body.readAllBytes(), UTF_8);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
