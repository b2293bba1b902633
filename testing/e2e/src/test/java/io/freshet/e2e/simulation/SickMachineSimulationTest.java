package io.freshet.e2e.simulation;

import static io.freshet.e2e.simulation.MembershipSimulationTest.seeds;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.Node;
import io.freshet.runtime.Stage;
import io.freshet.runtime.admin.Ailment;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.FaultInjector;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that are slow but answer. {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds, or more. */
class SickMachineSimulationTest {
    @ParameterizedTest
    @CsvSource({"SLOW_CPU, 10", "SLOW_DISK, 500"})
    void theLeadersLeaveASickMachineAndViewsStayFresh(Ailment ailment, int amount) {
        ClusterSimulationTest.runAll(seeds(3), seed -> {
            Scenario scenario = settled(seed);
            List<String> sick = new ArrayList<>(leaders(scenario));
            sick.addAll(List.of("a-r1", "b-r2", holders(scenario).getFirst()));
            scenario.checkFreshnessThroughout();
            sick.forEach(node -> scenario.sim.node(node).setAilment(ailment, amount));
            scenario.sim.runFor(ofSeconds(12));
            List<String> heirs = leaders(scenario);
            assertThat(heirs).doesNotContainAnyElementsOf(sick);
            scenario.sim.runFor(ofSeconds(5));
            sick.forEach(node -> scenario.sim.node(node).setAilment(ailment, 0));
            scenario.check();
            assertThat(leaders(scenario)).isEqualTo(heirs);
        });
    }

    @Test
    void aSlowWorkerLosesItsLeasesAndIfThereIsRoomItsRuns() {
        ClusterSimulationTest.runAll(seeds(4), seed -> {
            Scenario scenario = settled(seed);
            String sick = holders(scenario).getFirst();
            scenario.checkFreshnessThroughout();
            scenario.sim.node(sick).setAilment(Ailment.SLOW_CPU, 10);
            scenario.sim.runFor(ofSeconds(4));
            for (int second = 0; second < 20; second++) {
                assertThat(holders(scenario)).doesNotContain(sick);
                scenario.sim.runFor(ofSeconds(1));
            }
            boolean isRoom = scenario.sim.config().names(Role.WORKER).size() > 2;
            assertThat(workersOf(scenario.load()).contains(sick)).isNotEqualTo(isRoom);
            scenario.check();
        });
    }

    @Test
    void workersLeaveASlowReplica() {
        ClusterSimulationTest.runAll(seeds(3), seed -> {
            Scenario scenario = settled(seed);
            List.of("a-r2", "b-r2").forEach(node -> scenario.sim.node(node).setAilment(Ailment.SLOW_CPU, 10));
            scenario.sim.runFor(ofSeconds(3));
            long bySick = sentBytes(scenario, "a-r2", "b-r2");
            long byOthers = sentBytes(scenario, "a-r1", "b-r1");
            MeterRegistry meters = new SimpleMeterRegistry(SimpleConfig.DEFAULT, new MockClock());
            scenario.sim
                    .config()
                    .names(Role.WORKER)
                    .forEach(worker ->
                            ((CompositeMeterRegistry) scenario.envOf(worker).metrics()).add(meters));
            scenario.checkFreshnessThroughout();
            scenario.sim.runFor(ofSeconds(7));
            Timer gate = meters.get(Stage.METER).tag("stage", "gate").timer();
            assertThat(sentBytes(scenario, "a-r2", "b-r2") - bySick)
                    .isLessThan((sentBytes(scenario, "a-r1", "b-r1") - byOthers) / 10);
            assertThat(gate.count()).isGreaterThan(100);
            assertThat(gate.max(TimeUnit.MILLISECONDS))
                    .as("any step's wait for a replica; the slow one takes up to 90 ms")
                    .isLessThan(30);
            scenario.check();
        });
    }

    @Test
    void keepsThePromisesWithSickNodesAmongOtherFaults() {
        ClusterSimulationTest.runAll(seeds(12), seed -> {
            Scenario scenario = new Scenario(seed);
            List<String> nodes =
                    scenario.sim.config().nodes().stream().map(NodeSpec::name).toList();
            FaultInjector ailments = new FaultInjector(scenario.sim, nodes, List.of());
            ailments.startAilments(ofMillis(300));
            scenario.strike(ofSeconds(8));
            ailments.stop();
            scenario.check();
        });
    }

    private static Scenario settled(long seed) {
        Scenario scenario = new Scenario(seed, 1);
        scenario.changesViews = false;
        scenario.sim.runFor(ofSeconds(4));
        scenario.sim.runUntil(scenario::isSettled);
        return scenario;
    }

    private static List<String> leaders(Scenario scenario) {
        return scenario.sim.config().nodes().stream()
                .map(NodeSpec::name)
                .filter(name ->
                        scenario.sim.node(name).instance(Node.class).status().leader())
                .toList();
    }

    private static List<String> holders(Scenario scenario) {
        return workersOf(scenario.load().stream().filter(RunLoad::leased).toList());
    }

    private static List<String> workersOf(List<RunLoad> runs) {
        return runs.stream()
                .flatMap(run -> run.ranges().stream())
                .map(RunLoad.Range::worker)
                .toList();
    }

    private static long sentBytes(Scenario scenario, String... nodes) {
        return Stream.of(nodes)
                .mapToLong(node -> scenario.sim.node(node).usage().counts().sentBytes())
                .sum();
    }
}
