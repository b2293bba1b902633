package io.freshet.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private static final long TICK_NANOS = 500_000_000;
    private static final long STEP_NANOS = 100_000;

    @ParameterizedTest
    @CsvSource({"0.5, true", "0.1, true", "0.01, false", "0, false"})
    void aViewThatWasMovedOutSlowsWritersUnlessItIsHopeless(double shareThatItTakes, boolean isSlowed) {
        Pace pace = new Pace();
        for (long now = 0; now < 400 * TICK_NANOS && !pace.isLimited(); now += TICK_NANOS) {
            pace.committed(5000);
            pace.tightenUnlessHopeless(now, (long) (now * (1 - shareThatItTakes)));
        }
        assertThat(pace.isLimited()).isEqualTo(isSlowed);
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
                pace.committed(1);
                unreflected.add(now);
                written++;
                nextCommit = now + pace.book(now, 1);
            }
            if (now % (5 * STEP_NANOS) == 0) {
                unreflected.poll();
            }
            long lag = unreflected.isEmpty() ? 0 : now - unreflected.getFirst();
            worstLateLag = now > 400 * TICK_NANOS ? Math.max(worstLateLag, lag) : 0;
            if (now % TICK_NANOS == 0 && lag > 4 * TICK_NANOS) {
                pace.tighten(now, lag);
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
