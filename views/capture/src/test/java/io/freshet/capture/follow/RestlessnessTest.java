package io.freshet.capture.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestlessnessTest {
    private long nanos;
    private long moments;
    private final Restlessness restlessness = new Restlessness(() -> nanos, () -> moments);

    @Test
    void aMigrationStarvesItsSourceFromASecondOnUntilTheNextMoment() {
        for (int round = 0; round < 2; round++) {
            assertThat(Stream.generate(this::alterAnotherTable).limit(10)).containsOnly(false);
            assertThat(Stream.generate(this::alterAnotherTable).limit(10)).containsOnly(true);
            moments++;
        }
    }

    private boolean alterAnotherTable() {
        nanos += Duration.ofMillis(100).toNanos();
        return restlessness.onAnyAltered(nanos);
    }
}
