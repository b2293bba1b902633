package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.client.ControllerClient;
import io.freshet.gateway.cluster.ViewRenewal;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an upgrade, every view is replaced. */
class RenewalSimulationTest {
    private static final int VIEWS = 300;

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;
    private final AtomicLong ids = new AtomicLong(1_000_000);

    @Test
    void manyViewsTakeFewChangesOfTheCatalogAndEachSwitchesByItself() {
        scenario.loaded = false;
        ControllerClient controller = scenario.clients().controller();
        Catalog before = scenario.await(controller.changeCatalog(IntStream.range(0, VIEWS)
                .mapToObj(_ -> outdated(scenario.createView(ViewKind.COPY)))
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
        SqlClient client = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");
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

    private void startRenewal() {
        for (String name : sim.config().names(Role.GATEWAY)) {
            Clients gateway = sim.node(name).instance(Clients.class);
            ViewRenewal.start(gateway.env, gateway.controller(), ids::incrementAndGet);
        }
    }

    private void createOutdated(String name, String query) {
        ControllerClient controller = scenario.clients().controller();
        Environment environment = new Environment(controller.catalog(), SystemObjects.NONE, ids::incrementAndGet);
        Bound bound = Sql.bind(
                        Sql.parse("CREATE MATERIALIZED VIEW " + name + " AS " + query)
                                .getFirst(),
                        environment,
                        List.of())
                .statement();
        scenario.await(controller.changeCatalog(List.of(outdated(((Bound.Define) bound).changes()))));
    }

    private static CatalogChange outdated(List<CatalogChange> changes) {
        ViewDef view = ((CatalogChange.CreateView) changes.getFirst()).view();
        return new CatalogChange.CreateView(new ViewDef(
                view.id(),
                view.name(),
                view.sql(),
                view.columns(),
                view.plan(),
                view.sources(),
                view.id(),
                null,
                null,
                null,
                null,
                null,
                null));
    }
}
