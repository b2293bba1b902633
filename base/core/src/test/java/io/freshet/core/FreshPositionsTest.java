package io.freshet.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreshPositionsTest {
    private static final long NOW = 1_800_000_000_000_000L;
    private static final long HOUR = 3_600_000_000L;

    @Test
    void underRightClocksLaterAttemptsGetLaterPositionsWhateverTheyKnow() {
        long first = FreshPositions.after(500, NOW);
        long second = FreshPositions.after(first + 500, NOW + HOUR);

        assertThat(second).isGreaterThan(first + 1_000_000_000);
        assertThat(FreshPositions.after(500, NOW + 2 * HOUR)).isGreaterThan(second + 1_000_000_000);
    }

    @Test
    void afterAClockThatWasAheadNoForgottenPositionComesAgain() {
        long known = FreshPositions.after(500, NOW + HOUR) + 500;
        long next = FreshPositions.after(known, NOW);

        assertThat(next).isGreaterThan(known + 1_000_000_000_000L);
        assertThat(FreshPositions.after(known, NOW + 60_000_000)).isGreaterThanOrEqualTo(next + 60_000_000);
    }
}
