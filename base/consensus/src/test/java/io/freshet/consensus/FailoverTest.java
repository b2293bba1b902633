package io.freshet.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.Outcome;
import io.freshet.sim.SimNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads, and what clients and proposers hear when that changes. Times are simulated. */
class FailoverTest {
    private final SimulatedGroup group = new SimulatedGroup(1);

    @Test
    void aKilledLeaderIsReplacedWithoutWaitingForItsSilence() {
        assertThat(worstOutage((_, leader) -> leader.kill())).isLessThan(ofMillis(450));
    }

    @Test
    void aSilentLeaderIsReplacedWellWithinASecond() {
        assertThat(worstOutage((_, leader) -> leader.pause())).isLessThan(ofMillis(700));
        assertThat(worstOutage((_, leader) -> leader.losePower())).isLessThan(ofMillis(700));
        assertThat(worstOutage((each, leader) -> each.sim.network().isolate(leader.name())))
                .isLessThan(ofMillis(700));
    }

    @Test
    void aLeaderThatCanSendButNotHearIsReplacedWithinASecond() {
        assertThat(worstOutage((each, leader) -> each.sim.network().cut((_, to) -> to.equals(leader.name()))))
                .isLessThan(ofSeconds(1));
    }

    @Test
    void aLeaderThatFallsSilentSoonAfterWinningIsReplacedWithinASecond() {
        assertThat(worstOutage(200, (_, leader) -> leader.pause())).isLessThan(ofSeconds(1));
        assertThat(worstOutage(200, (_, leader) -> leader.losePower())).isLessThan(ofSeconds(1));
        assertThat(worstOutage(200, (each, leader) -> each.sim.network().isolate(leader.name())))
                .isLessThan(ofSeconds(1));
    }

