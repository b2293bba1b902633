package io.freshet.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DrillsTest {
    @Test
    void aFaultIsUndoneOnceItsNodeAnswers() throws InterruptedException {
        CountDownLatch tries = new CountDownLatch(3);

        assertThatIOException()
                .isThrownBy(() -> Undo.persist(() -> {
                    tries.countDown();
                    if (tries.getCount() > 0) {
                        throw new IOException("no answer");
                    }
                }));

        assertThat(tries.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void nodesThatRestartOrFallSilentTakeNothingFromACount() {
        assertThat(Fencing.rise(
                        Map.of("steady", 5L, "restarted", 9L, "silent", 7L), Map.of("steady", 6L, "restarted", 2L)))
                .isEqualTo(3);
    }

    @Test
    void otherWorkersHandoversAreNotTheZombies() {
        List<String> scraped = List.of(
                "freshet_store_refused_deltas_total{node=\"s\",reason=\"stale_token\"} 9.0",
                "freshet_store_lease_events_total{event=\"fenced\",node=\"s\",worker=\"worker-1\"} 2.0",
                "freshet_store_lease_events_total{event=\"fenced\",node=\"s\",worker=\"worker-10\"} 7.0",
                "freshet_store_lease_events_total{event=\"granted\",node=\"s\",worker=\"worker-2\"} 3.0");
        Fencing.Counters own = Fencing.Counters.of("worker-1", scraped);
        Fencing.Counters all = Fencing.Counters.of("worker-1", scraped.subList(0, 1));

        assertThat(own.refusals().in(scraped).values()).containsExactly(2L);
        assertThat(own.leases().in(scraped)).isEmpty();
        assertThat(all.refusals().in(scraped).values()).containsExactly(9L);
    }

    @Test
    void onlyAProvedRefusalRaisesNoDoubt() {
        List<String> told = new ArrayList<>();
        Stage.Notes notes = new Stage.Notes() {
            @Override
            public void note(String event) {
                told.add("seen");
            }

            @Override
            public void doubt(String why) {
                told.add("doubt");
            }
        };

        Fencing.report(CompletableFuture.completedFuture(new Fencing(1, 0)), notes);
        Fencing.report(CompletableFuture.completedFuture(new Fencing(1, 1)), notes);
        Fencing.report(CompletableFuture.failedFuture(new IOException()), notes);

        assertThat(told).containsExactly("seen", "doubt", "doubt");
    }
}
