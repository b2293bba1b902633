package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.store.protocol.Publishing.LongStep;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandbyPauseTest {
    private static final long TICK_NANOS = 50_000_000;

    private final StandbyPause pause = new StandbyPause(0);
    private long now;
    private long version = 10;

    @Test
    void itWaitsThroughABurstAndALittleLonger() {
        assertThat(longStep(20)).isEqualTo(10);
        assertThat(smallSteps(55)).isEqualTo(10);
        assertThat(smallSteps(10)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void itGoesOnAsSoonAsTheHolderIsLateOrSilent() {
        longStep(20);
        assertThat(pause.limit(null, 10, now)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void itStopsLingeringWhenTheStoresStandStill() {
        longStep(10);
        assertThat(smallSteps(2)).isEqualTo(10);
        assertThat(pause.limit(null, version, now + 7 * TICK_NANOS)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void itLingersAgainIfTheyWereOnlyHeldUp() {
        longStep(10);
        smallSteps(2);
        now += 7 * TICK_NANOS;
        assertThat(pause.limit(null, version, now)).isEqualTo(Long.MAX_VALUE);
        assertThat(smallSteps(1)).isEqualTo(10);
    }

    @Test
    void itStaysOneStepBehindAHolderWhoseStepsAreAllLong() {
        IntStream.range(0, 9).forEach(_ -> longStep(10));
        for (int step = 0; step < 60; step++) {
            assertThat(longStep(10)).isEqualTo(version - 1);
        }
    }

    /** Gives the limit just before the step is applied. */
    private long longStep(int ticks) {
        long limit = 0;
        for (int tick = 1; tick <= ticks; tick++) {
            now += TICK_NANOS;
            limit = pause.limit(new LongStep(version, version + 1, false, tick), version, now);
        }
        version++;
        return limit;
    }

    private long smallSteps(int count) {
        long limit = 0;
        for (int step = 0; step < count; step++) {
            now += TICK_NANOS;
            limit = pause.limit(null, ++version, now);
        }
        return limit;
    }
}
