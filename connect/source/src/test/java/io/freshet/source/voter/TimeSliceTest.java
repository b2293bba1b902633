package io.freshet.source.voter;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.ForwardingEnv;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    private static final long MILLISECOND = 1_000_000;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private long now;
    private long spentOnLong;
    private final TimeSlice slice = new TimeSlice(new ForwardingEnv(sim.tool("primary")) {
        @Override
        public long nanoTime() {
            return now;
        }
    });

    @Test
    void longJobsGetAQuarterOfALoopAtWhichRequestsQueue() {
        slice.postpone(() -> {});
        for (int round = 0; round < 1000; round++) {
            now += 3 * MILLISECOND;
            slice.serveLong(this::takeTurn);
        }
        assertThat((double) spentOnLong / (double) now).isBetween(0.24, 0.26);
    }

    @Test
    void stagingTheirPiecesIsPartOfThatShare() {
        slice.postpone(() -> {});
        for (int round = 0; round < 1000; round++) {
            now += 3 * MILLISECOND;
            slice.serveLong(this::takeTurn);
            slice.chargeLong(spend(MILLISECOND / 2));
        }
        assertThat((double) spentOnLong / (double) now).isBetween(0.24, 0.26);
    }

    @Test
    void withNoQueueTheyGetATurnInEveryRoundAndSaveLittleUp() {
        for (int round = 0; round < 100; round++) {
            slice.serveLong(this::takeTurn);
        }
        assertThat(spentOnLong).isEqualTo(10 * MILLISECOND);

        now += 1000 * MILLISECOND;
        slice.serveLong(this::takeTurn);
        assertThat(spentOnLong).isEqualTo(12 * MILLISECOND);
    }

    private boolean takeTurn() {
        spend(MILLISECOND / 10);
        return true;
    }

    private long spend(long nanos) {
        now += nanos;
        spentOnLong += nanos;
        return nanos;
    }
}
