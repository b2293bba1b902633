package io.freshet.consensus;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.consensus.client.GoOnWithout;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.runtime.health.HealthMeter;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that come back with less than they had. {@link SimulatedGroup} fails the run if a command is lost. */
class BadDiskTest {
    private final SimulatedGroup group = new SimulatedGroup(0);
    private SimNode leader;
    private SimNode first;
    private SimNode second;

    @BeforeEach
    void fill() {
        group.commit(300);
        leader = group.leader();
        first = group.followers().get(0);
        second = group.followers().get(1);
    }

    @Test
    void aWipedMemberDoesNotElectALaggingOne() {
        group.sim.network().isolate(second.name());
        group.commit(100);
        group.sim.network().heal();
        group.sim.network().cut((from, to) -> from.equals(leader.name()) && to.equals(second.name()));
        first.kill();
        first.disk().wipe();
        first.restart();
        // It has heard from both, and has had no time to catch up.
        group.sim.runUntil(() -> status(first).detail().contains("leader"));
        leader.kill();

        group.sim.runFor(ofSeconds(10));
        assertThat(group.terms).hasSize(1);
        group.sim.network().heal();
        leader.restart();
        group.commit(1);
        group.settle();
    }

    @Test
    void aWipedMemberDoesNotReviveADeposedLeader() {
        leader.pause();
        group.commit(5);
        SimNode successor = group.leader();
        SimNode wiped = successor.equals(first) ? second : first;
        group.sim.network().cutOneWay(successor.name(), leader.name());
        group.sim.network().cutOneWay(leader.name(), successor.name());
        wiped.kill();
        wiped.disk().wipe();
        wiped.restart();
        leader.resume();
        group.sim.runUntil(() -> status(wiped).detail().contains("leader"));
        group.sim.network().isolate(successor.name());

        ReplicatedGroup<Integer> deposed = group.member(leader.name()).group;
        assertThat(deposed.isLeader()).as("it does not know yet").isTrue();
        assertThat(group.sim.<Boolean>await(deposed::readBarrier)).isFalse();
    }

    /** The whole-cluster simulation found this, with a flipped bit after a run of failed elections. */
    @Test
    void theOnlyMemberWithTheDataWinsThoughItsTermIsTheLowest() {
        group.settle();
        second.kill();
        leader.kill();
        for (SimNode node : List.of(leader, second)) {
            node.disk().wipe();
            node.start(env -> {
                new RaftLog(env, 1 << 20, command -> command, _ -> {}, new HealthMeter(env)).setBallot(50, null);
                return env;
            });
            group.sim.runFor(ofSeconds(1));
            node.kill();
        }
        group.start(leader.name());
        group.start(second.name());
        group.commit(1);
        group.settle();
        assertThat(group.history).hasSize(301);
    }

    @Test
    void aFolderFromAnotherGroupIsRefused() {
        Simulation other = new Simulation(1, SimClusters.of(List.of("orders"), 0, 0, 0));
        SimNode voter = other.node("orders-1");
        voter.disk().restore(first.disk().copy());
        voter.start(env -> {
            String last = env.disk().list("raft/entries").stream()
                    .max(String::compareTo)
                    .orElseThrow();
            try (DiskFile log = env.disk().open("raft/entries/" + last)) {
                log.write(log.size(), ByteBuffer.allocate(100));
            }
            return env;
        });
        voter.kill();

        assertThatThrownBy(() -> voter.start(env -> new ListNode(env, new ListNode.Observer() {})))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining("this folder belongs to");
        assertThat(voter.disk().usedBytes()).isEqualTo(first.disk().usedBytes() + 100);
    }

    @Test
    void anOldCopyCatchesUpFromTheLogOrFromACheckpoint() {
        SimDisk.Copy old = first.disk().copy();
        for (int commands : new int[] {3, 500}) {
            group.commit(commands);
            first.kill();
            first.disk().restore(old);
            first.restart();
            group.settle();
        }
        assertThat(group.member(first.name()).restores)
                .as("its own, then a peer's")
                .isEqualTo(2);
        assertThat(group.terms).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft/ballots", "raft/entries", "raft/checkpoints"})
    void flippedBitsAreMendedFromPeers(String folder) {
        for (int round = 0; round < 20; round++) {
            SimNode victim = group.sim.node(group.names.get(round % 3));
            victim.kill();
            victim.disk().flipBit(folder);
            victim.restart();
            group.commit(7);
            group.settle();
        }
        assertThat(group.history).hasSize(440);
    }

    @Test
    void aLeaderWhoseFilesHaveRottedWritesANewCheckpointForAPeerThatNeedsOne() {
        for (int i = 0; i < 20; i++) {
            leader.disk().flipBit("raft/checkpoints");
            leader.disk().flipBit("raft/entries");
        }
        first.kill();
        first.disk().wipe();
        first.restart();
        group.settle();
        assertThat(group.member(first.name()).numbers).isEqualTo(group.history);
    }

    @Test
    void aGroupThatHasLostEveryCheckpointStopsRatherThanStartEmpty() {
        for (String name : group.names) {
            SimNode node = group.sim.node(name);
            node.kill();
            node.disk().list("raft/checkpoints").forEach(file -> node.disk().delete("raft/checkpoints/" + file));
            node.restart();
        }
        group.sim.runFor(ofSeconds(5));
        assertThat(group.add()).isInstanceOf(Outcome.NotExecuted.class);
        assertThat(group.terms).hasSize(1);
        assertThat(status(first).detail()).contains("damaged");
    }

    @Test
    void aFullDiskStopsItsNodeAndLosesNothing() {
        leader.disk().setCapacity(leader.disk().usedBytes() + 10);
        group.commit(50);
        assertThat(leader.isRunning()).isFalse();
        leader.disk().setCapacity(Long.MAX_VALUE);
        leader.restart();
        group.settle();
    }

    @Test
    void theDiskStaysInProportionToTheState() {
        group.commit(3000);
        assertThat(leader.disk().usedBytes()).isLessThan(6L * Long.BYTES * group.history.size());
    }

    @Test
    void aRestartedMemberWaitsForALostOneUntilTheOperatorSaysOtherwise() {
        second.kill();
        first.restart();
        group.sim.runFor(ofSeconds(5));
        assertThat(group.add()).isInstanceOf(Outcome.NotExecuted.class);
        assertThat(status(first).detail()).isEqualTo("waiting to hear from " + second.name());

        var operator = new CallClient<>(group.sim.tool("operator"), first.name(), GoOnWithout.PROTOCOL);
        Outcome<NodeStatus> mistaken =
                group.sim.await(done -> operator.call(new GoOnWithout("worker-1", false), ofSeconds(1), done));
        assertThat(mistaken).isInstanceOf(Outcome.NotExecuted.class);
        operator.call(new GoOnWithout(second.name(), false), ofSeconds(1), _ -> {});
        assertThat(group.add()).isInstanceOf(Outcome.Done.class);
    }

    private NodeStatus status(SimNode node) {
        return group.member(node.name()).status();
    }
}
