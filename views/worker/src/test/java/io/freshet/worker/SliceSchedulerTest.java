package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Pool.Priority;
import io.freshet.runtime.real.NettyEnv;
import io.freshet.sim.SimClusters;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On real threads, since the simulator never runs two tasks at once. */
class SliceSchedulerTest {
    private static final int SLICES = 8;
    private static final long BIG_BYTES = 64 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    private final NettyEnv loop =
            NettyEnv.tool(SimClusters.of(List.of(), 0, 1, 0), "range", outcome::completeExceptionally);

    @AfterEach
    void close() {
        loop.close();
    }

    @ParameterizedTest
    @EnumSource
    void everySliceEndsEachRoundOnceBeforeAnyBeginsTheNext(Priority priority) {
        int[] done = new int[SLICES];
        run(0, priority, new SliceScheduler.Job() {
            private int round;

            @Override
            public void work(int slice) {
                assertThat(done[slice]++).isEqualTo(round);
            }

            @Override
            public OptionalLong nextRound() {
                assertThat(done).containsOnly(++round);
                return round < 200 ? OptionalLong.of(round % 3 == 0 ? 0 : BIG_BYTES) : OptionalLong.empty();
            }
        });

        assertThat(outcome).succeedsWithin(PATIENCE);
        assertThat(done).containsOnly(200);
    }

    @Test
    void aBigRoundGetsEveryCoreAndLeavesTheLoopFree() {
        Phaser together = new Phaser(Math.min(SLICES, loop.pool().threads()));
        run(BIG_BYTES, Priority.BULK, slice -> {
            assertThat(loop.inLoop()).isFalse();
            if (slice < together.getRegisteredParties()) {
                together.arriveAndAwaitAdvance();
            }
        });

        assertThat(outcome).succeedsWithin(PATIENCE);
    }

    @Test
    void aSliceThatFailsEndsTheJob() {
        run(BIG_BYTES, Priority.BULK, new SliceScheduler.Job() {
            @Override
            public void work(int slice) {
                if (slice == 5) {
                    throw new IllegalStateException("broken");
                }
            }

            @Override
            public OptionalLong nextRound() {
                throw new AssertionError("another round began");
            }
        });

        assertThat(outcome).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("broken");
    }

    private void run(long bytes, Priority priority, SliceScheduler.Job job) {
        loop.execute(() -> new SliceScheduler(loop, SLICES, outcome::completeExceptionally)
                .run(job, bytes, priority, () -> {
                    assertThat(loop.inLoop()).isTrue();
                    outcome.complete(true);
                }));
    }
}
