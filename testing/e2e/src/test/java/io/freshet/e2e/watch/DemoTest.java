package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import io.freshet.bench.Demo;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Machine;
import io.freshet.cli.cluster.Poll;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import io.freshet.servers.MysqlServer;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresPrograms;
import io.freshet.servers.PostgresServer;
import io.freshet.testkit.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code freshet demo} as a newcomer meets it. Its load also gives every metric a value. */
class DemoTest {
    private static final String PASSWORD = "the-demos-password";
    private static final String OWN_PAGE = "X-Freshet-Console";

    @TempDir
    static Path scratch;

    private static Background demo;
    private static Site site;
    private static PostgresCluster postgres;

    @BeforeAll
    static void start() throws IOException {
        Layout layout = Layout.suiting(Machine.current(), null, 2, null).withGateways(Demo.WIDEST.gatewayCount());
        int port = TestCluster.onFreePorts(layout).port();
        site = new Site(port + 1, "freshet", PASSWORD);
        demo = new Background(
                scratch,
                List.of(
                        Program.FRESHET,
                        "demo",
                        "--scale=0.005",
                        "--rate=400",
                        "--workers=2",
                        "--port=" + port,
                        "--set=password=" + PASSWORD,
                        "--dir=" + scratch.resolve("cluster")));
        postgres = new PostgresCluster();
        postgres.createDatabase("billing");
        demo.awaitOutput(site.consoleUrl());
        psql(postgres.createSource("billing"));
    }

    @AfterAll
    static void stop() {
        demo.close();
        postgres.close();
    }

    @Test
    void aPartitionStallsSomeViewsWhichSayWhyAndStayRight() throws IOException {
        try (Chromium browser = new Chromium()) {
            Page page = browser.open(site.consoleUrl() + "#view=late_by_carrier_r01");
            Locator waiting = page.locator(".panel.bad h3");
            assertThat(page.locator(".panel:has-text('Orders') .bar")).hasCount(4);
            assertThat(page.locator("#hot-keys")).containsText("carrier_id");
            assertThat(page.locator(".source:has-text('billing')")).containsText("streaming");
            page.click("#views th:has-text('Size') button");
            assertThat(page.locator("#views .line").first()).containsText(Pattern.compile("%[\\d,.]+ [kM]B"));

            page.click("button:has-text('Cut off carriers')");
            assertThat(page.locator("#detail-facts .notice")).containsText("It waits for source carriers");
            assertThat(waiting).hasText(new String[] {"Late shipments, by carrier", "Idle trucks, by depot"});
            assertThat(page.locator("#sources strong.bad")).hasText("carriers");
            assertThat(page.locator("#nodes .line").first()).containsText("silent");
            page.click("#views th:has-text('Lag') button");
            assertThat(page.locator("#views .line").first()).containsText("source carriers");

            assertThat(page.locator("#drills")).containsText("the partition heals");
            assertThat(page.locator("#verdict")).hasText("All views are fresh");
            assertThat(page.locator("#figures")).containsText("0 phantom rows");
            assertThat(demo.output()).doesNotContain("wrong answer");
            assertThat(browser.complaints).isEmpty();
        }
        assertThat(logs())
                .contains("Views over 2 s behind", "No word from carriers-", "All views are fresh again")
                .doesNotContain(PASSWORD, PostgresCluster.PASSWORD, "Carrier 1");
    }

    @Test
    void aDrillThatFailsSaysSoAndUndoesItsFault() throws IOException {
        LocalCluster cluster = LocalCluster.open(scratch.resolve("cluster"));
        cluster.processes().kill(List.of("shipments-r2"));
        try (Chromium browser = new Chromium()) {
            Page page = browser.open(site.consoleUrl());

            page.click("button:has-text('Bulk-load shipments')");

            assertThat(page.locator("#drills .bad")).containsText("stopped early: shipments-r2");
            assertThat(page.locator("#verdict")).hasText("All views are fresh, with 1 node silent");
            assertThat(demo.output()).doesNotContain("every replica of shipments lags");
        } finally {
            Program.freshet("start", "shipments-r2", "--dir", cluster.folder().root())
                    .succeeded();
            cluster.awaitServing();
        }
    }

