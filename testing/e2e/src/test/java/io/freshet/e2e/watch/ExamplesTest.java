package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.testkit.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The programs in {@code examples/}, on a cluster whose gateways fail. The second test finds gateway 1 killed. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExamplesTest {
    private static final Path EXAMPLES = Program.ROOT.resolve("examples");

    private static TestCluster cluster;
    private static Chromium browser;

    private final Map<String, Integer> tickets = new TreeMap<>();

    /** The view after each commit, as the examples print it. */
    private final List<String> truth = new ArrayList<>();

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start(List.of("orders"));
        cluster.psql(Files.readString(EXAMPLES.resolve("setup.sql")).split(";\n\n"))
                .succeeded();
        browser = new Chromium();
    }

    @AfterAll
    static void stop() {
        browser.close();
        cluster.close();
    }

    @Test
    @Order(1)
    void subscribersResumeWithNothingLostOrDoubled(@TempDir Path scratch) throws IOException, SQLException {
        try (Background java = new Background(scratch, java("Subscribe.java", jdbcUrl(2), jdbcUrl(1)));
                Background python = new Background(scratch, python("subscribe.py", url(2), url(1)));
                Page page = openPage(2, 1)) {
            page.click("#login button");
            Runnable allAreCurrent = () -> {
                java.awaitOutput(truth.getLast() + "\n");
                python.awaitOutput(truth.getLast() + "\n");
                assertThat(page.locator("#live")).hasText(truth.getLast());
            };
            openTickets(1, () -> {});
            allAreCurrent.run();
            openTickets(1, () -> cluster.pause("gateway-2"));
            allAreCurrent.run();
            cluster.resume("gateway-2");
            openTickets(2, () -> cluster.kill("gateway-1"));
            allAreCurrent.run();

            for (Background subscriber : List.of(java, python)) {
                assertThat(subscriber.output())
                        .contains("Trying the next gateway")
                        .doesNotContain("Starting over");
                assertThat(subscriber.output().lines().filter(line -> line.startsWith("orders:")))
                        .doesNotHaveDuplicates()
                        .isSubsetOf(truth);
            }
            assertThat(browser.complaints).isEmpty();
        }
    }

    /** The replicas are made late, so that a read that didn't wait would miss the write. */
    @Test
    @Order(2)
    void writersReadTheirOwnWrites() throws SQLException {
        cluster.config()
                .replicas("orders")
                .forEach(replica -> cluster.freshet("fault", "lag", replica, 1).succeeded());

        assertThat(Program.run(java("ReadYourWrites.java", jdbcUrl(1, 2), "mine"))
                        .succeeded())
                .matches("orders:\\d+ \\| mine 1");
        assertThat(Program.run(python("read_your_writes.py", url(1, 2), "mine")).succeeded())
                .matches("orders:\\d+ \\| mine 2");
        try (Page page = openPage(1, 2);
                Connection connection = cluster.connect(2)) {
            page.fill("[name=commit]", insert(connection, -1, "mine"));
            page.click("#read button");
            assertThat(page.locator("#answer")).containsText("mine 3");
        }
    }

    /** The fault strikes in the middle of the commits. */
    private void openTickets(int gateway, Runnable fault) throws SQLException {
        try (Connection connection = cluster.connect(gateway)) {
            for (int i = 0; i < 100; i++) {
                if (i == 50) {
                    fault.run();
                }
                // Early queues fall quiet, so a change that was lost or doubled would never be covered up.
                String queue = "q" + (10 + truth.size() / 7);
                StringBuilder line = new StringBuilder(insert(connection, truth.size(), queue));
                tickets.merge(queue, 1, Integer::sum);
                tickets.forEach((name, count) -> line.append(" | " + name + " " + count));
                truth.add(line.toString());
            }
        }
    }

    private static String insert(Connection connection, int id, String queue) throws SQLException {
        try (Statement sql = connection.createStatement()) {
            sql.execute("INSERT INTO orders.tickets VALUES (" + id + ", '" + queue + "')");
        }
        return connection.unwrap(PGConnection.class).getParameterStatus("freshet.last_commit");
    }

    @Test
    @Order(3)
    void theBrowserNeverShowsAPasswordThatCameWithAnAddress() {
        try (Page page = openPage(2, 1)) {
            page.fill("[name=gateways]", Site.of(cluster.gateway(2)).consoleUrl());
            page.click("#login button");
            TestCluster.await(
                    "the page has a status", () -> !page.textContent("#status").isEmpty());
            assertThat(page.textContent("#status"))
                    .isEqualTo("Following " + Site.of(cluster.gateway(2)).origin());
        }
    }

    @Test
    @Order(4)
    void theBrowserSaysWhenItsViewIsStalled() {
        List<String> workers = List.of("worker-1", "worker-2");
        try (Page page = openPage(2, 1)) {
            page.click("#login button");
            assertThat(page.locator("#live")).containsText("orders:");
            workers.forEach(cluster::pause);
            try {
                assertThat(page.locator("#status")).containsText("Behind, waiting for");
            } finally {
                workers.forEach(cluster::resume);
            }
            assertThat(page.locator("#status")).containsText("Following");
        }
    }

    private static Page openPage(int first, int second) {
        Page page = browser.open(EXAMPLES.resolve("browser/index.html").toUri().toString());
        page.fill(
                "[name=gateways]",
                Site.of(cluster.gateway(first)).origin() + " "
                        + Site.of(cluster.gateway(second)).origin());
        page.fill("[name=password]", cluster.gateway(first).password());
        return page;
    }

    private static String url(Integer... gateways) {
        List<String> hosts = Stream.of(gateways)
                .map(number -> cluster.gateway(number).toString())
                .toList();
        return "postgresql://" + String.join(",", hosts) + "/freshet?user=freshet&password="
                + cluster.gateway(1).password();
    }

    private static String jdbcUrl(Integer... gateways) {
        return "jdbc:" + url(gateways);
    }

    private static List<String> java(String program, String first, String second) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String driver = PGConnection.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath();
        return List.of(java, "-cp", driver, EXAMPLES.resolve("java", program).toString(), first, second);
    }

    private static List<String> python(String program, String first, String second) {
        return List.of(Tool.PYTHON.path(), EXAMPLES.resolve("python", program).toString(), first, second);
    }
}
