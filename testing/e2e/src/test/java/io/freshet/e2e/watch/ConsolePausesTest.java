package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import io.freshet.e2e.TestCluster;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What the console says while nodes are paused, and just after. */
class ConsolePausesTest {
    private static TestCluster cluster;
    private static Site site;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(List.of("orders"));
        site = Site.of(cluster.gateway(1));
        cluster.psql(
                        "CREATE TABLE orders.t (id int PRIMARY KEY)",
                        "CREATE MATERIALIZED VIEW v AS TABLE orders.t",
                        "TABLE v")
                .succeeded();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aGatewayThatWasPausedGivesNoSampleFromBefore() throws InterruptedException {
        TestCluster.await("a sample", () -> !site.state().get("history").isEmpty());
        long before = lastSecond(site.state());
        cluster.pause("gateway-1");
        try {
            Thread.sleep(5000);
        } finally {
            cluster.resume("gateway-1");
        }

        JsonNode first = site.state();

        // A sample in which the stores were not heard has no second in the history.
        assertThat(lastSecond(first) - before >= 5000
                        || first.at("/views/0/silent_store").asBoolean())
                .as(first.toString())
                .isTrue();
    }

    @Test
    void pausedStoresAreSaidNotToAnswer() {
        List<String> stores = List.of("store-1-1", "store-1-2", "store-1-3");
        try (Chromium browser = new Chromium();
                Page page = browser.open(site.consoleUrl() + "#view=v")) {
            assertThat(page.locator("#legend")).containsText(Pattern.compile("median \\d"));
            stores.forEach(cluster::pause);
            try {
                assertThat(page.locator("#verdict")).hasText("The stores of 1 view don't answer");
                assertThat(page.locator("#legend")).containsText("median –");
                assertThat(page.locator("#detail-facts"))
                        .containsText(Pattern.compile("doesn't answer.*Frontier\\s*unknown"));
            } finally {
                stores.forEach(cluster::resume);
            }
            assertThat(page.locator("#detail-facts .notice.good")).isVisible();
        }
    }

    private static long lastSecond(JsonNode state) {
        JsonNode history = state.get("history");
        return history.get(history.size() - 1).get("at_ms").asLong();
    }
}
