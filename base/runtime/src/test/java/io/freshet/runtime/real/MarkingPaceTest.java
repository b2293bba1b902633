package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarkingPaceTest {
    private static final long SECOND = 1_000_000_000L;

    private MarkingPace pace = pace(0);
    private long afterMixed;

    /** Room is given only within the plan. */
    private static MarkingPace pace(long plannedMb) {
        return new MarkingPace(2000L << 20, plannedMb << 20, 64 << 20, -60 * SECOND);
    }

    private boolean young(long oldMb, long second) {
        return pace.begins(oldMb << 20, afterMixed, second * SECOND);
    }

    private boolean mixed(long oldMb, long second) {
        afterMixed = oldMb << 20;
        return young(oldMb, second);
    }

    private void endCycle(long oldMb) {
        pace.ended(oldMb << 20, 0);
        assertThat(young(oldMb, 0)).isFalse();
        assertThat(young(oldMb, 0)).isFalse();
    }

    @Test
    void itMarksOnceTheHeapHasGrownBeyondWhatTheLastCycleLeft() {
        endCycle(500);
        assertThat(mixed(400, 1)).isFalse();
        assertThat(young(450, 2)).isFalse();
        assertThat(young(470, 3)).isTrue();
        assertThat(young(600, 4)).as("while it marks").isFalse();
    }

    @Test
    void aHalfFullHeapThatDoesNotGrowRests() {
        endCycle(1000);
        assertThat(young(1000, 5)).isFalse();
    }

    @Test
    void aHeapThatBeginsToGrowFastGetsRoomAtOnce() {
        pace = pace(1500);
        endCycle(500);
        assertThat(mixed(498, 1)).isFalse();
        assertThat(pace.freePercent()).isZero();

        assertThat(mixed(570, 2)).as("amid the mixed collections").isTrue();
        assertThat(pace.freePercent()).isBetween(20, 30);
    }

    @Test
    void aNodeThatIsLoadingMarksOnlyACrowdedHeap() {
        for (int oldMb = 100; oldMb < 900; oldMb += 100) {
            assertThat(young(oldMb, -55)).isFalse();
        }
        assertThat(young(1000, -55)).isTrue();
    }

    @Test
    void garbageIsFoundWithoutGrowthAfterARest() {
        endCycle(500);
        assertThat(young(500, 9)).isFalse();
        assertThat(young(500, 11)).isTrue();
    }

    @Test
    void aCrowdedHeapIsMarkedAgainAsSoonAsItsMixedCollectionsAreOver() {
        endCycle(1500);
        assertThat(mixed(1510, 1)).isFalse();
        assertThat(mixed(1520, 1)).isFalse();
        assertThat(young(1520, 1)).isTrue();
    }
}
