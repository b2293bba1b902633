package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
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
