package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nodes join and drain under load. {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds, or more. */
class MembershipSimulationTest {
    private static final List<Role> ROLES = List.of(Role.STORE, Role.STORE, Role.REPLICA, Role.GATEWAY, Role.WORKER);
    private static final Duration LIMIT = Duration.ofSeconds(90);

    static LongStream seeds(long usual) {
        long first = Long.getLong("simulation.first", 1);
        return LongStream.range(first, first + Long.getLong("simulation.seeds", usual));
    }

    @Test
    void noViewFallsTwoSecondsBehindWhileNodesJoinAndDrain() {
        ClusterSimulationTest.runAll(seeds(6), seed -> {
            Scenario scenario = new Scenario(seed, 1);
            Operator operator = new Operator(scenario);
            scenario.sim.runUntil(scenario::isSettled);
            scenario.checkFreshnessThroughout();
            List<Integer> founders = operator.config().shardMap().to();
            ROLES.forEach(operator::join);
            scenario.sim.runUntil(operator::isDone, LIMIT);
            assertThat(operator.config().shardMap().to()).hasSize(founders.size() + 2);

            int most = operator.config().nodes().size();
            ROLES.forEach(operator::drain);
            scenario.sim.runUntil(operator::isDone, LIMIT);
            assertThat(operator.config().nodes()).hasSizeLessThanOrEqualTo(most - 3);
            scenario.check();
        });
    }

    /** The operator can't know that the controller has logged a change, since it has no leader to ask. */
    @Test
    void aVoterThatIsMovedWithoutALeaderDoesNotHideAnotherChange() {
        Scenario scenario = new Scenario(1, 1);
        Simulation sim = scenario.sim;
        Membership known = sim.config().membership();
        Operator operator = new Operator(scenario);
        sim.network().cut((from, to) -> to.equals("worker-1"));
        operator.join(Role.WORKER);
        sim.runUntil(operator::isDone);

        NodeSpec moved = sim.config().node("controller-3").at("elsewhere", 2);
        Membership announced = known.movingVoter(moved, 0);
        List<Env> nodes = sim.config().nodes().stream()
                .map(node -> scenario.envOf(node.name()))
                .toList();
        nodes.forEach(node -> node.current().adopt(announced));
        sim.network().heal();
        sim.runFor(Duration.ofSeconds(5));

        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.config().membership())
                        .isEqualTo(operator.config().membership()));
        assertThat(operator.config().nodes())
                .contains(moved)
                .hasSize(known.nodes().size() + 1);
    }

    @Test
    void aCommandThatReachesNoControllerOrGatewayLearnsTheMembershipFromAnotherNode() {
        Scenario scenario = new Scenario(1, 1);
        Simulation sim = scenario.sim;
        Env command = sim.tool("command");
        Operator operator = new Operator(scenario);
        operator.join(Role.WORKER);
        sim.runUntil(operator::isDone);
        sim.runFor(Duration.ofSeconds(2));
        sim.network().cut((from, to) -> from.equals("command") && to.matches("(controller|gateway).*"));
        assertThat(command.config().membership()).isNotEqualTo(operator.config().membership());

        command.execute(() -> MembershipRelay.ask(command, () -> {}));
        sim.runFor(Duration.ofSeconds(1));

        assertThat(command.config().membership()).isEqualTo(operator.config().membership());
    }

    @Test
    void keepsThePromisesWhileNodesJoinAndDrainUnderRandomFaults() {
        ClusterSimulationTest.runAll(seeds(8L * Runtime.getRuntime().availableProcessors()), seed -> {
            Scenario scenario = new Scenario(seed);
            Operator operator = new Operator(scenario);
            scenario.mayLoseHistory = true;
            RandomGenerator random = scenario.sim.random();
            for (int round = 0; round < 4; round++) {
                for (int change = 0; change < 2; change++) {
                    Role role = ROLES.get(random.nextInt(ROLES.size()));
                    Consumer<Role> action = random.nextInt(5) < 3 ? operator::join : operator::drain;
                    scenario.sim.after(Duration.ofMillis(random.nextInt(3000)), () -> action.accept(role));
                }
                scenario.strike(Duration.ofSeconds(3));
                // Each round's injector knows only the disks that it has spoilt itself.
                scenario.sim.runUntil(scenario::areVotersReady, LIMIT);
            }
            scenario.sim.runUntil(operator::isDone, LIMIT);
            scenario.check();
        });
    }
}
