package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import io.freshet.e2e.TestCluster;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console in a real browser, where it would be easy to show what isn't so. */
class ConsoleTruthTest {
    private static Site site;
    private static Chromium browser;

    @BeforeAll
    static void start() {
        site = Site.of(TestCluster.shared().gateway(1));
        browser = new Chromium();
        run(
                "CREATE TABLE shipments.truth (id bigint PRIMARY KEY)",
                "INSERT INTO shipments.truth SELECT generate_series(0, 59999)",
                "CREATE MATERIALIZED VIEW truth_many AS TABLE shipments.truth",
                "CREATE MATERIALIZED VIEW truth_huge AS SELECT 9223372036854775807 - id AS n FROM shipments.truth WHERE id < 4",
                "SELECT count(*) FROM truth_many, truth_huge");
    }

    @AfterAll
    static void stop() {
        assertThat(browser.complaints).isEmpty();
        browser.close();
        run("DROP TABLE shipments.truth CASCADE");
    }

    @Test
    void aViewOfManySmallRowsShowsSome() {
        try (Page page = browser.open(site.consoleUrl() + "#view=truth_many")) {
            assertThat(page.locator("#row-count")).hasText("a sample");
            assertThat(page.locator("#rows .line").first()).isVisible();
        }
    }

    @Test
    void bigNumbersAreShownWholeAndInOrderAndEscapeEndsAFilter() {
        String[] ascending = {"9223372036854775804", "9223372036854775805", "9223372036854775806", "9223372036854775807"
        };
        try (Page page = browser.open(site.consoleUrl() + "#view=truth_huge")) {
            Locator cells = page.locator("#rows .line td");
            assertThat(cells).hasText(ascending);
            assertThat(cells.first().evaluate("cell => cell.scrollWidth <= cell.clientWidth"))
                    .isEqualTo(true);
            page.click("#rows th button");
            assertThat(cells).hasText(List.of(ascending).reversed().toArray(String[]::new));

            page.fill("#row-filter input", ascending[0]);
            page.press("#row-filter input", "Enter");
            assertThat(cells).hasCount(1);
            page.press("#row-filter input", "Escape");
            assertThat(cells).hasCount(ascending.length);
        }
    }

    @Test
    void aFailingViewNamesItsRowAndGivesNoCount() {
        run("CREATE MATERIALIZED VIEW truth_failing AS SELECT 1 / (id - 3) AS share FROM shipments.truth WHERE id < 9");
        try (Page page = browser.open(site.consoleUrl() + "#view=truth_failing")) {
            assertThat(page.locator("#row-notice")).containsText(Pattern.compile("division by zero.*truth.*3"));
            assertThat(page.locator("#live")).not().containsText(Pattern.compile("0 rows|No rows"));
        } finally {
            run("DROP MATERIALIZED VIEW truth_failing");
        }
    }

    @Test
    void aSilentGatewaysFiguresAreSaidToBeOld() {
        try (Page page = browser.open(site.consoleUrl() + "#view=truth_huge")) {
            assertThat(page.locator("#detail-facts .notice.good")).isVisible();
            page.route(Pattern.compile("/console/(state|view)"), _ -> {});
            assertThat(page.locator("#verdict")).containsText(Pattern.compile("These figures are \\d+ s old"));
            assertThat(page.locator("main").innerText()).doesNotContain("now", ", live", "keeping up");
        }
    }

    @Test
    void theViewWithTheMostRowsInItsStoreIsTheBiggest() {
        try (Page page = browser.open(site.consoleUrl())) {
            page.fill("#view-search", "truth_");
            page.click("#views th:has-text('Size') button");
            assertThat(page.locator("#views .line").first()).containsText(Pattern.compile("truth_many.*60,000"));
        }
        assertThat(TestCluster.shared()
                        .psql(
                                "SELECT stored_rows, stored_bytes > 2 * stored_rows, disk_bytes FROM freshet.views WHERE name = 'truth_many'")
                        .succeeded())
                .contains("60000|t|0");
    }

