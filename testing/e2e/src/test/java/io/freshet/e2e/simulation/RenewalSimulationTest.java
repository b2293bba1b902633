package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.expr.Exprs;
import io.freshet.gateway.cluster.ViewRenewal;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an upgrade, every view is replaced. */
class RenewalSimulationTest {
    private static final int VIEWS = 300;

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final AtomicLong ids = new AtomicLong(1_000_000);

    @Test
    void manyViewsTakeFewChangesOfTheCatalogAndEachSwitchesByItself() {
        scenario.loaded = false;
        ControllerClient controller = scenario.clients().controller();
        Catalog before = scenario.await(controller.changeCatalog(IntStream.range(0, VIEWS)
                .mapToObj(_ -> outdated(scenario.createView(ViewKind.COPY), ViewDef::sql))
                .toList()));

        startRenewal();
        sim.runUntil(() -> !controller.catalog().replacements().drafts().isEmpty());
        assertThat(controller.catalog().replacements().switches()).allMatch(drafts -> drafts.size() == 1);
        sim.runUntil(
                () -> controller.catalog().views().stream().allMatch(ViewDef::isOfThisDialect), Duration.ofSeconds(30));

        assertThat(controller.catalog().version() - before.version()).isLessThan(VIEWS / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDependentThatIsStoppedOrStalledDoesNotHoldBackItsInput(boolean isStopped) {
        scenario.loaded = false;
        SqlClient client = SqlClient.patient(sim, gateways, "gateway-1");
        client.run("CREATE TABLE a.ids (id int PRIMARY KEY)");
        client.run("INSERT INTO a.ids SELECT generate_series(1, 1500)");
        createOutdated("base", "SELECT id FROM a.ids");
        createOutdated(
                "dependent",
                "SELECT 1 AS one FROM base t1, "
                        + (isStopped ? "base t2, base t3, base t4, base t5, base t6" : "b.ledger"));
        if (!isStopped) {
            sim.config().sourceVoters("b").forEach(voter -> sim.node(voter).kill());
            sim.runFor(Duration.ofSeconds(6));
        }
        startRenewal();

        String count = "SET statement_timeout = '20s'; SELECT count(*) FROM ";
        assertThat(client.run(count + "base").value()).isEqualTo("1500");
        if (isStopped) {
            assertThat(client.run(count + "dependent").state()).isEqualTo("54000");
            client.run("DELETE FROM a.ids WHERE id > 1");
            sim.runFor(Duration.ofSeconds(65));
        } else {
            sim.config().sourceVoters("b").forEach(voter -> sim.node(voter).restart());
        }
        assertThat(client.run(count + "dependent").value()).isEqualTo(isStopped ? "1" : "1500");
    }

    @Test
    void aViewThatWasGivenTheWrongSourcesHarmsNoWorkerAndIsMended() {
        fillOutdated("SELECT id FROM a.ids");
        run("CREATE TABLE b.others (id int PRIMARY KEY)");
        run("INSERT INTO b.others VALUES (7)");
        ViewDef view = viewOf(define("misled", "SELECT id FROM b.others"));
        scenario.await(
                scenario.clients().controller().changeCatalog(List.of(outdated(view, view.sql(), List.of("a")))));
        sim.runFor(Duration.ofSeconds(3));
        startRenewal();

        assertThat(run("SET statement_timeout = '20s'; SELECT count(*) FROM ids"))
                .isEqualTo("2");
        assertThat(run("SET statement_timeout = '20s'; TABLE misled")).isEqualTo("7");
    }

    @Test
    void aSubscriberResumesFromTheLastFrontierIfTheRowsAreTheSame() {
        Frontier last = fillOutdated("SELECT id FROM a.ids");
        renew();
        sim.runFor(Duration.ofSeconds(35));
        run("INSERT INTO a.ids VALUES (3)");
        assertThat(changesAfter(last)).isEqualTo(Map.of(List.of(3L), 1L));
    }

    @Test
    void theLastFrontierIsRefusedIfTheRowsDiffer() {
        Frontier last = fillOutdated("SELECT id FROM a.ids WHERE id > 1");
        renew();
        assertThatThrownBy(() -> changesAfter(last)).hasMessageContaining("published under two definitions");
    }

    @Test
    void anEarlierFrontierGetsTheCorrection() {
        Frontier last = fillOutdated("SELECT id FROM a.ids WHERE id > 1");
        run("INSERT INTO a.ids VALUES (3)");
        renew();
        assertThat(changesAfter(last)).isEqualTo(Map.of(List.of(1L), 1L, List.of(3L), 1L));
    }

    @Test
    void aFrontierWhoseRowsTheStoresHaveLostIsRefused() {
        Frontier last = fillOutdated("SELECT id FROM a.ids");
        List<SimNode> stores =
                sim.config().names(Role.STORE).stream().map(sim::node).toList();
        stores.forEach(SimNode::kill);
        stores.forEach(store -> store.disk().wipe());
        stores.forEach(SimNode::restart);
        sim.runFor(Duration.ofSeconds(10));
        run("INSERT INTO a.ids VALUES (3)");
        renew();

        assertThatThrownBy(() -> changesAfter(last)).hasMessageContaining("were corrected since");
    }

    @Test
    void aFrontierThatOnlyTheNewDefinitionShowedIsItsOwn() {
        fillOutdated("SELECT id FROM a.ids WHERE id > 1");
        ViewDef old = ids();
        ControllerClient controller = scenario.clients().controller();
        startRenewal();
        sim.runUntil(() -> controller.catalog().replacements().closed().contains(old.id()));
        List<SimNode> workers =
                sim.config().names(Role.WORKER).stream().map(sim::node).toList();
        List<SimNode> stores =
                sim.config().names(Role.STORE).stream().map(sim::node).toList();
        workers.forEach(SimNode::pause);
        stores.forEach(SimNode::pause);
        Frontier switched =
                Frontier.parse(run("BEGIN; INSERT INTO a.ids VALUES (3); COMMIT; SHOW freshet.last_commit"));
        sim.runUntil(() -> controller.heads().covers(switched));
        stores.forEach(SimNode::resume);
        sim.runUntil(() -> ids().isOfThisDialect(), Duration.ofSeconds(30));
        workers.forEach(SimNode::resume);
        assertThat(ids().since().frontier()).isEqualTo(switched);

        sim.runFor(Duration.ofSeconds(3));
        run("INSERT INTO a.ids VALUES (4)");
        assertThat(changesAfter(switched)).isEqualTo(Map.of(List.of(4L), 1L));
    }

    /** Makes a view of all the ids, which an earlier release took to mean this query, and gives its frontier. */
    private Frontier fillOutdated(String meaning) {
        scenario.loaded = false;
        run("CREATE TABLE a.ids (id int PRIMARY KEY)");
        Frontier last =
                Frontier.parse(run("BEGIN; INSERT INTO a.ids VALUES (1), (2); COMMIT; SHOW freshet.last_commit"));
        createOutdated("ids", "SELECT id FROM a.ids", meaning);
        sim.runFor(Duration.ofSeconds(3));
        return last;
    }

    private void renew() {
        startRenewal();
        sim.runUntil(() -> ids().isOfThisDialect(), Duration.ofSeconds(30));
    }

    private Map<List<Long>, Long> changesAfter(Frontier frontier) {
        SubscriptionRequest request =
                new SubscriptionRequest(ids(), Exprs.TRUE, frontier, Frontier.EMPTY, Duration.ZERO);
        Map<List<Long>, Long> changes = new HashMap<>();
        try (Subscription subscription = scenario.clients().mirror.subscribe(request, () -> {})) {
            sim.runFor(Duration.ofSeconds(2));
            for (Update update = subscription.poll(); update != null; update = subscription.poll()) {
                History.accumulate(changes, update.changes());
            }
        }
        return changes;
    }

    private ViewDef ids() {
        return scenario.clients().controller().catalog().view("ids").orElseThrow();
    }

    private String run(String sql) {
        return SqlClient.patient(sim, gateways, "gateway-1").run(sql).value();
    }

    private void startRenewal() {
        for (String name : sim.config().names(Role.GATEWAY)) {
            Clients gateway = sim.node(name).instance(Clients.class);
            ViewRenewal.start(gateway.env, gateway.controller(), ids::incrementAndGet);
        }
    }

    private void createOutdated(String name, String query) {
        createOutdated(name, query, query);
    }

    private void createOutdated(String name, String query, String meaning) {
        scenario.await(
                scenario.clients().controller().changeCatalog(List.of(outdated(define(name, meaning), _ -> query))));
    }

    private List<CatalogChange> define(String name, String query) {
        Environment environment =
                new Environment(scenario.clients().controller().catalog(), SystemObjects.NONE, ids::incrementAndGet);
        Bound bound = Sql.bind(
                        Sql.parse("CREATE MATERIALIZED VIEW " + name + " AS " + query)
                                .getFirst(),
                        environment,
                        List.of())
                .statement();
        return ((Bound.Define) bound).changes();
    }

    private static ViewDef viewOf(List<CatalogChange> changes) {
        return ((CatalogChange.CreateView) changes.getFirst()).view();
    }

    private static CatalogChange outdated(List<CatalogChange> changes, Function<ViewDef, String> text) {
        ViewDef view = viewOf(changes);
        return outdated(view, text.apply(view), view.sources());
    }

    private static CatalogChange outdated(ViewDef view, String text, List<String> sources) {
        return new CatalogChange.CreateView(new ViewDef(
                view.id(),
                view.name(),
                text,
                view.columns(),
                view.plan(),
                sources,
                view.id(),
                null,
                null,
                null,
                null,
                null,
                null));
    }
}