    @Test
    void itGoesOnWhenOneOfItsViewsIsDropped() {
        try (Chromium browser = new Chromium()) {
            Page page = browser.open(site.consoleUrl());
            page.selectOption("#board", "Region r02");
            Locator panel = page.locator(".panel:has-text('Orders')");
            assertThat(panel.locator(".bar").first()).isVisible();

            psql("DROP MATERIALIZED VIEW order_funnel_r02 CASCADE");

            assertThat(panel).containsText("does not exist");
            assertThat(panel.locator(".bar")).hasCount(0);
        }
        long seconds = secondsShown();

        TestCluster.await("the demo shows five more seconds", () -> secondsShown() >= seconds + 5);
    }

    private static long secondsShown() {
        return demo.output().lines().filter(line -> line.contains("commits/s")).count();
    }

    @Test
    void onlyAnAdministratorOnTheConsolesOwnPageSetsOffAFault() {
        psql("CREATE USER ana PASSWORD 'secret'");
        Site ana = site.as("ana", "secret");
        TestCluster.await("the demo offers its drills", () -> site.state().has("exhibit"));
        String drill = "/console/drills/zombie";

        assertThat(ana.state().has("exhibit")).isFalse();
        assertThat(ana.send("POST", drill, OWN_PAGE, "1").statusCode()).isEqualTo(403);
        assertThat(site.send("POST", drill).statusCode()).isEqualTo(403);
        assertThat(site.send("POST", drill, OWN_PAGE, "1", "Sec-Fetch-Site", "same-site")
                        .statusCode())
                .isEqualTo(403);
        assertThat(site.send("GET", drill, OWN_PAGE, "1").statusCode()).isEqualTo(405);
        assertThat(site.send("OPTIONS", drill).headers().firstValue("Access-Control-Allow-Origin"))
                .isEmpty();
        assertThat(demo.output()).doesNotContain("zombie");
    }

    @Test
    void everyMetricThatIsNamedAnywhereIsServed() throws Exception {
        try (PostgresServer target = PostgresServer.start();
                MysqlServer mysql = MysqlServer.primary(9);
                KafkaBroker broker = KafkaBroker.start()) {
            psql("CREATE SOURCE shop FROM MYSQL (primary '%s')".formatted(mysql.url("shop")));
            psql(
                    "CREATE TABLE shipments.brief (at timestamptz PRIMARY KEY) WITH (expire_by = at, expire_after = '1 s')");
            psql("CREATE SOURCE topics FROM KAFKA (brokers '%s')".formatted(broker.address()));
            psql("CREATE MATERIALIZED VIEW sunk AS SELECT count(*) AS n FROM shipments.depots");
            psql("CREATE SINK measured FROM sunk INTO POSTGRES (url '%s', table 'sunk', key (n))"
                    .formatted(target.url("postgres")));
            assertMetricsAreServed();
        } finally {
            psql("DROP MATERIALIZED VIEW IF EXISTS sunk CASCADE");
            psql("DROP SOURCE IF EXISTS topics");
            psql("DROP SOURCE IF EXISTS shop");
            psql("DROP TABLE IF EXISTS shipments.brief");
        }
    }

    private void assertMetricsAreServed() throws IOException {
        Set<String> missing = Metrics.named();
        // Some come only after a while, such as a hot key.
        Poll.until(
                () -> {
                    missing.removeAll(Metrics.in(site.get("/metrics")));
                    return missing.isEmpty();
                },
                Duration.ofMinutes(1));
        assertThat(missing).isEmpty();

        Path scrape = Files.writeString(scratch.resolve("scrape"), site.get("/metrics"));
        Program.run(List.of("sh", "-c", "\"$0\" check metrics <\"$1\"", Tool.PROMTOOL.path(), scrape.toString()))
                .succeeded();
    }

    private static void psql(String command) {
        String url = "postgresql://freshet:" + PASSWORD + "@127.0.0.1:" + (site.port() - 1) + "/freshet";
        Program.run(List.of(PostgresPrograms.find("psql").toString(), url, "-Xc", command))
                .succeeded();
    }

    private static String logs() throws IOException {
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.find(
                scratch.resolve("cluster"), 2, (file, _) -> file.toString().endsWith(".log"))) {
            for (Path file : files.toList()) {
                all.append(Files.readString(file));
            }
        }
        return all.toString();
    }
}
