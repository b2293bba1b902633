package io.freshet.postgres.decode;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartPaceTest {
    private static final int ROWS = 2_000_000;
    private static final int MICROS_TO_SEND = 4;
    private static final long CLOCKS_APART = 1_000_000_000;

    /** The server stops while so many rows are unread. The reader takes a microsecond for each. */
    @ParameterizedTest
    @CsvSource({"100000, 1.01, 300", "4000, 1.2, 1000", "1000, 1.5, 3000"})
    void pausesAreLongButSeldomStopTheServer(int buffered, double mostSlowdown, int mostPauses) {
        PartPace pace = new PartPace();
        long[] readAt = new long[ROWS];
        long sent = 0;
        long now = 0;
        int pauses = 0;
        for (int row = 0; row < ROWS; row++) {
            sent = Math.max(sent + MICROS_TO_SEND, row < buffered ? 0 : readAt[row - buffered]);
            now = Math.max(now, sent) + 1;
            readAt[row] = now;
            long pause = pace.onMessage(sent + CLOCKS_APART, now);
            now += pause;
            pauses += pause > 0 ? 1 : 0;
        }
        assertThat((double) now / ROWS / MICROS_TO_SEND).isLessThan(mostSlowdown);
        assertThat(pauses).isBetween(100, mostPauses);
    }
}
