package io.freshet.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DraftProgressTest {
    @ParameterizedTest
    @CsvSource({"100, 10, true, true", "2500, 700, false, true", "18000, 6000, false, true", "18000, 10, false, false"})
    void aDraftSwitchesOnceItIsAsCloseAsItsStepsAllow(long lagMillis, long stepMillis, boolean atOnce, boolean later) {
        DraftProgress progress = new DraftProgress();

        assertThat(progress.hasCaughtUp(1, at(0), at(lagMillis), stepMillis * 1000))
                .isEqualTo(atOnce);
        assertThat(progress.hasCaughtUp(1, at(30_000), at(30_000 + lagMillis), stepMillis * 1000))
                .isEqualTo(later);
    }

    private static Moment at(long millis) {
        return new Moment(millis + 1, 0, millis * 1000, Frontier.EMPTY);
    }
}
