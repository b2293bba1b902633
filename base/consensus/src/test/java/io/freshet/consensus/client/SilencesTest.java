package io.freshet.consensus.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilencesTest {
    @ParameterizedTest
    @CsvSource({"1, false, false", "1, true, true", "12, false, true"})
    void aPauseOrACutCountsButABusyLoopDoesNot(int ticks, boolean isPaused, boolean counts) {
        Silences silences = new Silences(0, Duration.ofMillis(250));
        long now = SECONDS.toNanos(3);
        for (int i = 0; i < ticks; i++) {
            silences.tick();
        }
        silences.hear(now);
        if (isPaused) {
            silences.notePause(0, false);
        }
        silences.end(now);

        assertThat(silences.hasHeldUp(new Requester(0, 0, now), now)).isEqualTo(counts);
    }
}
