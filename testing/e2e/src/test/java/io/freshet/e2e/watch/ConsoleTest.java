package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The console in a real browser. */
class ConsoleTest {
    private static final String MARKUP = "<img src=//x onerror=alert(1)>";
    private static final String ODD_NAME = "con " + MARKUP + " /?#&%+\\'\"";

    private static TestCluster cluster;
    private static Site site;
    private static Chromium browser;

    @BeforeAll
    static void start() {
        cluster = TestCluster.shared();
        site = Site.of(cluster.gateway(1));
        browser = new Chromium();
        run(
                "CREATE TABLE orders.con_lines (id bigint PRIMARY KEY, note text, cost numeric(8, 2))",
                "CREATE TABLE shipments.con_many (id bigint PRIMARY KEY, note text)",
                "INSERT INTO orders.con_lines VALUES (1, 'first', 1.50), (9007199254740993, '" + MARKUP + "', NULL)",
                "CREATE MATERIALIZED VIEW con_all AS SELECT id, note, cost FROM orders.con_lines",
                "CREATE MATERIALIZED VIEW con_total AS SELECT count(*) AS lines FROM con_all",
                "CREATE MATERIALIZED VIEW con_big AS SELECT * FROM shipments.con_many",
                "CREATE MATERIALIZED VIEW \"" + ODD_NAME.replace("\"", "\"\"") + "\" AS SELECT note AS \"" + MARKUP
                        + "\" FROM con_all WHERE id > 1 AND note LIKE '<img%'");
    }

    @AfterAll
    static void stop() {
        browser.close();
    }

    @AfterEach
    void thePageHadNoErrorAndAskedOnlyItsGateway() {
        assertThat(browser.complaints).isEmpty();
        assertThat(browser.requests).allMatch(url -> url.matches("http://([^/]*@)?127.0.0.1:" + site.port() + "/.*"));
    }

    @Test
    void showsTheCluster() {
        try (Page page = browser.open(site.consoleUrl())) {
            assertThat(page.locator("#node-map .cell.good"))
                    .hasCount(cluster.config().nodes().size());
            assertThat(page.locator("#sources")).containsText(Pattern.compile("orders-r1[\\d,]+\\d+ ms"));
            assertThat(page.locator("#leases")).containsText("worker-");
            assertThat(page.locator("#chart .curve").first()).hasAttribute("d", Pattern.compile("^M.*L"));
            assertThat(page.locator("#exhibit")).isHidden();
        }
    }

    @Test
    void searchesAndSortsTheViews() {
        try (Page page = browser.open(site.consoleUrl())) {
            Locator names = page.locator("#views a");
            page.fill("#view-search", "CON_ orders");
            assertThat(names).hasText(new String[] {"con_all", "con_total"});
            page.click("#views th:has-text('Name') button");
            assertThat(names).hasText(new String[] {"con_total", "con_all"});
            page.click("#views th:has-text('Lag') button");
            assertThat(page.locator("#views th[aria-sort=descending]")).hasText("Lag");
        }
    }

    @Test
    void showsAViewAndItsRowsAsTheyChange() {
        try (Page page = browser.open(site.consoleUrl() + "#view=con_total")) {
            assertThat(page.locator("#detail .graph text"))
                    .hasText(new String[] {"orders", "con_lines", "con_all", "con_total"});
            assertThat(page.locator("#detail pre")).hasText("SELECT count(*) AS lines FROM con_all");
            assertThat(page.locator("#detail dd").first()).hasText(Pattern.compile("^orders:\\d+$"));

            page.click("#detail .graph a:has-text('con_all')");
            Locator cells = page.locator("#rows .line td");
            assertThat(cells).hasText(new String[] {"1", "first", "1.50", "9007199254740993", MARKUP, "null"});
            run("UPDATE orders.con_lines SET note = 'second' WHERE id = 1");
            assertThat(cells).hasText(new String[] {"1", "second", "1.50", "9007199254740993", MARKUP, "null"});
        }
    }

    @Test
    void namesAndValuesStayText() {
        try (Page page = browser.open(site.consoleUrl())) {
            page.fill("#view-search", "onerror");
            page.click("#views a");
            assertThat(page.locator("#detail h2")).hasText(ODD_NAME);
            assertThat(page.locator("#rows th")).hasText(MARKUP);
            assertThat(page.locator("#rows .line td")).hasText(MARKUP);
            assertThat(page.locator("main img")).hasCount(0);
        }
        assertThat(site.get("/metrics")).contains(ODD_NAME.replace("\\", "\\\\").replace("\"", "\\\""));
        assertThat(site.send("GET", "/").headers().firstValue("Content-Security-Policy"))
                .hasValueSatisfying(policy -> assertThat(policy)
                        .contains("default-src 'none'", "trusted-types 'none'")
                        .doesNotContain("unsafe"));
    }

