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
        assertThat(length.leap()).isEqualTo(16);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 700, 5000})
    void aLeapOutrunsLongSteps(int millis) {
        steps(millis, millis);
        assertThat(length.isLong()).isTrue();
        assertThat(length.leap() * 40).isGreaterThan(2 * millis);
    }

    private void steps(int... millis) {
        for (int each : millis) {
            now += each * 1_000_000L;
            length.end(now);
        }
    }
}
