package io.freshet.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.health.Health;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first of nine workers loses packets. Three others have work too, and the rest are idle. */
class SickWorkersTest {
    private static final Health LOSSY = new Health(1, 0, 5);

    @ParameterizedTest
    @CsvSource({
        "1000000, 900000, true, false",
        "1000000, 200000, false, false",
        "1000000, 900000, false, true",
        "5000, 0, false, true"
    })
    void aLoadedWorkerIsSickOnlyBesideOthersThatCarryAsMuch(
            long ownRows, long othersRows, boolean othersLoseToo, boolean isSick) {
        List<WorkerId> live = IntStream.range(0, 9)
                .mapToObj(number -> new WorkerId("worker-" + number, 1, null))
                .toList();
        WorkerId first = live.getFirst();
        List<WorkerId> others = live.subList(1, 4);
        SickWorkers sick = new SickWorkers();
        sick.heard(first, LOSSY);
        others.forEach(other -> sick.heard(other, othersLoseToo ? LOSSY : Health.WELL));
        for (int second = 0; second < 10; second++) {
            sick.review(
                    live,
                    worker -> worker.equals(first) ? ownRows : others.contains(worker) ? othersRows : 0,
                    Duration.ofSeconds(second));
        }
        assertThat(sick.contains(first)).isEqualTo(isSick);
    }
}