    @Test
    void showsASinkAndWhatItWaitsFor() {
        try (Page page = browser.open(site.consoleUrl());
                PostgresServer server = PostgresServer.start()) {
            run("CREATE SINK con_sink FROM con_all INTO POSTGRES (url '" + server.url("postgres")
                    + "', table '<img>', key (id))");
            Locator sink = page.locator("#sinks .line:has-text('con_sink')");
            assertThat(sink).containsText(Pattern.compile("con_all.*\\d.*gateway-\\d.*<img>"));
            assertThat(sink).isVisible();
            server.stop("immediate");
            assertThat(sink.locator(".toned.bad")).containsText("its target");
        } finally {
            run("DROP SINK IF EXISTS con_sink");
        }
    }

    @Test
    void aFailingViewIsNotGreen() {
        run(
                "CREATE TABLE orders.con_zero (n integer PRIMARY KEY)",
                "INSERT INTO orders.con_zero VALUES (0)",
                "CREATE MATERIALIZED VIEW con_failing AS SELECT 1 / n AS share FROM orders.con_zero");
        try (Page page = browser.open(site.consoleUrl() + "#view=con_failing")) {
            assertThat(page.locator("#detail header .pill.bad")).hasText("fails");
            assertThat(page.locator("#verdict")).not().containsText("fresh");
            run("DELETE FROM orders.con_zero");
            assertThat(page.locator("#detail-facts .notice.good")).isVisible();
        } finally {
            run("DROP MATERIALIZED VIEW con_failing");
        }
        // The read of its rows was answered with the view's error.
        browser.complaints.removeIf(complaint -> complaint.contains("Failed to load resource"));
    }

    @Test
    void aBigViewIsSampledUntilItIsFiltered() {
        run("INSERT INTO shipments.con_many SELECT n, repeat('x', 500) FROM generate_series(1, 10000) n");
        TestCluster.await(
                "the view has the rows", () -> site.get("/views/con_big?id=77").contains("xxx"));
        try (Page page = browser.open(site.consoleUrl() + "#view=con_big")) {
            assertThat(page.locator("#row-notice")).containsText("too big");
            assertThat(page.locator("#rows .line").first()).containsText("xxx");
            page.fill("#row-filter input", "77");
            page.click("#row-filter button");
            assertThat(page.locator("#row-count")).hasText("1 row");
            assertThat(page.locator("#row-notice")).isHidden();
        }
    }

    @Test
    void aRoleSeesOnlyWhatItWasGranted() {
        run("CREATE USER con_ana PASSWORD 'secret'", "GRANT SELECT ON con_total TO con_ana");
        Site ana = site.as("con_ana", "secret");
        try (Page page = browser.open(ana.consoleUrl() + "#view=con_total")) {
            assertThat(page.locator("#views a")).hasText(new String[] {"con_total"});
            assertThat(page.locator("#detail .graph text")).hasText(new String[] {"orders", "con_total"});
            assertThat(page.locator("#rows .line")).hasText("2");
            assertThat(page.locator("#machinery")).isHidden();
            for (String path : List.of("/console/state", "/metrics")) {
                assertThat(ana.get(path))
                        .contains("con_total")
                        .doesNotContain("con_all", "shipments", "worker-", "store-", "127.0.0.1");
            }
            assertThat(ana.send("GET", "/console/view?name=con_all").statusCode())
                    .isEqualTo(404);

            run("REVOKE SELECT ON con_total FROM con_ana");
            assertThat(page.locator("#views a")).hasCount(0);
            assertThat(page.locator("#live")).isHidden();
            assertThat(ana.state().get("history")).isEmpty();
        }
    }

    @Test
    void withoutADemoThereAreNoDrills() {
        assertThat(site.send("POST", "/console/drills/partition", "X-Freshet-Console", "1")
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void onlyTheConsolesOwnFilesAreServed() {
        for (String name : List.of("Exhibit.class", "..%2Fconsole%2Fmain.js", "missing.js")) {
            assertThat(site.send("GET", "/console/" + name).statusCode()).isEqualTo(404);
        }
    }

    private static void run(String... commands) {
        cluster.psql(commands).succeeded();
    }
}
