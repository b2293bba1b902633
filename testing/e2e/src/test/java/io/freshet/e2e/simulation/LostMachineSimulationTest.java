package io.freshet.e2e.simulation;

import static io.freshet.e2e.simulation.MembershipSimulationTest.seeds;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Machines that stay away. {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds, or more. */
class LostMachineSimulationTest {
    private enum Return {
        FROM_A_PAUSE,
        WITH_ITS_DISK,
        EMPTY
    }

    /** The machine's old nodes come back at any point of their heirs' catching up, and are never stopped. */
    @Test
    void itsNodesAreReplacedAndItsReturnChangesNoAnswer() {
        ClusterSimulationTest.runAll(seeds(9), seed -> {
            Scenario scenario = onMachines(seed);
            Simulation sim = scenario.sim;
            Agents agents = new Agents(scenario);
            sim.runUntil(scenario::areVotersReady);
            String machine = sim.config()
                    .node(seed % 2 == 0 ? "a-1" : scenario.controllerLeader())
                    .machine();
            Return how = Return.values()[(int) (seed % Return.values().length)];
            List<SimNode> lost = List.copyOf(agents.on(machine));
            lost.forEach(how == Return.FROM_A_PAUSE ? SimNode::pause : SimNode::losePower);

            sim.runFor(ofMillis(3900));
            assertThat(sim.config().epoch()).as("changes before the time is up").isZero();
            sim.runUntil(() -> agents.isVacated(machine), ofSeconds(10));
            sim.runFor(ofMillis(sim.random().nextInt(sim.random().nextBoolean() ? 20 : 1500)));
            if (how == Return.EMPTY) {
                lost.forEach(node -> node.disk().wipe());
            }
            lost.forEach(how == Return.FROM_A_PAUSE ? SimNode::resume : SimNode::restart);

            sim.runUntil(scenario::areVotersReady);
            scenario.strike(ofSeconds(3));
            scenario.check();
        });
    }

    @Test
    void aGroupOutlivesTwoOfItsMachinesInTurn() {
        ClusterSimulationTest.runAll(seeds(2), seed -> {
            Scenario scenario = onMachines(seed);
            Agents agents = new Agents(scenario);
            for (String voter : List.of("a-1", "a-2")) {
                scenario.sim.runUntil(scenario::areVotersReady);
                String machine = scenario.sim.config().node(voter).machine();
                agents.on(machine).forEach(SimNode::losePower);
                scenario.sim.runUntil(() -> agents.isVacated(machine));
            }
            scenario.check();
        });
    }

    @Test
    void aVoterThatMayHaveTheOnlyCopyIsNotReplaced() {
        Scenario scenario = onMachines(1);
        Simulation sim = scenario.sim;
        Agents agents = new Agents(scenario);
        sim.runUntil(scenario::areVotersReady);
        NodeSpec voter = sim.config().node("a-1");
        List<SimNode> lost = List.copyOf(agents.on(voter.machine()));
        lost.forEach(SimNode::losePower);
        sim.node("a-2").kill();
        sim.node("a-2").disk().wipe();
        sim.node("a-2").restart();

        sim.runFor(ofSeconds(9));
        assertThat(sim.config().epoch())
                .as("changes for the machine's other nodes")
                .isPositive();
        assertThat(sim.config().node("a-1")).isEqualTo(voter);
        lost.forEach(SimNode::restart);
        scenario.check();
    }

    private static Scenario onMachines(long seed) {
        return new Scenario(seed, 1, config -> Agents.share(config, seed).withSetting("replace_after_seconds", 4));
    }
}
