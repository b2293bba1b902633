package io.freshet.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicksTest {
    private static final long SECOND = 1_000_000_000;

    private final Ticks ticks = new Ticks(Duration.ofMillis(5), 0);
    private final SplittableRandom random = new SplittableRandom(1);
    private long now;

    @ParameterizedTest
    @ValueSource(ints = {1000, 40_000})
    void clientsThatComeAtTheirOwnPaceShareTicks(int perSecond) {
        assertThat(shareInTicks(60, 100, poisson(perSecond))).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 40_000})
    void ticksOutlastTheCollectorsPauses(int perSecond) {
        LongUnaryOperator arrivals = poisson(perSecond);
        long[] due = {0};
        LongUnaryOperator answers = tick -> {
            due[0] += arrivals.applyAsLong(tick);
            long pauseLeft = 40_000_000 - due[0] % 330_000_000;
            return Math.max(0, due[0] + Math.max(0, pauseLeft) - now);
        };
        assertThat(shareInTicks(60, 100, answers)).isGreaterThan(0.9);
        assertThat(ticks.slowClients()).isFalse();
    }

    @Test
    void notIfTheyAreTooFewToShareOne() {
        assertThat(shareInTicks(60, 100, poisson(100))).isZero();
    }

    @Test
    void oneClientAloneNeverWaits() {
        assertThat(shareInTicks(60, 1, poisson(5000))).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 16, 256})
    void clientsThatWaitForTheirAnswersAreSeldomSlowed(int clients) {
        long roundTrip = 3_500_000;
        assertThat(shareInTicks(60, clients, tick -> Math.max(roundTrip, tick) / clients))
                .isLessThan(0.05);
        assertThat(ticks.slowClients()).isTrue();
    }

    @Test
    void ticksEndWithTheLoad() {
        shareInTicks(5, 100, poisson(40_000));
        now += SECOND / 10;
        shareInTicks(1, 1, poisson(100));
        assertThat(ticks.nanos(now)).isZero();
    }

    private LongUnaryOperator poisson(int perSecond) {
        return _ -> (long) (random.nextExponential() * SECOND / perSecond);
    }

    /** @param gap the time to the next request, given the tick */
    private double shareInTicks(int seconds, int clients, LongUnaryOperator gap) {
        long ticking = 0;
        for (long end = now + seconds * SECOND, i = 0; now < end; i++) {
            ticks.note(i % clients);
            long tick = ticks.nanos(now);
            long step = gap.applyAsLong(tick);
            now += step;
            ticking += tick == 0 ? 0 : step;
        }
        return (double) ticking / (seconds * SECOND);
    }
}
