package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.protocol.Watch;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class OverrunTest {
    private final Overrun overrun = new Overrun();
    private long millis;

    /** Finishes ten steps a second, each with the lag in milliseconds that the function gives for the time since the call. */
    private boolean after(int seconds, LongUnaryOperator lag) {
        for (long start = millis; millis < start + seconds * 1000L; ) {
            millis += 100;
            overrun.stepFinished(millis * 1_000_000, lag.applyAsLong(millis - start) * 1000);
        }
        return overrun.holds(millis * 1_000_000);
    }

    @Test
    void aRunThatKeepsLosingGroundIsOverrunUntilItIsLevelAgain() {
        assertThat(after(10, _ -> 100)).isFalse();
        assertThat(after(10, time -> time / 2)).isTrue();
        assertThat(after(3, time -> 5000 - time)).isTrue();
        assertThat(after(1, _ -> 100)).isFalse();
    }

    @Test
    void workThatTheClockCausesSlowsNoWriterWhoeverIsTheLimit() {
        assertThat(after(10, time -> time / 2)).isTrue();
        for (boolean storesKeepUp : new boolean[] {true, false}) {
            millis += 1000;
            overrun.storesSeen(millis * 1_000_000, storesKeepUp);

            assertThat(overrun.reason(false)).isIn(Watch.OVERRUNS_BY_WRITES);
            assertThat(Watch.OVERRUNS_BY_WRITES).noneMatch(overrun.reason(true)::startsWith);
        }
    }

    @Test
    void itStaysOverrunThroughAStepOfMinutesUnlessItTakesInNothing() {
        after(10, time -> time / 2);
        for (int pass = 0; pass < 10; pass++) {
            millis += 20_000;
            assertThat(overrun.holds(millis * 1_000_000)).isTrue();
            overrun.inputTaken(millis * 1_000_000);
        }
        assertThat(overrun.holds((millis + 61_000) * 1_000_000)).isFalse();
    }

    @Test
    void catchingUpAfterAStallOrOneHugeStepIsNot() {
        after(3, _ -> 100);
        millis += 30_000;
        for (long lag = 30_000; lag > 0; lag -= 1000) {
            long start = lag;
            assertThat(after(1, time -> start - time)).isFalse();
        }
    }

    @Test
    void theStoresAreToBlameWhileTheyAreBehindMoreOftenThanNot() {
        for (long second = 1; second <= 60; second++) {
            overrun.storesSeen(second * 1_000_000_000, second > 30 || second % 3 == 0);
            assertThat(overrun.isOfStores()).as("second %d", second).isEqualTo(second < 39);
        }
    }

    @Test
    void norIsWaitingForAReplicaThatFallsBehind() {
        for (long lag = 0; lag < 30_000; lag += 500) {
            long start = lag;
            overrun.excuse();
            assertThat(after(1, time -> start + time / 2)).isFalse();
        }
    }
}
