package io.freshet.e2e.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which workers {@code freshet.views} names. */
class WorkerNamesSimulationTest {
    private static final List<String> WORKERS = List.of("worker-1", "worker-2");

    private final Scenario scenario = new Scenario(
            3,
            1,
            config -> config.withNodes(config.nodes().stream()
                    .filter(node -> node.role() != Role.WORKER || WORKERS.contains(node.name()))
                    .toList()));
    private final Simulation sim = scenario.sim;
    private final SqlClient client = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");

    @Test
    void aFrozenHolderIsNamedRatherThanTheDeadOneBeforeIt() {
        scenario.loaded = false;
        sim.runUntil(scenario::isSettled);
        sim.runFor(ofSeconds(3));
        String dead = named();
        String heir = WORKERS.get(1 - WORKERS.indexOf(dead));

        sim.node(dead).kill();
        sim.runFor(ofSeconds(2));
        sim.node(heir).pause();
        sim.runFor(ofSeconds(5));

        assertThat(named()).isEqualTo(heir);
    }

    private String named() {
        var _ = scenario.load();
        String view = scenario.subscribers.getFirst().view.name();
        return String.valueOf(client.run("SELECT workers[1] FROM freshet.views WHERE name = '" + view + "'")
                .value());
    }
}
