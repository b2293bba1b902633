package io.freshet.e2e.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScaleSimulationTest {
    @Test
    void twoHundredWorkersAllComputeForLeasesWithFewLinksAndOutliveAMachine() {
        BigCluster cluster = new BigCluster(50, 1, 2);
        assertThat(cluster.runs().stream()
                        .filter(RunLoad::leased)
                        .flatMap(run -> run.ranges().stream().map(RunLoad.Range::worker)))
                .containsExactlyInAnyOrderElementsOf(cluster.sim.config().names(Role.WORKER));
        assertThat(cluster.watch(Duration.ofMillis(500)))
                .filteredOn(activity -> activity.node().role() == Role.WORKER)
                .allMatch(activity -> activity.links() < 70);

        String machine = cluster.sim.config().node("worker-1").machine();
        for (NodeSpec node : cluster.sim.config().active(Role.WORKER)) {
            if (node.machine().equals(machine)) {
                cluster.sim.node(node.name()).losePower();
            }
        }
        cluster.sim.runFor(Duration.ofSeconds(5));
        cluster.runUntilSettled();
        assertThat(cluster.takeWorstLagMillis()).isBetween(300L, 2000L);
    }
}
