package io.freshet.consensus;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.sim.FaultInjector;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Run more with {@code -Dseeds=10000}, or one with {@code -DfirstSeed=N -Dseeds=1}. */
class RandomFaultsTest {
    @Test
    void nothingIsLostRepeatedOrReadStale() {
        long first = Long.getLong("firstSeed", 0);
        LongStream.range(first, first + Long.getLong("seeds", 40)).parallel().forEach(RandomFaultsTest::run);
    }

    @Test
    void aSeedRepeatsExactly() {
        assertThat(run(7)).isEqualTo(run(7));
    }

    private static long run(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        List<LeaderClient<ListNode.Request, ListNode.Size>> clients =
                List.of(group.newClient("a"), group.newClient("b"));
        FaultInjector faults = new FaultInjector(group.sim, group.names, List.of("a", "b"));
        faults.start(ofMillis(600));
        while (group.sim.elapsed().compareTo(Duration.ofSeconds(30)) < 0) {
            for (var client : clients) {
                group.add(client, _ -> {});
                group.measure(client);
            }
            group.sim.runFor(ofMillis(group.sim.random().nextInt(30)));
        }
        faults.stop();
        group.commit(5);
        group.settle();
        return group.sim.fingerprint();
    }
}
