package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole clusters with so little memory that a few rows are a big step, which takes several passes and is streamed. */
class StreamedStepsSimulationTest {
    @ParameterizedTest
    @CsvSource({"WORKER,true", "WORKER,false", "STORE,true", "STORE,false", "GATEWAY,true", "GATEWAY,false"})
    void aNodeFailsWhileAStepIsHalfStaged(Role role, boolean kills) {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 4), seed -> {
            Scenario scenario = new Scenario(seed, 1, config -> config.withSetting("storage.memory_bytes", 1000));
            Simulation sim = scenario.sim;
            sim.runUntil(scenario::isSettled);
            String leader = storeLeader(sim);
            Counter staged = counter(scenario, leader, "freshet.store.staged.pieces");
            String gateway = sim.config().names(Role.GATEWAY).getLast();
            scenario.subscribers.forEach(sim.node(gateway).instance(Clients.class)::takeOver);
            makeABacklog(scenario, Duration.ofSeconds(2));
            double before = staged.count();
            sim.runUntil(() -> staged.count() > before, Duration.ofSeconds(1));

            SimNode victim = sim.node(
                    switch (role) {
                        case WORKER -> holderOfAJoin(scenario);
                        case STORE -> leader;
                        default -> gateway;
                    });
            Frontier saved = scenario.history.acknowledged();
            if (kills) {
                victim.kill();
            } else {
                victim.pause();
            }
            if (role == Role.GATEWAY) {
                scenario.subscribers.forEach(scenario.clients()::takeOver);
            }
            sim.runUntil(
                    () -> scenario.subscribers.stream().allMatch(each -> each.holds(saved)), Duration.ofSeconds(2));
            if (kills) {
                victim.start(scenario::startNode);
            } else {
                victim.resume();
            }
            scenario.check();
        });
    }

    /** Under a steady lag the views must go on with the replicas, and not leap to a moment that those will take long to reach. */
    @Test
    void aLeapEndsAtWhatTheReplicasHaveReplayed() {
        Scenario scenario = new Scenario(3, 1);
        scenario.sim.runUntil(scenario::isSettled);
        scenario.lagReplicas(Duration.ofSeconds(5));
        scenario.sim.runFor(Duration.ofSeconds(6));
        for (int sample = 0; sample < 20; sample++) {
            scenario.sim.runFor(Duration.ofMillis(330));
            assertThat(scenario.worstLagMillis()).isBetween(4500L, 5300L);
        }
        scenario.lagReplicas(Duration.ZERO);
        scenario.check();
    }

    private static void makeABacklog(Scenario scenario, Duration length) {
        scenario.lagReplicas(Duration.ofMinutes(1));
        scenario.sim.runFor(length);
        scenario.lagReplicas(Duration.ZERO);
    }

    private static String storeLeader(Simulation sim) {
        return sim.config().names(Role.STORE).stream()
                .filter(name -> sim.node(name).instance(Node.class).status().leader())
                .findFirst()
                .orElseThrow();
    }

    private static String holderOfAJoin(Scenario scenario) {
        return scenario.subscribers.stream()
                .filter(each -> each.view.sources().size() > 1)
                .map(each ->
                        scenario.clients().controller().workers(each.view.id()).getFirst())
                .findFirst()
                .orElseThrow();
    }

    private static Counter counter(Scenario scenario, String node, String name) {
        MeterRegistry kept = new SimpleMeterRegistry();
        ((CompositeMeterRegistry) scenario.envOf(node).metrics()).add(kept);
        return kept.counter(name);
    }
}
