package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LingeringTest {
    private static final long TENTH = 100_000_000;
    private static final long LONG = 30_000_000;

    private boolean isCrowded = true;
    private final Lingering lingering = new Lingering(() -> isCrowded);
    private long now;

    @Test
    void itLingersOnceForEachLongBacklog() {
        assertThat(tenthsHeld(3_000_000, _ -> true)).isZero();
        assertThat(tenthsHeld(LONG, _ -> true)).isEqualTo(50);
        assertThat(tenthsHeld(3_000_000, _ -> true)).isZero();
        assertThat(tenthsHeld(LONG, _ -> true)).isZero();
        assertThat(tenthsHeld(0, _ -> true)).isZero();
        assertThat(tenthsHeld(LONG, _ -> true)).isEqualTo(50);
    }

    @Test
    void itGoesOnSoonerWhereThereAreCores() {
        isCrowded = false;
        assertThat(tenthsHeld(LONG, _ -> true)).isEqualTo(15);
    }

    @Test
    void itGoesOnWhenItsHolderStops() {
        assertThat(tenthsHeld(LONG, tenth -> tenth <= 10)).isEqualTo(16);
    }

    /** Of the next ten seconds. */
    private long tenthsHeld(long backlogMicros, IntPredicate isHolderAtWork) {
        return IntStream.range(0, 100)
                .filter(tenth -> lingering.holds(backlogMicros, 0, isHolderAtWork.test(tenth), now += TENTH))
                .count();
    }
}
