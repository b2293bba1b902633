package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.mirror.ViewRows;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds, or more. */
class ClusterSimulationTest {
    private static final Duration FAULTS = Duration.ofSeconds(8);

    private static final long SEED_WITH_SPLIT_RUNS = 449;

    private static long run(long seed) {
        Scenario scenario = new Scenario(seed);
        scenario.strike(FAULTS);
        scenario.check();
        return scenario.sim.fingerprint();
    }

    private static @Nullable AssertionError failureOf(long seed, LongConsumer test) {
        try {
            test.accept(seed);
            return null;
        } catch (RuntimeException | AssertionError e) {
            return new AssertionError("seed " + seed + ": " + e, e);
        }
    }

    private static void runAll(LongStream seeds) {
        runAll(seeds, ClusterSimulationTest::run);
    }

    static void runAll(LongStream seeds, LongConsumer test) {
        List<AssertionError> failures = seeds.parallel()
                .mapToObj(seed -> failureOf(seed, test))
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            AssertionError all = new AssertionError(failures.size() + " seeds failed", failures.getFirst());
            failures.stream().skip(1).limit(50).forEach(all::addSuppressed);
            throw all;
        }
    }

    @Test
    void keepsThePromisesUnderRandomFaults() {
        long first = Long.getLong("simulation.first", 1);
        long count = Long.getLong("simulation.seeds", 50L * Runtime.getRuntime().availableProcessors());
        runAll(LongStream.range(first, first + count));
    }

    @Test
    void keepsThePromisesWhileTablesMoveToFilesAndBack() {
        long first = Long.getLong("simulation.first", 1);
        runAll(LongStream.range(first, first + Long.getLong("simulation.seeds", 40)), seed -> {
            Scenario scenario = new Scenario(
                    seed,
                    1,
                    config -> config.withSetting("storage.memory_bytes", 1 << 30)
                            .withSetting("storage.buffer_bytes", 200)
                            .withSetting("storage.gather_ms", 0));
            scenario.strike(FAULTS);
            scenario.check();
        });
    }

    /** Each found a bug once. What a seed does changes with the code, so journal/ says what they found. */
    @Test
    void keepsThePromisesOnSeedsThatOnceFailed() {
        runAll(LongStream.of(47, 156, 422, 449, 711, 1042, 1223, 1366, 1635));
    }

    /** Simulated time, so this counts round trips, and doesn't depend on the machine. */
    @Test
    void viewsCatchUpQuicklyAfterALongStallEvenWithWorkersFarApart() {
        Scenario scenario = new Scenario(SEED_WITH_SPLIT_RUNS, 1);
        scenario.sim.network().setDelay(Duration.ofMillis(4), Duration.ofMillis(5));
        scenario.sim.runUntil(scenario::isSettled);
        scenario.lagReplicas(Duration.ofSeconds(40));
        scenario.sim.runFor(Duration.ofSeconds(30));
        assertThat(scenario.worstLagMillis()).isGreaterThan(25_000);
        scenario.lagReplicas(Duration.ZERO);
        scenario.sim.runFor(Duration.ofSeconds(5));
        assertThat(scenario.worstLagMillis()).isLessThan(1000);
        scenario.check();
    }

    @Test
    void aViewThatIsCreatedAsTheControllerFailsStillHoldsEarlierCommits() {
        LongStream.range(0, 24).forEach(ClusterSimulationTest::createAViewAsTheControllerFails);
    }

    private static void createAViewAsTheControllerFails(long seed) {
        Scenario scenario = new Scenario(seed, 1);
        scenario.sim.runUntil(scenario::isSettled);
        scenario.sim.runFor(Duration.ofMillis(500 + seed));
        Frontier before = scenario.history.acknowledged();
        List<CatalogChange> create = scenario.createPermanentView(ViewKind.PAIRS);
        ViewDef view = ((CatalogChange.CreateView) create.getFirst()).view();
        CompletableFuture<Catalog> created = scenario.clients().controller().changeCatalog(create);
        scenario.sim.runUntil(
                () -> scenario.clients().controller().catalog().view(view.id()).isPresent());
        scenario.sim.network().isolate(scenario.controllerLeader());
        // The next leader is slow to hear from one source, and from the gateway that asks again.
        scenario.sim.network().cut((from, to) -> from.matches("(a|gateway)-.*") && to.startsWith("controller-"));
        scenario.sim.after(Duration.ofMillis(900), scenario.sim.network()::heal);
        CompletableFuture<ViewRows> first = scenario.clients().read(view, Frontier.EMPTY);
        scenario.sim.runUntil(() -> created.isDone() && first.isDone());
        assertThat(first.join().moment().frontier()).matches(frontier -> frontier.covers(before), "covers " + before);
    }

    @ParameterizedTest
    @CsvSource({"1, kill", "2, kill", "3, kill", "1, pause", "2, pause", "3, pause"})
    void lagIncludesTheTimeThatTheControllerWasAway(long seed, String fault) {
        Scenario scenario = new Scenario(seed, 1);
        scenario.sim.runUntil(scenario::isSettled);
        scenario.lagReplicas(Duration.ofHours(1));
        List<SimNode> voters = scenario.sim.config().names(Role.CONTROLLER).stream()
                .map(scenario.sim::node)
                .toList();
        SimNode leader = scenario.sim.node(scenario.controllerLeader());
        boolean killed = fault.equals("kill");
        // Paused followers wake to find the last moments waiting, long after those were taken.
        voters.stream()
                .filter(voter -> killed || !voter.equals(leader))
                .forEach(killed ? SimNode::kill : SimNode::pause);
        scenario.sim.runFor(Duration.ofSeconds(20));
        leader.pause();
        voters.stream()
                .filter(voter -> killed || !voter.equals(leader))
                .forEach(killed ? SimNode::restart : SimNode::resume);
        scenario.sim.runFor(Duration.ofSeconds(5));
        assertThat(scenario.clients().controller().isConnected()).isTrue();
        assertThat(scenario.worstLagMillis()).isBetween(24_900L, 25_500L);
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7)).isEqualTo(run(7)).isNotEqualTo(run(8));
    }
}