    @Test
    void aLeaderThatHasJustWonMayStallForLonger() {
        group.commit(1);
        SimNode leader = group.leader();
        int elections = group.terms.size();
        leader.pause();
        group.sim.runFor(ofMillis(700));
        leader.resume();
        group.commit(1);
        assertThat(group.terms).hasSize(elections);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersThatAHugeCommandKeepsBusyCauseNoElection(boolean leaderIsBusy) {
        group.commit(1);
        group.sim.runFor(ofSeconds(1));
        List<SimNode> busy = leaderIsBusy ? List.of(group.leader()) : group.followers();
        proposeHugeCommand(group);
        busy.forEach(SimNode::pause);
        group.sim.runFor(ofMillis(1200));
        busy.forEach(SimNode::resume);
        group.commit(2);
        assertThat(group.terms).hasSize(1);
    }

    @Test
    void aHugeCommandExcusesNoDeathAndOnlySomeSilenceForAWhile() {
        assertThat(outageAfterHugeCommand(ofMillis(100), SimNode::kill)).isLessThan(ofMillis(450));
        assertThat(outageAfterHugeCommand(ofMillis(100), SimNode::pause)).isLessThan(ofMillis(1700));
        assertThat(outageAfterHugeCommand(ofMillis(6500), SimNode::pause)).isLessThan(ofMillis(700));
    }

    @ParameterizedTest
    @CsvSource({"leader, true, 3, 0", "followers, true, 3, 0", "leader, false, 1, 1", "leader, true, 7, 1"})
    void aLongTurnCausesAnElectionOnlyIfItIsBlockedOrEndless(String who, boolean computes, int seconds, int elections) {
        for (String name : group.names) {
            group.sim.node(name).kill();
            group.sim
                    .node(name)
                    .start(env -> new ListNode(withCpuClock(env, computes ? env::nanoTime : () -> 0), group));
        }
        group.commit(1);
        group.sim.runFor(ofSeconds(1));
        int before = group.terms.size();
        List<SimNode> held = who.equals("leader") ? List.of(group.leader()) : group.followers();
        held.forEach(node -> node.holdFirstLoop(ofSeconds(seconds)));
        group.sim.runFor(ofSeconds(seconds + 1L));
        group.commit(2);
        assertThat(group.terms).hasSize(before + elections);
    }

    @Test
    void aFollowerThatFailsCostsNothing() {
        assertThat(worstOutage((each, _) -> each.followers().getFirst().pause()))
                .isLessThan(ofMillis(20));
    }

    @Test
    void slowDisksStallsAndRestartsOfFollowersCauseNoElection() {
        group.commit(5);
        List<SimNode> nodes = group.names.stream().map(group.sim::node).toList();
        nodes.forEach(node -> node.setOffloadTime(ofSeconds(2)));
        group.commit(3);
        nodes.forEach(node -> node.setOffloadTime(ofMillis(1)));

        nodes.forEach(SimNode::pause);
        group.sim.runFor(ofSeconds(10));
        nodes.forEach(SimNode::resume);
        group.commit(3);

        SimNode follower = group.followers().getFirst();
        group.sim.network().isolate(follower.name());
        group.sim.runFor(ofSeconds(10));
        group.sim.network().heal();
        group.commit(3);
        follower.restart();
        group.settle();
        assertThat(group.terms).hasSize(1);
    }

    @Test
    void anElectionEndsEvenWhenEverySyncIsSlow() {
        group.commit(1);
        group.names.forEach(name -> group.sim.node(name).setOffloadTime(ofMillis(900)));
        group.leader().kill();
        group.commit(2);
        assertThat(group.terms).hasSizeGreaterThan(1);
    }

    @Test
    void aLeaderThatLosesPowerAndWinsAgainIsFoundAtOnce() {
        assertThat(worstOutage((each, leader) -> {
                    leader.losePower();
                    leader.restart();
                    each.sim.runFor(ofMillis(400));
                }))
                .isLessThan(ofSeconds(1));
    }

    @Test
    void aLeaderThatWasOnlySlowCostsItsCallersNoDoubt() {
        group.commit(1);
        group.sim.runFor(ofSeconds(1));
        SimNode leader = group.leader();
        leader.pause();
        group.sim.after(ofMillis(290), leader::resume);
        assertThat(group.add()).isInstanceOf(Outcome.Done.class);
    }

    @Test
    void aCallIsUnknownOnlyIfItWasSent() {
        group.commit(1);
        group.sim.network().isolate("client");
        assertThat(group.add()).isInstanceOf(Outcome.Unknown.class);
        assertThat(group.add()).isInstanceOf(Outcome.NotExecuted.class);
    }

    @Test
    void aDeposedLeaderConfirmsNothingAndTellsItsProposersInOrder() {
        group.commit(1);
        ReplicatedGroup<Integer> deposed = group.member(group.leader().name()).group;
        group.sim.network().isolate(group.leader().name());
        List<Object> heard = new ArrayList<>();
        deposed.propose(new byte[Long.BYTES], outcome -> heard.add(outcome.getClass()));
        group.sim.runFor(ofMillis(10));
        deposed.propose(new byte[Long.BYTES], outcome -> heard.add(outcome.getClass()));
        deposed.readBarrier(heard::add);
        group.sim.runFor(ofSeconds(2));
        assertThat(heard).containsExactly(Outcome.Unknown.class, Outcome.NotExecuted.class, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void groupsOfOtherSizesSurviveALossOfAllPower(int size) {
        SimulatedGroup other = new SimulatedGroup(
                1,
                ClusterConfig.of(IntStream.rangeClosed(1, size)
                        .mapToObj(number -> NodeSpec.controller(number, "simulated", 1))
                        .toList()));
        other.commit(100);
        other.names.forEach(name -> other.sim.node(name).losePower());
        other.names.forEach(name -> other.sim.node(name).restart());
        other.commit(1);
        other.settle();
        assertThat(other.history).hasSize(101);
    }

    private static void proposeHugeCommand(SimulatedGroup group) {
        byte[] command = ByteBuffer.allocate(14 << 20).putLong(-1).array();
        group.member(group.leader().name()).group.propose(command, _ -> {});
        group.sim.runFor(ofMillis(10));
    }

    private static Duration outageAfterHugeCommand(Duration delay, Consumer<SimNode> fault) {
        SimulatedGroup group = new SimulatedGroup(1);
        group.commit(1);
        group.sim.runFor(ofSeconds(1));
        proposeHugeCommand(group);
        group.sim.runFor(delay);
        Duration start = group.sim.elapsed();
        fault.accept(group.leader());
        group.commit(1);
        return group.sim.elapsed().minus(start);
    }

    private static Duration worstOutage(BiConsumer<SimulatedGroup, SimNode> fault) {
        return worstOutage(600, fault);
    }

    private static Duration worstOutage(int millisAfterWinning, BiConsumer<SimulatedGroup, SimNode> fault) {
        Duration worst = Duration.ZERO;
        for (long seed = 0; seed < 100; seed++) {
            SimulatedGroup group = new SimulatedGroup(seed);
            group.commit(10);
            group.sim.runFor(ofMillis(millisAfterWinning + group.sim.random().nextInt(100)));
            Duration start = group.sim.elapsed();
            fault.accept(group, group.leader());
            group.commit(1);
            Duration outage = group.sim.elapsed().minus(start);
            worst = outage.compareTo(worst) > 0 ? outage : worst;
        }
        return worst;
    }

    private static Env withCpuClock(Env env, LongSupplier cpu) {
        return new ForwardingEnv(env) {
            @Override
            public Optional<LongSupplier> cpuClock() {
                return Optional.of(cpu);
            }
        };
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 8, 16, 24})
    void aMemberThatIsCatchingUpFromALostLeaderHelpsToElectTheNext(long seed) {
        SimulatedGroup three = new SimulatedGroup(seed);
        three.commit(5);
        SimNode lost = three.leader();
        SimNode behind = three.followers().getFirst();
        behind.kill();
        three.commit(300);
        behind.restart();
        three.sim.runUntil(() -> three.member(behind.name()).status().detail().equals("catching up"));
        lost.losePower();
        Duration lostAt = three.sim.elapsed();

        three.sim.runUntil(() -> three.names.stream()
                .anyMatch(name ->
                        !name.equals(lost.name()) && three.member(name).group.isLeader()));
        assertThat(three.sim.elapsed().minus(lostAt)).isLessThan(Duration.ofSeconds(1));
    }
}
