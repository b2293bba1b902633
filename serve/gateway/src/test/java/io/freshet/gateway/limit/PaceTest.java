package io.freshet.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private static final long TICK_NANOS = 500_000_000;
    private static final long STEP_NANOS = 100_000;
    private static final long TABLE = 1;
    private static final long OTHER_TABLE = 2;

    @ParameterizedTest
    @CsvSource({"0.5, true", "0.1, true", "0.01, false", "0, false"})
    void aViewThatWasMovedOutSlowsWritersUnlessItIsHopeless(double shareThatItTakes, boolean isSlowed) {
        Pace pace = new Pace();
        for (long now = 0; now < 400 * TICK_NANOS && !pace.isLimited(); now += TICK_NANOS) {
            pace.committed(TABLE, 5000);
            pace.tightenUnlessHopeless(now, (long) (now * (1 - shareThatItTakes)), Set.of(TABLE));
        }
        assertThat(pace.isLimited()).isEqualTo(isSlowed);
    }

    @Test
    void aTableThatTheViewDoesNotReadIsNeitherSlowedNorCounted() {
        Pace pace = new Pace();
        long now = 0;
        for (; !pace.isLimited() && now < 400 * TICK_NANOS; now += TICK_NANOS) {
            pace.committed(TABLE, 100);
            pace.committed(OTHER_TABLE, 5000);
            pace.tighten(now, now / 2, Set.of(TABLE));
        }
        assertThat(pace.slows(TABLE)).isTrue();
        assertThat(pace.slows(OTHER_TABLE)).isFalse();
        var _ = pace.book(now, 100);
        assertThat(Duration.ofNanos(pace.book(now, 1).nanosOff(now))).isGreaterThan(Duration.ofSeconds(1));
    }

    @Test
    void writersAreLetGoOnceAViewThatWasMovedOutLosesGroundThoughTheyAreSlowed() {
        Pace pace = new Pace();
        long lastSlowed = -1;
        for (long now = 0; now < 400 * TICK_NANOS; now += TICK_NANOS) {
            pace.committed(TABLE, pace.isLimited() ? 1000 : 5000);
            pace.tightenUnlessHopeless(now, now / 2, Set.of(TABLE));
            lastSlowed = pace.isLimited() ? now : lastSlowed;
        }
        assertThat(lastSlowed).isBetween(0L, 60 * TICK_NANOS);
    }

    /** Eight writers each commit 3,000 rows every two seconds, and their view stands still for a while. */
    @ParameterizedTest
    @CsvSource({"5, 3", "20, 6"})
    void writersOfWideCommitsGoOnSoonAfterTheViewIsLevel(int secondsOverrun, int mostSecondsAfter) {
        Pace pace = new Pace();
        long overrunAt = 21 * TICK_NANOS;
        long levelAt = overrunAt + 2L * secondsOverrun * TICK_NANOS;
        long[] nextAt = new long[8];
        Pace.Turn[] turns = new Pace.Turn[8];
        long lastWait = 0;
        for (long now = 0; now < levelAt + 120 * TICK_NANOS; now += TICK_NANOS) {
            for (int writer = 0; writer < turns.length; writer++) {
                if (turns[writer] == null && now >= nextAt[writer]) {
                    turns[writer] = pace.book(now, 3000);
                }
                if (turns[writer] != null && turns[writer].nanosOff(now) == 0) {
                    pace.committed(TABLE, 3000);
                    turns[writer] = null;
                    nextAt[writer] = now + 4 * TICK_NANOS;
                } else if (turns[writer] != null && now - nextAt[writer] >= 4 * TICK_NANOS) {
                    lastWait = now;
                }
            }
            if (now >= overrunAt && now < levelAt) {
                pace.tighten(now, now - overrunAt + 4 * TICK_NANOS, Set.of(TABLE));
            } else {
                pace.relax(now);
            }
        }
        assertThat(lastWait).as("they were slowed").isGreaterThan(overrunAt);
        assertThat(Duration.ofNanos(lastWait - levelAt))
                .as("the last wait of over two seconds")
                .isLessThanOrEqualTo(Duration.ofSeconds(mostSecondsAfter));
    }

    /** A writer that could commit 10,000 rows a second, to a view that gets through a fifth of that. */
    @Test
    void aWriterIsHeldToWhatItsViewCanTakeAndThenLetGo() {
        Pace pace = new Pace();
        Deque<Long> unreflected = new ArrayDeque<>();
        long nextCommit = 0;
        long written = 0;
        long worstLateLag = 0;
        long now = 0;
        for (; now < 600 * TICK_NANOS; now += STEP_NANOS) {
            if (now >= nextCommit) {
                pace.committed(TABLE, 1);
                unreflected.add(now);
                written++;
                nextCommit = now + pace.book(now, 1).nanosOff(now);
            }
            if (now % (5 * STEP_NANOS) == 0) {
                unreflected.poll();
            }
            long lag = unreflected.isEmpty() ? 0 : now - unreflected.getFirst();
            worstLateLag = now > 400 * TICK_NANOS ? Math.max(worstLateLag, lag) : 0;
            if (now % TICK_NANOS == 0 && lag > 4 * TICK_NANOS) {
                pace.tighten(now, lag, Set.of(TABLE));
            } else if (now % TICK_NANOS == 0) {
                pace.relax(now);
            }
        }
        assertThat(written / 300).as("rows a second").isBetween(1800L, 2100L);
        assertThat(Duration.ofNanos(worstLateLag)).isLessThan(Duration.ofSeconds(6));

        pace.relax(now + 100 * TICK_NANOS);
        assertThat(pace.isLimited()).isFalse();
    }
}
