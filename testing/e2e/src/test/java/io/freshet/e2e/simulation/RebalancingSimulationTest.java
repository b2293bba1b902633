package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Usage;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs move, split and merge under load. {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds. */
class RebalancingSimulationTest {
    private static final Duration LIMIT = Duration.ofSeconds(90);
    /** At these prices the scenario's few rows keep all the cores of a worker busy. */
    private static final Usage.Prices DEAR = new Usage.Prices(0, 0, 0, 2_400_000);

    private static final Usage.Prices FREE = new Usage.Prices(0, 0, 0, 0);

    /** A cluster that moves its runs at short notice. */
    private static Scenario restless(long seed, int standbys) {
        return new Scenario(
                seed,
                standbys,
                config -> config.withSetting("placement.patience_ms", 300).withSetting("placement.min_ranges", 1));
    }

    private static void setPrices(Scenario scenario, Usage.Prices prices) {
        scenario.sim
                .config()
                .names(Role.WORKER)
                .forEach(name -> scenario.sim.node(name).setPrices(prices));
    }

    private static void runUntilHolders(Scenario scenario, Predicate<List<RunLoad>> test) {
        Duration deadline = scenario.sim.elapsed().plus(LIMIT);
        while (!test.test(scenario.load().stream().filter(RunLoad::leased).toList()) || !scenario.isSettled()) {
            assertThat(scenario.sim.elapsed())
                    .as("waiting on %s", scenario.load())
                    .isLessThan(deadline);
            scenario.sim.runFor(Duration.ofMillis(200));
        }
    }

    private static List<String> workersOf(List<RunLoad> runs) {
        return runs.stream()
                .flatMap(run -> run.ranges().stream().map(RunLoad.Range::worker))
                .toList();
    }

    @Test
    void noViewFallsTwoSecondsBehindWhileRangesSplitSpreadDrainAndMerge() {
        ClusterSimulationTest.runAll(MembershipSimulationTest.seeds(4), seed -> {
            Scenario scenario = restless(seed, 1);
            Operator operator = new Operator(scenario);
            scenario.sim.runUntil(scenario::isSettled);
            scenario.checkFreshnessThroughout();
            IntStream.range(operator.config().names(Role.WORKER).size(), 8).forEach(_ -> operator.join(Role.WORKER));
            scenario.sim.runUntil(operator::isDone, LIMIT);
            scenario.sim.runFor(Duration.ofMillis(100));

            setPrices(scenario, DEAR);
            runUntilHolders(
                    scenario, runs -> runs.stream().anyMatch(run -> run.ranges().size() > 2));
            setPrices(scenario, FREE);
            runUntilHolders(
                    scenario, runs -> runs.stream().allMatch(run -> run.ranges().size() == 1));

            IntStream.range(0, 3).forEach(_ -> operator.join(Role.WORKER));
            scenario.sim.runUntil(operator::isDone, LIMIT);
            List<String> before = workersOf(scenario.load());
            setPrices(scenario, DEAR);
            runUntilHolders(scenario, runs -> !before.containsAll(workersOf(runs)));

            IntStream.range(0, 4).forEach(_ -> operator.drain(Role.WORKER));
            scenario.sim.runUntil(operator::isDone, LIMIT);
            assertThat(operator.config().names(Role.WORKER))
                    .hasSizeLessThan(11)
                    .containsAll(workersOf(scenario.load()));
            scenario.check();
        });
    }

    @Test
    void aGroupThatOutgrowsItsWorkerIsHalvedWithNoStall() {
        ClusterSimulationTest.runAll(MembershipSimulationTest.seeds(4), seed -> {
            Scenario scenario = restless(seed, 1);
            Operator operator = new Operator(scenario);
            IntStream.range(operator.config().names(Role.WORKER).size(), 6).forEach(_ -> operator.join(Role.WORKER));
            scenario.sim.runUntil(operator::isDone, LIMIT);
            runUntilHolders(scenario, _ -> true);
            scenario.checkFreshnessThroughout();
            long groups =
                    scenario.load().stream().map(RunLoad::group).distinct().count();

            setPrices(scenario, DEAR);
            runUntilHolders(scenario, runs -> runs.size() > groups);
            scenario.check();
        });
    }

    @Test
    void keepsThePromisesWhileRunsMoveUnderRandomFaults() {
        ClusterSimulationTest.runAll(
                MembershipSimulationTest.seeds(4L * Runtime.getRuntime().availableProcessors()), seed -> {
                    Scenario scenario = restless(seed, seed % 4 == 0 ? 0 : 1);
                    Operator operator = new Operator(scenario);
                    RandomGenerator random = scenario.sim.random();
                    IntStream.range(0, random.nextInt(8)).forEach(_ -> operator.join(Role.WORKER));
                    for (int round = 0; round < 4; round++) {
                        setPrices(scenario, random.nextBoolean() ? DEAR : FREE);
                        Runnable change = random.nextBoolean()
                                ? () -> operator.join(Role.WORKER)
                                : () -> operator.drain(Role.WORKER);
                        scenario.sim.after(Duration.ofMillis(random.nextInt(2000)), change);
                        scenario.sim.runFor(Duration.ofMillis(random.nextInt(3000)));
                        scenario.strike(Duration.ofSeconds(3));
                        scenario.sim.runUntil(scenario::areVotersReady, LIMIT);
                    }
                    scenario.sim.runUntil(operator::isDone, LIMIT);
                    scenario.check();
                });
    }
}
