package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepProgressTest {
    private static final long MS = 1_000_000;

    private long work;
    private final StepProgress progress = new StepProgress(() -> work);

    @ParameterizedTest
    @CsvSource({"50000, false", "10000, true", "10, true"})
    void aStepIsLateUnlessItsInputExplainsItsLength(int rowsAPass, boolean late) {
        progress.released(1, 2, 0);
        assertThat(progress.report(_ -> true, 20 * MS)).isEmpty();
        for (int millis = 0; millis < 2000; millis += 100) {
            progress.inputTaken(2, rowsAPass, millis * MS);
        }
        assertThat(progress.report(_ -> true, 2000 * MS)).contains(new StepProgress.Report(1, 2, late));
    }

    @ParameterizedTest
    @CsvSource({"20000, true", "200000, false"})
    void aStepOfTheUsualSizeGetsNoGraceHoweverHeavyTheLoad(int rows, boolean late) {
        long now = 0;
        for (int version = 1; version <= 100; version++, now += 40 * MS) {
            progress.released(version - 1, version, now);
            progress.inputTaken(version, 20_000, now);
            progress.computed(version, now + 30 * MS);
        }
        progress.released(100, 101, now);
        progress.inputTaken(101, rows, now);
        assertThat(progress.report(_ -> false, now + 300 * MS)).contains(new StepProgress.Report(100, 101, late));
    }

    @Test
    void workThatGoesOnAfterTheLastInputKeepsAStepInTime() {
        progress.released(1, 2, 0);
        progress.inputTaken(2, 1_000_000, 100 * MS);
        work++;
        assertThat(progress.report(_ -> true, 600 * MS)).contains(new StepProgress.Report(1, 2, false));
        assertThat(progress.report(_ -> true, 1200 * MS)).contains(new StepProgress.Report(1, 2, false));
        assertThat(progress.report(_ -> true, 1400 * MS)).contains(new StepProgress.Report(1, 2, true));
    }

    @Test
    void aStuckPassIsLateHoweverQuickTheOthersWereButAStoreThatTakesLongIsNot() {
        progress.released(1, 2, 0);
        progress.inputTaken(2, 1_000_000, 100 * MS);
        assertThat(progress.report(_ -> true, 1000 * MS)).contains(new StepProgress.Report(1, 2, true));
        progress.computed(2, 1100 * MS);
        assertThat(progress.report(_ -> true, 9000 * MS)).contains(new StepProgress.Report(1, 2, false));
        assertThat(progress.report(_ -> false, 9000 * MS)).isEmpty();
    }
}
