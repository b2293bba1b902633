package io.freshet.e2e.simulation.capture;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shadows read drafts ahead, in a {@link CaptureScenario}. Some drafts commit, some are withdrawn, and some have their rows changed by other
 * commits first. {@code -Dcapture.first=M -Dcapture.seeds=N} runs other seeds.
 */
class DraftShadowsSimulationTest {
    static LongStream seeds() {
        return CopySimulationTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyAnswerIsTheModelsWhateverBecomesOfTheDrafts(long seed) {
        CaptureScenario run = CaptureScenario.withShadows(seed);
        run.createViews();
        run.awaitViews();
        run.clusters.values().forEach(run::keepWriting);
        run.suffer(seed % 2 == 0);
        run.sim.runUntil(() -> shadows(run, "sealed") > 0 && shadows(run, "dropped") > 0);
        run.awaitViews();
    }

    private static double shadows(CaptureScenario run, String outcome) {
        return run.controllerMeters
                .counter("freshet.shadows", "outcome", outcome)
                .count();
    }
}
