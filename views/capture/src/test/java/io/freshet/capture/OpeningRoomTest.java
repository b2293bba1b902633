package io.freshet.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpeningRoomTest {
    private static final long RESERVE = 1000;
    private static final long SCRATCH = 5000;
    private static final long BIG = 3000;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1));
    private final SimDisk disk =
            sim.node(sim.config().names(Role.WORKER).getFirst()).disk();

    @Test
    void scratchThatFilledTheDiskIsNotTakenForRoomAtAnyLaterStart() {
        disk.setCapacity(disk.usedBytes() + SCRATCH + 10);
        assertThat(new OpeningRoom(disk, RESERVE, SCRATCH).suffices(BIG)).isFalse();

        OpeningRoom restarted = new OpeningRoom(disk, RESERVE, 0);
        assertThat(restarted.suffices(BIG)).isFalse();
        assertThat(restarted.suffices(10)).isTrue();
        disk.setCapacity(disk.usedBytes() + SCRATCH + RESERVE);
        assertThat(restarted.suffices(BIG)).isTrue();

        restarted.forgetScratch();
        disk.setCapacity(disk.usedBytes() + RESERVE);
        assertThat(new OpeningRoom(disk, RESERVE, 0).suffices(BIG)).isTrue();
    }
}