    @Test
    void aLinkedViewIsBroughtIntoSight() {
        try (Page page = browser.open(site.consoleUrl())) {
            page.setViewportSize(800, 400);
            page.navigate(site.consoleUrl() + "#view=truth_huge");
            page.evaluate("() => { history.scrollRestoration = 'manual'; }");
            page.reload();
            assertThat(page.locator("#detail-facts h2")).isInViewport();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void viewsKeepTheirPlacesUnderThePointerOrTheFocus(boolean pointer) {
        try (Page page = browser.open(site.consoleUrl())) {
            // Each answer has the views' lags in the opposite order to the last.
            int[] answers = {0};
            alter(page, state -> {
                int sign = ++answers[0] % 2 == 0 ? 1 : -1;
                state.get("views")
                        .forEach(view -> ((ObjectNode) view)
                                .put("lag_ms", 500 + (view.get("name").asText().equals("truth_many") ? sign : 0)));
            });
            page.fill("#view-search", "truth_");
            assertThat(page.locator("#views a")).hasCount(2);
            page.click("#views th:has-text('Lag') button");
            if (pointer) {
                page.hover("#views .line");
            } else {
                page.mouse().move(0, 0);
                page.focus("#views a");
            }
            List<String> order = page.locator("#views a").allTextContents();
            for (int until = answers[0] + 3; answers[0] < until; page.waitForTimeout(200)) {
                assertThat(page.locator("#views a").allTextContents()).isEqualTo(order);
            }
            assertThat(page.locator("#views th[aria-sort]")).hasCount(0);
        }
    }

    @Test
    void aListStaysInOrderWhileThePointerRestsOnItsHeading() {
        try (Page page = browser.open(site.consoleUrl())) {
            String[] furthestBehind = {"truth_many"};
            alter(
                    page,
                    state -> state.get("views")
                            .forEach(view -> ((ObjectNode) view)
                                    .put("lag_ms", view.get("name").asText().equals(furthestBehind[0]) ? 900 : 1)));
            page.click("#views th:has-text('Lag') button");
            assertThat(page.locator("#views a").first()).hasText("truth_many");
            furthestBehind[0] = "truth_huge";
            assertThat(page.locator("#views a").first()).hasText("truth_huge");
        }
    }

    @Test
    void aSinkThatFailsIsInTheVerdictAndNoNameOrReasonIsCutOff() {
        String name = "late_shipments_by_carrier_and_region_today";
        String reason =
                "a replica of shipments to replay position 123456: shipments-r1 is at 1, shipments-r2 does not answer. "
                        .repeat(3)
                        .strip();
        try (Page page = browser.open(site.consoleUrl())) {
            page.setViewportSize(1280, 800);
            alter(
                    page,
                    state -> state.withArray("sinks")
                            .addObject()
                            .put("name", name)
                            .put("view", name)
                            .put("waiting_for", reason));
            assertThat(page.locator("#verdict.bad")).hasText("1 sink waiting");

            alter(
                    page,
                    state -> state.get("views")
                            .forEach(view ->
                                    ((ObjectNode) view).put("name", name).put("waiting_for", reason)));
            assertThat(page.locator("#views .line").first()).containsText(reason);
            assertThat(
                            page.locator("#views")
                                    .evaluate(
                                            "list => [list, ...list.querySelectorAll('td')].every(part => part.scrollWidth <= part.clientWidth && (part === list || part.scrollHeight <= part.clientHeight + 1))"))
                    .isEqualTo(true);
        }
    }

    @Test
    void theChartEndsWhereItsLagsDo() {
        try (Page page = browser.open(site.consoleUrl())) {
            assertThat(page.locator("#chart .curve.accent")).hasAttribute("d", Pattern.compile("L"));
            alter(
                    page,
                    state -> state.put("at_ms", state.get("at_ms").asLong() + 30_000)
                            .putArray("history"));
            page.waitForFunction("""
                    () => {
                      const curve = document.querySelector('#chart .curve.accent').getBBox();
                      return curve.x + curve.width < 0.8 * document.querySelector('#chart').clientWidth;
                    }""");
        }
    }

    @Test
    void aViewThatGetsNoRowsTakesNoCpu() {
        String cpu = "SELECT cpu_cores FROM freshet.views WHERE name = 'truth_huge'";
        TestCluster.await(
                "its fill is past",
                () -> TestCluster.shared().psql(cpu).succeeded().equals("0"));
    }

    /** From now on the page gets the gateway's state with these changes. */
    private static void alter(Page page, Consumer<ObjectNode> change) {
        page.route(Pattern.compile("/console/state"), route -> {
            ObjectNode state = (ObjectNode) site.state();
            change.accept(state);
            route.fulfill(new Route.FulfillOptions()
                    .setContentType("application/json")
                    .setBody(state.toString()));
        });
    }

    private static void run(String... commands) {
        TestCluster.shared().psql(commands).succeeded();
    }
}
