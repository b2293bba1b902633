package io.freshet.e2e.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScaleSimulationTest {
    @Test
    void spareWorkersStandByWithFewLinksAndViewsOutliveAMachine() {
        BigCluster cluster = new BigCluster(50, 1, 2);
        List<String> atWork = cluster.runs().stream()
                .sorted(Comparator.comparing(run -> !run.leased()))
                .flatMap(run -> run.ranges().stream().map(RunLoad.Range::worker))
                .toList();
        assertThat(atWork).doesNotHaveDuplicates().hasSizeLessThan(50);
        assertThat(cluster.watch(Duration.ofMillis(500)))
                .filteredOn(activity -> activity.node().role() == Role.WORKER)
                .allMatch(activity ->
                        activity.links() < (atWork.contains(activity.node().name()) ? 70 : 25));

        String machine = cluster.sim.config().node(atWork.getFirst()).machine();
        assertThat(machinesOfHolders(cluster)).contains(machine);
        for (NodeSpec node : cluster.sim.config().active(Role.WORKER)) {
            if (node.machine().equals(machine)) {
                cluster.sim.node(node.name()).losePower();
            }
        }
        cluster.sim.runFor(Duration.ofSeconds(5));
        cluster.runUntilSettled();
        assertThat(machinesOfHolders(cluster)).isNotEmpty().doesNotContain(machine);
        // A standby leaves each moment to a silent holder for 250 ms.
        assertThat(cluster.takeWorstLagMillis()).isBetween(250L, 2000L);
    }

    private static List<String> machinesOfHolders(BigCluster cluster) {
        return cluster.runs().stream()
                .filter(RunLoad::leased)
                .flatMap(run -> run.ranges().stream())
                .map(range -> cluster.sim.config().node(range.worker()).machine())
                .toList();
    }
}
