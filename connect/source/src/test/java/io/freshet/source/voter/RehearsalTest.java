package io.freshet.source.voter;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.NodeStatus;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.source.TransactionResult;
import io.freshet.source.wire.WriterProtocol;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RehearsalTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final SimNode node = sim.node("s-1");

    @ParameterizedTest
    @CsvSource({"false, 5000, true", "false, 1000, false", "true, 5000, false"})
    void onlyABusyFollowerRehearsesThoroughlyAndOnlyOnce(boolean leads, long commitsPerSecond, boolean isThorough) {
        node.start(env -> {
            Rehearsals.start(
                    env, () -> new NodeStatus(true, leads, sim.elapsed().toSeconds() * commitsPerSecond, ""));
            return env;
        });
        sim.runFor(Duration.ofSeconds(20));
        // Each round sets a timer.
        long timers = node.usage().counts().timers();
        assertThat(timers).isBetween(isThorough ? 500L : 26L, isThorough ? 2000L : 100L);
        sim.runFor(Duration.ofSeconds(100));
        assertThat(node.usage().counts().timers() - timers).isLessThan(110);
    }

    @Test
    void itsRequestsChangeRowsAndLeaveNothingOnDisk() {
        WriterProtocol.Reply last = sim.await(done -> node.start(env -> {
            Rehearsal.start(env, 5000, done);
            return env;
        }));

        assertThat(last).isInstanceOfSatisfying(WriterProtocol.Done.class, done -> {
            // The first changes are of rows that were never inserted.
            assertThat(done.position()).isEqualTo(4000);
            assertThat(done.effects())
                    .extracting(TransactionResult.Effect::count)
                    .containsOnly(1L);
        });
        assertThat(node.disk().list("")).allMatch(stamp -> stamp.startsWith("format-"));
    }
}
