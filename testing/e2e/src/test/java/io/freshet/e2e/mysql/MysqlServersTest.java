package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlClient;
import io.freshet.servers.MysqlServer;
import io.freshet.servers.Relay;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What a source asks of its servers, what it does when their history changes, and its part in real moments. */
class MysqlServersTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, n bigint); INSERT INTO t VALUES (1, 0)";
    private static final String ALL = "SELECT id, n FROM $.t";

    @Test
    void createSourceNamesAllThatIsMissingWithItsRemedy() {
        try (MysqlServer server = MysqlServer.primary(8);
                Shop shop = new Shop("picky", server)) {
            shop.write(
                    TABLE,
                    "CREATE TABLE child (id int PRIMARY KEY, t int, FOREIGN KEY (t) REFERENCES t (id) ON DELETE CASCADE)",
                    "CREATE TABLE keyless (id int); CREATE TABLE old (id int PRIMARY KEY) ENGINE = MyISAM",
                    "SET GLOBAL binlog_row_image = MINIMAL",
                    "REVOKE ALL, GRANT OPTION FROM freshet");
            assertThatThrownBy(() -> run("CREATE SOURCE picky FROM MYSQL (primary '"
                            + MysqlServer.url(server.port(), "shop") + "')"))
                    .hasMessageContainingAll("08006", "TLS failed", "sslrootcert");
            assertThatThrownBy(() -> run("CREATE SOURCE picky FROM MYSQL (primary '"
                            + server.url("shop").replace("verify-ca", "verify-full") + "')"))
                    .hasMessageContaining("TLS failed");
            String message = assertThatThrownBy(shop::follow)
                    .hasMessageStartingWith("55000")
                    .actual()
                    .getMessage();
            List<String> remedies = Pattern.compile("run (.*?)(\\. 127|$)")
                    .matcher(message)
                    .results()
                    .map(found -> found.group(1))
                    .toList();
            assertThat(remedies).hasSize(3).allSatisfy(shop::write);

            shop.follow().assertSame(ALL);
            assertThat(shop.status("left_out"))
                    .contains("child is left out, because MySQL doesn't log", "keyless is left out", "old is left out");
            shop.write("ALTER TABLE keyless ADD PRIMARY KEY (id); INSERT INTO keyless VALUES (5)");
            shop.assertSame("SELECT id FROM $.keyless");

            shop.write("SET GLOBAL binlog_format = STATEMENT");
            shop.awaitStatus("state || waiting_for", "stoppedthe primary");
            shop.write("SET GLOBAL binlog_format = ROW; UPDATE t SET n = 1");
            shop.assertSame(ALL);
        }
    }

    @Test
    void aPromotionThatLostACommitStopsTheSourceUntilResync() {
        try (MysqlServer first = MysqlServer.primary(9);
                MysqlServer second = new MysqlServer(9);
                Shop shop = new Shop("lossy", first)) {
            shop.write(
                    TABLE,
                    "CREATE TABLE child (id int PRIMARY KEY, t int, FOREIGN KEY (t) REFERENCES t (id) ON DELETE CASCADE)");
            second.follow(first);
            shop.follow(second);
            run("CREATE MATERIALIZED VIEW lossy_v AS SELECT n FROM lossy.t");
            shop.write("INSERT INTO t VALUES (2, 0); INSERT INTO child VALUES (1, 1), (2, 2)");
            shop.assertSame(ALL);
            shop.write("DELETE FROM t WHERE id = 2");
            shop.assertSame("SELECT id FROM $.child");

            second.rows("SET PERSIST_ONLY skip_replica_start = ON");
            second.kill();
            shop.write("UPDATE t SET n = 1");
            assertThat(shop.read("TABLE lossy_v")).containsExactly("1");
            first.kill();
            second.start();
            second.promote();
            shop.primary = second;
            shop.write("UPDATE t SET n = 2");
            shop.awaitStatus("waiting_for", "erased commits");
            assertThat(run("TABLE lossy_v")).containsExactly("1");

            run("ALTER SOURCE lossy RESYNC");
            assertThat(shop.read("TABLE lossy_v")).containsExactly("2");
        }
    }

    @Test
    void aPurgedLogGivesANewCopyAndReusedGtidsStopTheSource() {
        try (MysqlServer server = MysqlServer.primary(9);
                Relay relay = new Relay(server.port());
                Shop shop = new Shop("reused", server)) {
            shop.write(TABLE);
            run("CREATE SOURCE reused FROM MYSQL (primary '" + MysqlServer.url(relay.port(), "shop")
                    + "?sslmode=disable')");
            run("CREATE MATERIALIZED VIEW reused_v AS SELECT n FROM reused.t");
            shop.assertSame(ALL);

            whileAway(shop, relay, () -> {
                shop.write("UPDATE t SET n = 1; FLUSH BINARY LOGS");
                shop.write("PURGE BINARY LOGS TO '"
                        + shop.write("SHOW BINARY LOG STATUS").getFirst().split("\\|", -1)[0] + "'");
            });
            assertThat(shop.read("TABLE reused_v")).containsExactly("1");
            assertThat(Shop.logged(".*source reused .*because the servers have purged.*"))
                    .isNotEmpty();

            String before = server.executed();
            shop.write("UPDATE t SET n = 2");
            shop.assertSame(ALL);
            whileAway(
                    shop,
                    relay,
                    () -> shop.write(
                            "RESET BINARY LOGS AND GTIDS",
                            "SET GLOBAL gtid_purged = '" + before + "'",
                            "UPDATE t SET n = 3",
                            "UPDATE t SET id = 9"));
            shop.awaitStatus("waiting_for", "others have their GTIDs");
            assertThat(run("TABLE reused_v")).containsExactly("2");

            run("ALTER SOURCE reused RESYNC");
            assertThat(shop.read("TABLE reused_v")).containsExactly("3");
            String taken = server.executed();
            whileAway(
                    shop,
                    relay,
                    () -> shop.write(
                            "UPDATE t SET n = 4",
                            "RESET BINARY LOGS AND GTIDS",
                            "SET GLOBAL gtid_purged = '" + taken + "'"));
            TestCluster.await(
                    "a new snapshot, since nothing can be compared",
                    () -> run("TABLE reused_v").equals(List.of("4")));
        }
    }

    /** A writer steps through the sources in turn and never pauses, and MySQL's readings take long enough for many of its commits. */
    @Test
    void oneBusyMysqlNeverStarvesAndTwoSaySo() throws SQLException {
        try (MysqlServer near = MysqlServer.primary(9);
                MysqlServer far = MysqlServer.primary(8);
                Relay toNear = new Relay(near.port());
                Relay toFar = new Relay(far.port());
                Shop a = new Shop("busy_a", near);
                Shop b = new Shop("busy_b", far);
                Connection own = Shop.freshet().connect(1);
                MysqlClient onA = near.connect();
                MysqlClient onB = far.connect()) {
            a.write(TABLE);
            b.write(TABLE);
            run(
                    "CREATE TABLE own.t (id int PRIMARY KEY, n bigint)",
                    "INSERT INTO own.t VALUES (1, 0)",
                    "CREATE SOURCE busy_a FROM MYSQL (primary '" + MysqlServer.url(toNear.port(), "shop")
                            + "?sslmode=disable')",
                    "CREATE SOURCE busy_b FROM MYSQL (primary '" + MysqlServer.url(toFar.port(), "shop")
                            + "?sslmode=disable')",
                    "CREATE MATERIALIZED VIEW with_a AS SELECT x.n AS first, y.n FROM own.t x, busy_a.t y",
                    "CREATE MATERIALIZED VIEW with_b AS SELECT x.n AS first, y.n FROM own.t x, busy_b.t y",
                    "CREATE MATERIALIZED VIEW with_both AS SELECT x.n AS first, y.n FROM busy_a.t x, busy_b.t y",
                    "TABLE with_both");
            toNear.setDelay(Duration.ofMillis(1));
            toFar.setDelay(Duration.ofMillis(10));
            AtomicBoolean ended = new AtomicBoolean();
            List<CompletableFuture<Void>> writers = List.of(
                    repeat(ended, () -> {
                        Shop.rows(own, "UPDATE own.t SET n = n + 1");
                        onA.rows("UPDATE shop.t SET n = n + 1");
                        onB.rows("UPDATE shop.t SET n = n + 1");
                    }),
                    churn(ended, a),
                    churn(ended, b));
            try {
                for (String view : List.of("with_a", "with_b")) {
                    watch(view);
                }
                TestCluster.await(
                        "the view over both says why it stands still",
                        () -> run("SELECT waiting_for FROM freshet.views WHERE name = 'with_both'")
                                .getFirst()
                                .contains("has no hold"));
            } finally {
                ended.set(true);
                writers.forEach(CompletableFuture::join);
            }
        }
    }

    /** Reads until the view has shown many states, in each of which the writer had come round to at most the first of its sources. */
    private static void watch(String view) {
        Set<String> states = new HashSet<>();
        TestCluster.await(view + " advances", () -> {
            String state = run("SELECT first - n, n FROM " + view).getFirst();
            assertThat(state).matches("[01]\\|.*");
            states.add(state);
            return states.size() >= 30;
        });
    }

    private interface Work {
        void run() throws SQLException;
    }

    private static CompletableFuture<Void> churn(AtomicBoolean ended, Shop shop) {
        shop.write("CREATE TABLE churn (id int PRIMARY KEY, n bigint); INSERT INTO churn VALUES (1, 0)");
        return repeat(ended, () -> shop.write("UPDATE churn SET n = n + 1;".repeat(200)));
    }

    private static CompletableFuture<Void> repeat(AtomicBoolean ended, Work work) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        while (!ended.get()) {
                            work.run();
                        }
                    } catch (SQLException e) {
                        throw new IllegalStateException(e);
                    }
                },
                task -> Thread.ofPlatform().start(task));
    }

    private static void whileAway(Shop shop, Relay relay, Runnable work) {
        relay.leadTo(() -> 0);
        shop.primary.kill();
        shop.primary.start();
        work.run();
        relay.leadTo(shop.primary::port);
    }
}
