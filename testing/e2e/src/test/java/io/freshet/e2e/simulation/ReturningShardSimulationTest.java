package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard joins under the name of one that has left, and some of its voters find the folders in which that one had views. */
class ReturningShardSimulationTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private final Scenario scenario = new Scenario(3, 1);
    private final Simulation sim = scenario.sim;
    private final Operator operator = new Operator(scenario);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void noViewGoesBack(int oldFolders) {
        sim.runUntil(scenario::isSettled);
        List<NodeSpec> founders = operator.config().nodes();
        operator.join(Role.STORE);
        sim.runUntil(operator::isDone, LIMIT);
        List<NodeSpec> voters = operator.config().nodes().stream()
                .filter(node -> !founders.contains(node))
                .toList();
        int shard = voters.getFirst().shard();
        assertThat(scenario.subscribers)
                .anyMatch(subscriber -> operator.config()
                        .shardMap()
                        .isKeptBy(shard, ViewRef.of(subscriber.view).key()));
        List<SimDisk> disks =
                voters.stream().map(voter -> sim.node(voter.name()).disk()).toList();
        List<SimDisk.Copy> withViews = disks.stream().map(SimDisk::copy).toList();

        operator.change(
                Membership.Change.draining(voters.stream().map(NodeSpec::name).toList()));
        sim.runUntil(operator::isDone, LIMIT);
        sim.runFor(Duration.ofSeconds(1));
        disks.forEach(SimDisk::wipe);
        IntStream.range(0, oldFolders).forEach(voter -> disks.get(voter).restore(withViews.get(voter)));
        operator.change(Membership.Change.joining(voters));
        sim.runUntil(operator::isDone, LIMIT);

        assertThat(operator.config().shardMap().to()).contains(shard);
        scenario.check();
    }
}
