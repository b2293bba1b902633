package io.freshet.checker.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class FootprintsTest {
    @Test
    void aPlateauWithASpikeIsLevel() {
        assertThat(hour(minute -> minute == 55 ? 9000 : 1000, minute -> 100 * Math.min(minute, 15))
                        .areLevel())
                .isTrue();
    }

    @Test
    void steadyGrowthOfMemoryOrDiskIsNot() {
        assertThat(hour(minute -> 1000 + 20 * minute, _ -> 1000).areLevel()).isFalse();
        assertThat(hour(_ -> 1000, minute -> 100 * minute).areLevel()).isFalse();
    }

    private static Footprints hour(LongUnaryOperator memory, LongUnaryOperator disk) {
        Footprints footprints = new Footprints();
        for (long minute = 0; minute < 60; minute++) {
            footprints.add(
                    Duration.ofMinutes(minute),
                    new Footprint(
                            new TreeMap<>(Map.of("source", memory.applyAsLong(minute))),
                            new TreeMap<>(Map.of("source", disk.applyAsLong(minute)))));
        }
        return footprints;
    }
}
