package io.freshet.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.runtime.admin.Ailment;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Run more seeds with {@code -Dseeds=1000}. */
class SickLeaderTest {
    private static LongStream seeds(long usual) {
        long first = Long.getLong("firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", usual)).parallel();
    }

    @ParameterizedTest
    @CsvSource({"SLOW_CPU, 10, 1500", "SLOW_DISK, 500, 12000", "PACKET_LOSS, 5, 30000"})
    void aSickLeaderHandsOverOnce(Ailment ailment, int amount, long withinMillis) {
        seeds(4).forEach(seed -> {
            BusyGroup busy = new BusyGroup(seed);
            SimNode sick = busy.group.leader();
            sick.setAilment(ailment, amount);
            busy.runFor(ofMillis(withinMillis));
            assertThat(busy.group.leader()).as("seed %d", seed).isNotEqualTo(sick);
            busy.runFor(ofSeconds(40));
            sick.setAilment(ailment, 0);
            busy.runFor(ofSeconds(5));
            assertThat(busy.changesOfLeader()).as("seed %d", seed).isOne();
        });
    }

    @ParameterizedTest
    @CsvSource({"SLOW_CPU, 20", "SLOW_DISK, 500"})
    void whatSlowsEveryMemberMovesNothing(Ailment ailment, int amount) {
        seeds(4).forEach(seed -> {
            BusyGroup busy = new BusyGroup(seed);
            busy.group.names.forEach(name -> busy.group.sim.node(name).setAilment(ailment, amount));
            busy.runFor(ofSeconds(40));
            assertThat(busy.changesOfLeader()).as("seed %d", seed).isZero();
        });
    }

    @Test
    void aSicknessThatFollowsTheLeadMovesItEverMoreSeldom() {
        BusyGroup busy = new BusyGroup(1);
        for (int second = 0; second < 300; second++) {
            for (String name : busy.group.names) {
                boolean leads = busy.group.member(name).status().leader();
                busy.group.sim.node(name).setAilment(Ailment.SLOW_CPU, leads ? 10 : 0);
            }
            busy.group.sim.runFor(ofSeconds(1));
        }
        assertThat(busy.changesOfLeader()).isBetween(2, 12);
    }

    @Test
    void handoversAmongOtherFaultsLoseNothing() {
        seeds(24).forEach(seed -> {
            BusyGroup busy = new BusyGroup(seed);
            FaultInjector faults = new FaultInjector(busy.group.sim, busy.group.names, List.of("a"));
            faults.start(ofMillis(1500));
            faults.startAilments(ofMillis(1500));
            busy.runFor(ofSeconds(30));
            faults.stop();
            busy.group.commit(5);
            busy.group.settle();
        });
    }

    private static final class BusyGroup {
        final SimulatedGroup group;
        private final LeaderClient<ListNode.Request, ListNode.Size> client;
        private final int firstTerms;

        BusyGroup(long seed) {
            group = new SimulatedGroup(seed);
            client = group.newClient("a");
            group.commit(1);
            runFor(ofSeconds(2));
            firstTerms = group.terms.size();
        }

        int changesOfLeader() {
            return group.terms.size() - firstTerms;
        }

        void runFor(Duration duration) {
            Duration end = group.sim.elapsed().plus(duration);
            while (group.sim.elapsed().compareTo(end) < 0) {
                group.add(client, _ -> {});
                group.measure(client);
                group.sim.runFor(ofMillis(group.sim.random().nextInt(30)));
            }
        }
    }
}
