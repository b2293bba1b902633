package io.freshet.controller.moments;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.protocol.ControllerCalls.KeepAwaited;
import io.freshet.controller.protocol.Schedule;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AwaitedMomentsTest {
    private final AwaitedMoments awaited = new AwaitedMoments();
    private Schedule.StillAwaited told = new Schedule.StillAwaited(0, new long[0]);

    @Test
    void onlyMarksThatAreRenewedLast() {
        LongStream.of(1, 2, 3).forEach(awaited::mark);
        pass(5, 2);
        assertThat(excluded()).isEmpty();
        pass(100, 2);
        assertThat(excluded()).containsExactly(1, 3);
    }

    @Test
    void runsAreToldOfAMarkThatAPausedGatewayRenewsLate() {
        LongStream.of(1, 2, 3).forEach(awaited::mark);
        pass(100);
        assertThat(excluded()).containsExactly(1, 2, 3);
        pass(1, 3);
        assertThat(excluded()).containsExactly(1, 2);
    }

    private void pass(int periods, long... renewed) {
        for (int i = 0; i < periods; i++) {
            LongStream.of(renewed).forEach(awaited::mark);
            told = awaited.tick(KeepAwaited.PERIOD).orElse(told);
        }
    }

    private long[] excluded() {
        return LongStream.rangeClosed(1, 4).filter(told::excludes).toArray();
    }
}
