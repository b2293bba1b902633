package io.freshet.e2e.watch;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.google.gson.JsonElement;
import com.microsoft.playwright.CDPSession;
import com.microsoft.playwright.Page;
import io.freshet.bench.data.Workload;
import io.freshet.cli.status.Admin;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.Stage;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the console and the metrics with 6,000 views and 1,000 nodes. It runs only when it is named. The views are
 * Lumen's, ten times over, on empty tables. The added nodes share this JVM: they report as workers do, over real links,
 * and compute nothing.
 */
class ConsoleBenchmark {
    private static final int COPIES = 10;
    private static final int NODES = 1000;
    private static final int ROUNDS = 20;

    @Test
    void measure(@TempDir Path scratch) throws IOException, SQLException {
        List<NodeProcess> added = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start(Workload.LUMEN.sourceNames());
                Chromium browser = new Chromium()) {
            createViews(cluster);
            addNodes(cluster, scratch, added);
            Site site = Site.of(cluster.gateway(1));
            TestCluster.await(
                    "every node is heard",
                    () -> site.state().get("nodes").findValues("usage").size() == NODES);
            timeRequests(site);
            timePage(browser, site);
        } finally {
            for (NodeProcess node : added) {
                node.close();
            }
        }
    }

    private static void createViews(TestCluster cluster) throws IOException, SQLException {
        cluster.psql("\\i " + Program.ROOT.resolve("bench/lumen/schema.sql")).succeeded();
        try (Connection connection = cluster.connect(1);
                Statement sql = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (int copy = 0; copy < COPIES; copy++) {
                for (Workload.View view : Workload.LUMEN.views()) {
                    sql.execute(new Workload.View(view.name() + (copy == 0 ? "" : "_" + copy), view.query())
                            .createStatement());
                }
                connection.commit();
            }
        }
        Site site = Site.of(cluster.gateway(1));
        TestCluster.await(
                "every view is filled",
                () -> site.state().findValues("waiting_for").isEmpty());
    }

    private static void addNodes(TestCluster cluster, Path scratch, List<NodeProcess> added) throws IOException {
        ClusterConfig config = cluster.config();
        int port = cluster.gateway(1).port();
        List<NodeSpec> workers = IntStream.range(config.nodes().size(), NODES)
                .mapToObj(i -> NodeSpec.worker(i, "127.1." + i / 250 + "." + (1 + i % 250), port))
                .toList();
        try (Admin admin = new Admin(config)) {
            config = config.with(admin.controller()
                    .changeMembership(Membership.Change.joining(workers))
                    .join());
        }
        for (NodeSpec worker : workers) {
            added.add(NodeProcess.start(config, worker.name(), scratch.resolve(worker.name()), env -> {
                Stream.of(Stage.GATE, Stage.COMPUTE, Stage.EXCHANGE, Stage.APPLY)
                        .forEach(stage -> stage.recorder(env).accept(1));
                return () -> new NodeStatus(true, false, 0, "0 key ranges");
            }));
        }
    }

    private static void timeRequests(Site site) {
        long now = site.state().get("history").findValues("at_ms").getLast().asLong();
        for (String path :
                List.of("/console/state", "/console/state?after=" + now, "/console/view?name=alerts_r01", "/metrics")) {
            report(path, () -> millis(() -> site.send("GET", path, "Accept-Encoding", "gzip")));
            System.out.printf(
                    "    %,d bytes, or %s compressed%n",
                    site.get(path).length(),
                    site.send("GET", path, "Accept-Encoding", "gzip")
                            .headers()
                            .firstValue("Content-Length")
                            .orElseThrow());
        }
    }

    private static void timePage(Chromium browser, Site site) {
        Page page = browser.open(site.consoleUrl() + "#view=alerts_r01");
        report(
                "load, until every part is drawn",
                () -> millis(() -> {
                    page.reload();
                    page.locator("#views a").first().waitFor();
                    inPage(page, "");
                }));
        assertThat(page.locator("#view-count")).hasText("6,000");
        String search = "document.getElementById('view-search')";
        report(
                "search",
                () -> inPage(
                        page,
                        "const box = " + search
                                + "; box.value = box.value ? '' : 'late r0'; box.dispatchEvent(new Event('input'))"));
        report("sort by lag", () -> inPage(page, "document.querySelector('#views [data-column=\"1\"]').click()"));
        report("scroll", () -> inPage(page, "document.getElementById('views').scrollTop += 5000"));

        CDPSession devTools = page.context().newCDPSession(page);
        devTools.send("Performance.enable");
        report("the page's work in a second", () -> {
            double before = busySeconds(devTools);
            page.waitForTimeout(1000);
            return 1000 * (busySeconds(devTools) - before);
        });
        page.screenshot(new Page.ScreenshotOptions().setFullPage(true).setPath(Path.of("target/console.png")));
    }

    private static double busySeconds(CDPSession devTools) {
        return devTools.send("Performance.getMetrics").getAsJsonArray("metrics").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .filter(metric -> metric.get("name").getAsString().equals("TaskDuration"))
                .findFirst()
                .orElseThrow()
                .get("value")
                .getAsDouble();
    }

    /** Runs an action in the page, and gives the milliseconds until the frame after it has been drawn. */
    private static double inPage(Page page, String action) {
        return ((Number) page.evaluate("""
                async () => {
                  const start = performance.now();
                  %s;
                  await new Promise((drawn) => requestAnimationFrame(() => setTimeout(drawn)));
                  return performance.now() - start;
                }""".formatted(action))).doubleValue();
    }

    private static double millis(Runnable action) {
        long start = System.nanoTime();
        action.run();
        return (System.nanoTime() - start) / 1e6;
    }

    private static void report(String what, Supplier<Double> round) {
        List<Double> millis = Stream.generate(round).limit(ROUNDS).sorted().toList();
        System.out.printf("%-45s median %6.1f ms, worst %6.1f ms%n", what, millis.get(ROUNDS / 2), millis.getLast());
    }
}
