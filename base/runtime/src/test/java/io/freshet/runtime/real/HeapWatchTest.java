package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapWatchTest {
    private final List<Long> collectedAt = new ArrayList<>();
    private long live;
    private long garbage;
    private final HeapWatch watch = new HeapWatch(100, () -> live + garbage, () -> {
        collectedAt.add(live + garbage);
        garbage = 0;
    });

    private void litter(int amount) {
        for (int i = 0; i < amount; i++) {
            garbage++;
            watch.run();
        }
    }

    @Test
    void garbageIsCollectedAtThePlan() {
        live = 20;
        litter(200);
        assertThat(collectedAt).containsExactly(101L, 101L);
    }

    @Test
    void aBigRequestIsNotCollectedAgainAndAgainAndThePlanHoldsAfterIt() {
        live = 200;
        litter(150);
        assertThat(collectedAt).containsExactly(201L);

        live = 20;
        garbage = 0;
        litter(100);
        assertThat(collectedAt).containsExactly(201L, 101L);
    }
}
