package io.freshet.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.gateway.async.Job;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeptInputsTest {
    @Test
    void aRunThatFailsGivesBackItsMemoryAndNoOther() {
        Job job = new Job(new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0)).tool("gateway"));
        job.memory().add(100);

        CompletableFuture<?> run = KeptInputs.of(job).tryOut(job, () -> {
            job.memory().add(1000);
            return CompletableFuture.failedFuture(new IllegalStateException());
        });

        assertThat(run).isCompletedExceptionally();
        assertThat(job.memory().bytes()).isEqualTo(100);
    }
}
