package io.freshet.worker;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepLengthTest {
    private final StepLength length = new StepLength(ofMillis(40));
    private long now;

    @Test
    void oneLongStepChangesNothing() {
        steps(10, 10, 30_000, 10);
        assertThat(length.isLong()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 700, 5000})
    void twoLongStepsDo(int millis) {
        steps(millis, millis);
        assertThat(length.isLong()).isTrue();
    }

    private void steps(int... millis) {
        for (int each : millis) {
            now += each * 1_000_000L;
            length.end(now);
        }
    }
}
