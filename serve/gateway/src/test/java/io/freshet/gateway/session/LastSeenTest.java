package io.freshet.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The loop is paused from the first second to the fifth. */
class LastSeenTest {
    private final LastSeen seen = new LastSeen(0);
    private long total;
    private long looked;

    @Test
    void aClientThatGoesOnWritingIsSeenSoonAfterAPause() {
        receive(0, 1000, 100);

        assertThat(receive(5000, 5100, 100)).isLessThanOrEqualTo(1000);
        assertThat(receive(5100, 5500, 100)).isGreaterThan(5000);
    }

    @Test
    void whatAProxyCanHaveStoredShowsNothing() {
        receive(0, 1000, 100);

        assertThat(receive(5000, 15_000, 2000)).isLessThanOrEqualTo(1000);
    }

    @Test
    void aLongerFloodShowsThatItsClientOutlastedThePause() {
        receive(0, 1000, 20_000);

        assertThat(receive(5000, 15_000, 20_000)).isGreaterThan(5000);
    }

    private long receive(long fromMillis, long toMillis, long bytesPerMilli) {
        for (long millis = fromMillis; millis < toMillis; millis++) {
            total += bytesPerMilli;
            seen.noteInput(total, MILLISECONDS.toNanos(looked), MILLISECONDS.toNanos(millis));
            looked = millis - millis % Pauses.PERIOD.toMillis();
        }
        return NANOSECONDS.toMillis(seen.nanos());
    }
}
