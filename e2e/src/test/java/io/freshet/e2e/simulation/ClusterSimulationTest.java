package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** {@code -Dsimulation.first=N -Dsimulation.seeds=M} runs other seeds, or more. */
class ClusterSimulationTest {
    private static final Duration FAULTS = Duration.ofSeconds(8);

    private static long run(long seed) {
        Scenario scenario = new Scenario(seed);
        scenario.strike(FAULTS);
        scenario.check();
        return scenario.sim.fingerprint();
    }

    private static @Nullable AssertionError failureOf(long seed) {
        try {
            run(seed);
            return null;
        } catch (RuntimeException | AssertionError e) {
            return new AssertionError("seed " + seed + ": " + e, e);
        }
    }

    private static void runAll(LongStream seeds) {
        List<AssertionError> failures = seeds.parallel()
                .mapToObj(ClusterSimulationTest::failureOf)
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

    /** Each found a bug once. What a seed does changes with the code, so journal/ says what they found. */
    @Test
    void keepsThePromisesOnSeedsThatOnceFailed() {
        runAll(LongStream.of(449));
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7)).isEqualTo(run(7)).isNotEqualTo(run(8));
    }
}
