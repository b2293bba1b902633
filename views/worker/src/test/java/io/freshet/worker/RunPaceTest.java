package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunPaceTest {
    @ParameterizedTest
    @CsvSource({
        "5, false, 0",
        "34, false, 0",
        "85, false, 90",
        "5000, false, 190",
        "10, true, 0",
        "15, true, 50",
        "34, true, 70",
        "85, true, 90"
    })
    void onlyASlowRunWaitsAndNeverForLong(long stepMillis, boolean isCrowded, long leftMillis) {
        Simulation sim = new Simulation(1, ClusterConfig.of(List.of(NodeSpec.worker(1, "localhost", 1))));
        RunPace pace = new RunPace(sim.tool("run"));

        pace.observe(Duration.ofMillis(stepMillis), isCrowded);
        pace.stepped();
        sim.runFor(Duration.ofMillis(10));

        assertThat(pace.left()).hasMillis(leftMillis);
    }
}
