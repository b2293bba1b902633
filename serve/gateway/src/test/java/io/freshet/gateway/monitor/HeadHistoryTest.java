package io.freshet.gateway.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeadHistoryTest {
    private static final long SECOND = 1_000_000_000;

    private final HeadHistory heads = new HeadHistory();

    @BeforeEach
    void commitAHundredASecondForTenMinutes() {
        for (int second = 0; second <= 600; second++) {
            heads.add(second * SECOND, Frontier.of("orders", 100L * second));
        }
    }

    @Test
    void anOldReportOfAReplicaThatKeptUpShowsNoLag() {
        assertThat(heads.lagMillis("orders", 59_700, 597 * SECOND)).isZero();
    }

    @Test
    void lagIsTheTimeSinceTheHeadPassedTheReplica() {
        assertThat(heads.lagMillis("orders", 56_950, 600 * SECOND)).isEqualTo(30_000);
        assertThat(heads.lagMillis("orders", 0, 600 * SECOND)).isEqualTo(Monitor.MEMORY.toMillis());
    }

    @Test
    void givesTheHeadAndItsRate() {
        assertThat(heads.head("orders")).isEqualTo(60_000);
        assertThat(heads.rate("orders")).isEqualTo(100);
        assertThat(heads.head("carriers")).isNull();
        assertThat(heads.rate("carriers")).isZero();
    }
}
