package io.freshet.cli.status;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatienceTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 0, 1, 0));
    private final SimNode command = sim.node("worker-1");
    private final Env env = command.start(its -> its);

    @ParameterizedTest
    @CsvSource({"5000, 1000", "800, 800", "-5000, 600"})
    void aDeadlineShortensTheWaitButNotBelowTheLeast(long deadlineMillis, long waitedMillis) {
        CompletableFuture<Boolean> settled = patience(ofMillis(deadlineMillis)).waitFor(_ -> {});

        sim.runFor(ofMillis(waitedMillis - 50));
        assertThat(settled).isNotDone();
        sim.runFor(ofMillis(100));
        assertThat(settled).isCompletedWithValue(false);
    }

    @Test
    void timeInWhichTheCommandDoesNotRunIsNoSilence() {
        CompletableFuture<Boolean> settled = patience(ofSeconds(2)).waitFor(_ -> {});

        starve(8);
        assertThat(settled).isNotDone();
        starve(8);
        assertThat(settled).isCompletedWithValue(false);
    }

    @Test
    void aQuestionThatMayHaveTimedOutMeanwhileIsAskedAgain() {
        AtomicInteger asked = new AtomicInteger();
        CompletableFuture<Boolean> settled = patience(ofSeconds(2)).waitFor(done -> {
            asked.incrementAndGet();
            env.schedule(ofMillis(100), done);
        });

        starve(1);
        sim.runFor(ofMillis(200));

        assertThat(asked).hasValue(2);
        assertThat(settled).isCompletedWithValue(true);
    }

    private Patience patience(Duration deadline) {
        return new Patience(env, ofMillis(600), ofSeconds(1), new Deadline(env.nanoTime() + deadline.toNanos()));
    }

    private void starve(int seconds) {
        for (int i = 0; i < seconds; i++) {
            sim.runFor(ofMillis(50));
            command.pause();
            sim.runFor(ofMillis(950));
            command.resume();
        }
    }
}
