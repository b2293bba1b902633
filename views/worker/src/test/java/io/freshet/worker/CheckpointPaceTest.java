package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.placement.Run;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPaceTest {
    private long cpuNanos;

    /** The first row is one of Lumen's groups, which used to save every 10 s or so. */
    @ParameterizedTest
    @CsvSource({
        "400, 40000, 250, 82",
        "400, 400000, 1000, 20",
        "400, 10, 1000, 27",
        "400, 10, 1, 300",
        "20, 40000, 250, 20",
        "1, 1000, 1, 132"
    })
    void theNextIsDueWhenTheWorkSinceHasPaidForItsBytes(
            long megabytes, int rowsASecond, long cpuMillisASecond, int seconds) {
        Simulation sim = new Simulation(1, SimClusters.of(List.of(), 0, 2, 0));
        Moment start = new Moment(1, 1, 1, Frontier.EMPTY);
        Run run = new Run(
                1, 1, List.of(), List.of(), start, Map.of(1L, 5_000_000L), List.of(), false, 0, null, 16, null, null);
        CheckpointPace pace = new CheckpointPace(sim.tool("run"), run, () -> cpuNanos);
        pace.tidied();
        pace.review();
        assertThat(pace.begin(true)).as("a holder saves").isFalse();
        assertThat(pace.begin(false)).as("a standby saves at once").isTrue();
        pace.paused();
        pace.wentOn(megabytes << 20);

        int waited = 0;
        do {
            sim.runFor(Duration.ofSeconds(1));
            waited++;
            cpuNanos += cpuMillisASecond * 1_000_000;
            pace.fed(rowsASecond);
            pace.review();
        } while (!pace.begin(false));

        assertThat(waited).isEqualTo(seconds);
    }
}
