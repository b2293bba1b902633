package io.freshet.runtime.roll;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeardTest {
    private static Heard every(int seconds) {
        return new Heard(0, new Vitals(new NodeStatus(true, false, 0, ""), 0, 0, 0, 0, 0, List.of(), seconds));
    }

    @Test
    void aHeartbeatIsOverdueOnlyAfterItsOwnPeriod() {
        long twoSeconds = Duration.ofSeconds(2).toNanos();

        assertThat(every(1).isOverdue(twoSeconds)).isTrue();
        assertThat(every(3).isOverdue(twoSeconds)).isFalse();
        assertThat(every(3).isOverdue(2 * twoSeconds)).isTrue();
    }
}
