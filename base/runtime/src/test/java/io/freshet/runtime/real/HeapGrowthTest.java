package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapGrowthTest {
    private static final long MB = 1 << 20;

    private final HeapGrowth growth = new HeapGrowth(3000 * MB, 64 * MB, 0);
    private long oldBytes;
    private long nanos;

    private long roomAfter(int seconds, long mbASecond) {
        for (int collection = 0; collection < 10 * seconds; collection++) {
            oldBytes += mbASecond * MB / 10;
            nanos += 100_000_000;
            growth.collected(oldBytes, nanos);
        }
        return growth.roomBytes() / MB;
    }

    @Test
    void roomFollowsTheGrowthAndGoesSomeTimeAfterIt() {
        assertThat(roomAfter(60, 5)).isZero();
        assertThat(roomAfter(5, 100)).isBetween(270L, 280L);
        assertThat(roomAfter(3, 0)).isGreaterThan(150);
        assertThat(roomAfter(20, 0)).isZero();
        assertThat(growth.freePercent()).isZero();
    }

    @Test
    void roomStaysWithinThePlan() {
        assertThat(roomAfter(2, 1000)).isEqualTo(500);
        assertThat(roomAfter(1, 800)).isBetween(130L, 140L);
        assertThat(roomAfter(1, 300)).isZero();
    }
}
