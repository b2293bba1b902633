package io.freshet.e2e.simulation;

import static io.freshet.e2e.simulation.MembershipSimulationTest.seeds;

import io.freshet.core.Versions;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Whole clusters with five voters in each group. {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds, or more. */
class FiveVotersSimulationTest {
    private static final Duration LIMIT = Duration.ofSeconds(90);

    @Test
    void keepsThePromisesUnderRandomFaults() {
        ClusterSimulationTest.runAll(seeds(24), seed -> {
            Scenario scenario = new Scenario(seed, 1, SimClusters::withFiveVoters);
            scenario.strike(Duration.ofSeconds(8));
            scenario.check();
        });
    }

    @Test
    void keepsThePromisesWhileTheGroupsGrowUnderRandomFaults() {
        ClusterSimulationTest.runAll(seeds(16), seed -> {
            Scenario scenario = new Scenario(seed, 1);
            Operator operator = new Operator(scenario);
            raise(scenario, operator);
            scenario.sim.after(Duration.ofMillis(scenario.sim.random().nextInt(3000)), () -> grow(operator));
            scenario.strike(Duration.ofSeconds(4));
            awaitGrowth(scenario, operator);
            scenario.strike(Duration.ofSeconds(4));
            scenario.check();
        });
    }

    @Test
    void noViewFallsTwoSecondsBehindWhileTheGroupsGrowAndThenLoseTwoVotersEach() {
        ClusterSimulationTest.runAll(seeds(6), seed -> {
            Scenario scenario = new Scenario(seed, 1);
            Simulation sim = scenario.sim;
            Operator operator = new Operator(scenario);
            raise(scenario, operator);
            sim.runUntil(scenario::isSettled);
            scenario.checkFreshnessThroughout();
            grow(operator);
            awaitGrowth(scenario, operator);
            sim.runFor(Duration.ofSeconds(2));
            List<SimNode> lost = twoOfEachGroup(sim);
            lost.forEach(seed % 2 == 0 ? SimNode::kill : SimNode::losePower);
            sim.runFor(Duration.ofSeconds(3));
            scenario.check();
        });
    }

    @Test
    void foundersThatAllRestartWithTheirFirstFileLearnOfTheNewcomers() {
        Scenario scenario = new Scenario(1, 1);
        Simulation sim = scenario.sim;
        Operator operator = new Operator(scenario);
        raise(scenario, operator);
        grow(operator);
        awaitGrowth(scenario, operator);
        sim.config().nodes().forEach(node -> sim.node(node.name()).kill());
        sim.config().nodes().forEach(node -> sim.node(node.name()).restart());
        scenario.check();
    }

    private static void raise(Scenario scenario, Operator operator) {
        operator.change(Membership.Change.raisingTo(Versions.OF_THIS_BUILD.newest()));
        scenario.sim.runUntil(operator::isDone, LIMIT);
    }

    private static void grow(Operator operator) {
        operator.change(Membership.Change.joining(SimClusters.furtherVoters(operator.config())));
    }

    private static void awaitGrowth(Scenario scenario, Operator operator) {
        scenario.sim.runUntil(() -> scenario.sim.config().votersPerGroup() == 5, LIMIT);
        scenario.sim.runFor(Duration.ofMillis(1));
        scenario.sim.runUntil(scenario::areVotersReady, LIMIT);
        scenario.tellAuditor(operator.config().membership());
    }

    /** Each group's leader, and one more by lot. */
    private static List<SimNode> twoOfEachGroup(Simulation sim) {
        List<SimNode> chosen = new ArrayList<>();
        sim.config().nodes().stream()
                .filter(node -> node.role().isVoter())
                .collect(Collectors.groupingBy(NodeSpec::group, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(group -> {
                    Collections.shuffle(group, sim.random());
                    group.stream()
                            .map(node -> sim.node(node.name()))
                            .sorted(Comparator.comparing(
                                    node -> !node.instance(Node.class).status().leader()))
                            .limit(2)
                            .forEach(chosen::add);
                });
        return chosen;
    }
}
