package io.freshet.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Run more with {@code -Dseeds=10000}, or one with {@code -DfirstSeed=N -Dseeds=1}. */
class FiveVotersTest {
    private static final ClusterConfig FIVE = SimClusters.withFiveVoters(SimClusters.of(List.of(), 0, 0, 0));

    @Test
    void nothingIsLostRepeatedOrReadStale() {
        forSeeds(30, seed -> {
            SimulatedGroup group = five(seed);
            strike(group, clientsOf(group), ofSeconds(25));
            group.commit(5);
            group.settle();
        });
    }

    @Test
    void nothingIsLostWhileThreeBecomeFive() {
        forSeeds(30, seed -> {
            SimulatedGroup group = new SimulatedGroup(seed);
            var clients = clientsOf(group);
            group.commit(20);
            group.sim.after(ofMillis(group.sim.random().nextInt(4000)), group::grow);
            strike(group, clients, ofSeconds(6));
            group.commit(5);
            group.settle();
            strike(group, clients, ofSeconds(6));
            group.commit(5);
            group.settle();
            group.sim.node(group.names.get(0)).kill();
            group.sim.node(group.names.get(1)).kill();
            group.commit(5);
        });
    }

    @Test
    void theFoundersGoOnAloneUntilBothNewcomersAreUp() {
        SimulatedGroup group = new SimulatedGroup(1);
        group.commit(5);
        group.sim.network().isolate("controller-5");
        group.grow();
        group.sim.runFor(ofSeconds(3));
        group.leader().kill();
        group.commit(5);
        assertThat(group.member("controller-4").status().ready()).isFalse();
    }

    @Test
    void theLeaderOfThreeGoesOnToLeadFive() {
        forSeeds(20, seed -> {
            SimulatedGroup group = new SimulatedGroup(seed);
            group.commit(20);
            SimNode leader = group.leader();
            group.grow();
            group.sim.runFor(ofSeconds(3));
            group.commit(5);
            assertThat(group.member("controller-5").status().ready()).isTrue();
            assertThat(group.leader()).isEqualTo(leader);
        });
    }

    @Test
    void oneOfTwoThatWereLostComesBackEmptyAndTheGroupOutlastsAnotherLoss() {
        forSeeds(10, seed -> {
            SimulatedGroup group = five(seed);
            group.commit(30);
            SimNode leader = group.leader();
            List<SimNode> followers = group.followers();
            leader.kill();
            followers.getFirst().kill();
            Duration killed = group.sim.elapsed();
            group.commit(1);
            assertThat(group.sim.elapsed().minus(killed)).isLessThan(ofSeconds(1));
            leader.disk().wipe();
            leader.restart();
            group.sim.runUntil(() -> group.member(leader.name()).status().ready());
            followers.getLast().kill();
            group.commit(5);
        });
    }

    @Test
    void fourThatRestartTogetherGoOnWithoutTheFifth() {
        SimulatedGroup group = five(2);
        group.commit(30);
        // Until its next beat, each still takes its new folder for one that was found empty.
        group.sim.runFor(ofSeconds(1));
        group.names.forEach(name -> group.sim.node(name).kill());
        group.names.stream().skip(1).forEach(name -> group.sim.node(name).restart());
        group.commit(5);
    }

    @Test
    void twoEmptyDisksWaitForTheOnlyMemberThatHasACommit() {
        SimulatedGroup group = five(3);
        group.commit(5);
        SimNode leader = group.leader();
        List<SimNode> followers = group.followers();
        group.sim.network().isolate(followers.get(0).name(), followers.get(1).name());
        group.commit(5);
        leader.kill();
        for (SimNode node : followers.subList(2, 4)) {
            node.kill();
            node.disk().wipe();
            node.restart();
        }
        group.sim.network().heal();
        group.sim.runFor(ofSeconds(10));
        assertThat(group.terms).hasSize(1);
        leader.restart();
        group.commit(5);
        group.settle();
    }

    /** The leader has two of the three copies that an entry needs, but one is forgotten by the time that it gets the third. */
    @Test
    void anAcknowledgementThatWasForgottenCountsForNothing() {
        forSeeds(20, seed -> {
            // No timeout may save it.
            SimulatedGroup group = new SimulatedGroup(seed, FIVE.withSetting("consensus.failure_timeout_ms", 5000));
            group.commit(5);
            group.sim.runFor(ofSeconds(1));
            SimNode leader = group.leader();
            List<SimNode> followers = group.followers();
            String forgetful = followers.get(0).name();
            String late = followers.get(1).name();
            Set<String> heard = Set.of(forgetful, "client");
            group.sim.network().cut((from, to) -> !heard.contains(from) && !heard.contains(to));
            group.add(group.client, _ -> {});
            group.sim.runFor(ofMillis(30));
            group.sim.network().isolate(leader.name());
            followers.getFirst().kill();
            followers.getFirst().disk().wipe();
            followers.getFirst().restart();
            group.sim.runFor(ofSeconds(2));

            group.sim.network().heal();
            group.sim.network().isolate(leader.name(), late);
            group.sim.runFor(ofSeconds(10));
            group.sim.network().heal();
            group.commit(5);
            group.settle();
        });
    }

    private static SimulatedGroup five(long seed) {
        return new SimulatedGroup(seed, FIVE);
    }

    private static List<LeaderClient<ListNode.Request, ListNode.Size>> clientsOf(SimulatedGroup group) {
        return List.of(group.newClient("a"), group.newClient("b"));
    }

    private static void strike(
            SimulatedGroup group, List<LeaderClient<ListNode.Request, ListNode.Size>> clients, Duration length) {
        FaultInjector faults = new FaultInjector(group.sim, new ArrayList<>(group.names), List.of("a", "b"));
        faults.start(ofMillis(350));
        faults.startDelays(ofSeconds(3));
        Duration end = group.sim.elapsed().plus(length);
        while (group.sim.elapsed().compareTo(end) < 0) {
            for (var client : clients) {
                group.add(client, _ -> {});
                group.measure(client);
            }
            group.sim.runFor(ofMillis(group.sim.random().nextInt(30)));
        }
        faults.stop();
    }

    private static void forSeeds(int usual, LongConsumer test) {
        long first = Long.getLong("firstSeed", 0);
        LongStream.range(first, first + Long.getLong("seeds", usual)).parallel().forEach(seed -> {
            try {
                test.accept(seed);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        });
    }
}
