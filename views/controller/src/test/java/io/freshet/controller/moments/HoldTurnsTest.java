package io.freshet.controller.moments;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldTurnsTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("a"), 1, 1, 1));
    private final Env env = sim.tool("controller");
    private final HoldTurns turns = new HoldTurns(env, this::request, this::hold);
    private final List<Duration> ends = new ArrayList<>();
    private Duration held = Duration.ZERO;

    /** Going by the last turn alone, the longest gap would be 315 ms. */
    @Test
    void aSlowTurnIsPaidForByMany() {
        env.execute(this::request);
        sim.runFor(Duration.ofSeconds(60));

        assertThat((double) held.toNanos() / (double) sim.elapsed().toNanos()).isBetween(0.095, 0.101);
        for (int turn = 1; turn < ends.size(); turn++) {
            assertThat(ends.get(turn).minus(ends.get(turn - 1))).isLessThan(Duration.ofMillis(240));
        }
    }

    private void request() {
        turns.request(List.of());
    }

    private void hold() {
        Duration took = Duration.ofMillis(ends.size() % 10 == 9 ? 60 : 15);
        env.schedule(took, () -> {
            held = held.plus(took);
            ends.add(sim.elapsed());
            turns.taken(took);
        });
    }
}
