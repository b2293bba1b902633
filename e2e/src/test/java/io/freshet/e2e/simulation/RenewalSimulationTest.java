package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.client.ControllerClient;
import io.freshet.gateway.cluster.ViewRenewal;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After an upgrade, every view is replaced. */
class RenewalSimulationTest {
    private static final int VIEWS = 300;

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;

    @Test
    void manyViewsTakeFewChangesOfTheCatalogAndEachSwitchesByItself() {
        scenario.loaded = false;
        ControllerClient controller = scenario.clients().controller();
        Catalog before = scenario.await(controller.changeCatalog(
                IntStream.range(0, VIEWS).mapToObj(_ -> outdatedView()).toList()));

        AtomicLong ids = new AtomicLong(1_000_000);
        for (String name : sim.config().names(Role.GATEWAY)) {
            Clients gateway = sim.node(name).instance(Clients.class);
            ViewRenewal.start(gateway.env, gateway.controller(), ids::incrementAndGet);
        }
        sim.runUntil(() -> !controller.catalog().replacements().drafts().isEmpty());
        assertThat(controller.catalog().replacements().switches()).allMatch(drafts -> drafts.size() == 1);
        sim.runUntil(
                () -> controller.catalog().views().stream().allMatch(ViewDef::isOfThisDialect), Duration.ofSeconds(30));

        assertThat(controller.catalog().version() - before.version()).isLessThan(VIEWS / 10);
    }

    private CatalogChange outdatedView() {
        List<CatalogChange> changes = scenario.createView(ViewKind.COPY);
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
