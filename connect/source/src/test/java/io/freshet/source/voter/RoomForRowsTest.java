package io.freshet.source.voter;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Heap;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.execute.ReturnedRows;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoomForRowsTest {
    private static final long CROWD = Heap.BYTES / 10;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 0, 1, 0));
    private final ReturnedRows returned = new ReturnedRows(Long.MAX_VALUE);
    private int retries;
    private final RoomForRows room = new RoomForRows(sim.tool("primary"), returned, () -> retries++);

    @Test
    void aRequestWaitsUntilTheRowsOfOthersAreSentButNotForAStalledReader() {
        assertThat(room.mustWait()).isFalse();
        returned.hold(CROWD);
        assertThat(room.mustWait()).isTrue();
        sim.runFor(ofSeconds(4));
        assertThat(room.mustWait()).isTrue();

        returned.release(CROWD);
        retries = 0;
        sim.runFor(ofSeconds(4));
        assertThat(retries).isOne();
        assertThat(room.mustWait()).isFalse();

        returned.hold(CROWD);
        assertThat(room.mustWait()).isTrue();
        sim.runFor(ofSeconds(6));
        assertThat(room.mustWait()).isFalse();
    }
}
