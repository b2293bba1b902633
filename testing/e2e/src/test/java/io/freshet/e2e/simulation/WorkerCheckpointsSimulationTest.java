package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every worker is lost at once. The other simulations take checkpoints too, and go on from them under random faults. */
class WorkerCheckpointsSimulationTest {
    enum Harm {
        NONE,
        POWER_LOSS,
        WIPED,
        DAMAGED
    }

    @ParameterizedTest
    @EnumSource
    void aGroupGoesOnFromItsCheckpointOrIsRebuilt(Harm harm) {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 8), seed -> {
            Scenario scenario = new Scenario(
                    seed,
                    (int) (seed % 2),
                    config -> config.withSetting("worker.checkpoint_seconds", 1)
                            .withSetting("placement.patience_ms", "1h"));
            Simulation sim = scenario.sim;
            sim.runFor(Duration.ofSeconds(4));
            // The clients create views too, and a new group is always filled.
            scenario.loaded = false;
            sim.runFor(Duration.ofSeconds(15));
            List<SimNode> workers =
                    sim.config().names(Role.WORKER).stream().map(sim::node).toList();
            workers.forEach(worker -> strike(worker, harm));
            sim.runFor(Duration.ofSeconds(1));
            workers.forEach(SimNode::restart);
            sim.runFor(Duration.ofSeconds(10));
            sim.runUntil(scenario::isSettled);

            List<Boolean> filled = scenario.load().stream()
                    .filter(run -> run.leased() && run.ready())
                    .map(run ->
                            run.ranges().stream().anyMatch(range -> range.load().filledRows() > 0))
                    .toList();
            if (harm != Harm.POWER_LOSS) {
                assertThat(filled).as("whether the holders read a snapshot").containsOnly(harm != Harm.NONE);
            }
            scenario.loaded = true;
            scenario.check();
        });
    }

    private static void strike(SimNode worker, Harm harm) {
        switch (harm) {
            case NONE -> worker.kill();
            case POWER_LOSS -> worker.losePower();
            case WIPED -> {
                worker.kill();
                worker.disk().wipe();
            }
            case DAMAGED -> {
                worker.kill();
                worker.disk().list("checkpoints").stream()
                        .filter(name -> name.endsWith("pages"))
                        .forEach(name -> worker.disk().flipBit("checkpoints/" + name));
            }
        }
    }
}
