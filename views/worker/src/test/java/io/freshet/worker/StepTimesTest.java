package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepTimesTest {
    private final Simulation sim = new Simulation(1, ClusterConfig.of(List.of(NodeSpec.worker(1, "localhost", 1))));
    private final StepTimes times = new StepTimes(sim.tool("range"));

    @Test
    void stepsThatOutlastAReadingStillCountAsSlow() {
        step(1500, true);
        assertThat(millis()).as("one huge step").isZero();

        step(1600, true);
        assertThat(millis()).isEqualTo(1500);
        assertThat(millis()).as("in the middle of the next").isEqualTo(1500);

        step(0, false);
        assertThat(millis()).as("once the writes stop").isZero();
    }

    private void step(long millis, boolean counts) {
        times.mark();
        sim.runFor(Duration.ofMillis(millis));
        times.computed();
        times.endStep(counts);
    }

    private long millis() {
        return times.takeMedianNanos() / 1_000_000;
    }
}
