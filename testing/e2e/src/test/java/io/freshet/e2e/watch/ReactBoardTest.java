package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.e2e.live.TestIssuer;
import io.freshet.testkit.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JavaScript package and its React hook in a real browser, on a page of another site that signs on with tokens. */
class ReactBoardTest {
    private static final Path EXAMPLE = Program.ROOT.resolve("examples/react");
    private static final Path TOOLS = Program.ROOT.resolve("node_modules/.bin");

    private int lastTicket;

    @Test
    void theExampleIsTrueToThePackagesTypes() {
        for (Path project : List.of(Program.ROOT.resolve("serve/js"), EXAMPLE)) {
            Program.run(List.of(Tool.NODE.path(), TOOLS.resolve("tsc").toString(), "-p", project.toString()))
                    .succeeded();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aBoardFollowsItsPagesItsEntitlementItsTokenAndAnyGateway(int gatewaysGiven) throws IOException {
        String script = Program.run(List.of(
                        TOOLS.resolve("esbuild").toString(),
                        "--bundle",
                        "--format=esm",
                        "--minify",
                        EXAMPLE.resolve("board.tsx").toString()))
                .succeeded();
        String html = Files.readString(EXAMPLE.resolve("index.html"));
        AtomicReference<Duration> life = new AtomicReference<>(Duration.ofHours(1));
        AtomicInteger tokens = new AtomicInteger();
        try (TestIssuer issuer = new TestIssuer();
                TestCluster cluster = TestCluster.start(
                        List.of("orders"), issuer.options("agent").toArray(String[]::new));
                Chromium browser = new Chromium()) {
            issuer.serve("/index.html", "text/html", () -> html);
            issuer.serve("/board.js", "text/javascript", () -> script);
            issuer.serve(
                    "/token",
                    "text/plain",
                    () -> issuer.sign(issuer.claims("ana@x", life.get()).jwtID("n" + tokens.incrementAndGet())));
            for (Path setup : List.of(EXAMPLE.resolveSibling("setup.sql"), EXAMPLE.resolve("setup.sql"))) {
                cluster.psql(Files.readString(setup).split(";\n\n")).succeeded();
            }
            cluster.psql(
                            "INSERT INTO orders.agents SELECT 'ana@x', unnest('{a,b,c,d}'::text[])",
                            open("a", 1),
                            open("b", 2),
                            open("c", 3),
                            open("d", 4),
                            open("e", 20))
                    .succeeded();
            List<String> origins = Stream.of(1, 2)
                    .map(gateway -> Site.of(cluster.gateway(gateway)).origin())
                    .toList();
            // With one, it has to learn of the second.
            Page page = browser.open(issuer.url() + "/index.html?gateway="
                    + String.join("&gateway=", origins.subList(0, gatewaysGiven)));
            Locator busiest = page.locator("#busiest li");
            assertThat(busiest).hasText(new String[] {"d 4", "c 3", "b 2"});

            cluster.psql("INSERT INTO orders.agents VALUES ('ana@x', 'e')").succeeded();
            assertThat(busiest).hasText(new String[] {"e 20", "d 4", "c 3"});
            assertThat(page.locator("#full")).hasText("e");

            life.set(Duration.ofSeconds(3));
            page.click("button");
            assertThat(busiest).hasText(new String[] {"b 2", "a 1"});
            int issued = tokens.get();
            page.waitForCondition(() -> tokens.get() > issued);
            life.set(Duration.ofHours(1));

            for (int gateway = 1; gateway <= 2; gateway++) {
                cluster.pause("gateway-" + gateway);
                assertThat(page.locator("#status"))
                        .hasText(Pattern.compile("live at " + origins.get(2 - gateway) + ", \\d+ ms old"));
                cluster.resume("gateway-" + gateway);
                cluster.psql(open("a", 10)).succeeded();
            }
            assertThat(busiest).hasText(new String[] {"c 3", "b 2"});
            assertThat(page.locator("#full")).hasText("a, e");

            cluster.psql("REVOKE SELECT ON my_queues FROM agent").succeeded();
            assertThat(page.locator("#error")).containsText("permission denied");
            assertThat(busiest).hasCount(0);
            assertThat(browser.complaints).isEmpty();
        }
    }

    private String open(String queue, int tickets) {
        lastTicket += tickets;
        return "INSERT INTO orders.tickets SELECT generate_series(%d, %d), '%s'"
                .formatted(lastTicket - tickets + 1, lastTicket, queue);
    }
}
