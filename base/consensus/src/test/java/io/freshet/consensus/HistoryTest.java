package io.freshet.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.client.GoOnWithout;
import io.freshet.consensus.client.KnownMoves;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders of other histories, and groups that forget. {@link SimulatedGroup} fails the run if a command is lost. */
class HistoryTest {
    private final SimulatedGroup group = new SimulatedGroup(3);
    private SimNode leader;
    private SimNode first;
    private SimNode second;

    @BeforeEach
    void fill() {
        group.commit(20);
        group.settle();
        leader = group.leader();
        first = group.followers().get(0);
        second = group.followers().get(1);
    }

    @Test
    void aControllerThatNeedsFoundingBeginsOnEmptyFoldersOnlyOnAnOrder() {
        SimulatedGroup fresh = new SimulatedGroup(
                5, SimClusters.of(List.of(), 0, 0, 0).withSetting("history.founded", ClusterSetting.FOUNDED_ON_ORDER));
        List<SimNode> voters = fresh.sim.config().names(Role.CONTROLLER).stream()
                .map(fresh.sim::node)
                .toList();
        var operator =
                new CallClient<>(fresh.sim.tool("operator"), voters.getFirst().name(), GoOnWithout.PROTOCOL);
        Supplier<Outcome<NodeStatus>> order =
                () -> fresh.sim.await(done -> operator.call(GoOnWithout.ANY_DATA, ofSeconds(1), done));
        fresh.sim.runFor(ofSeconds(20));
        assertThat(voters)
                .allMatch(voter ->
                        voter.instance(ListNode.class).status().detail().contains("folders are empty"));

        assertThat(order.get()).isInstanceOf(Outcome.Done.class);
        fresh.commit(5);
        fresh.settle();
        assertThat(order.get()).isInstanceOf(Outcome.NotExecuted.class);

        voters.getLast().kill();
        voters.getLast().disk().wipe();
        voters.forEach(SimNode::restart);
        fresh.commit(5);
        fresh.settle();
    }

    /** The same voter's folder in a cluster that has had more elections and commits. */
    private SimDisk.Copy strangersFolder() {
        SimulatedGroup other = new SimulatedGroup(4);
        for (int i = 0; i < 4; i++) {
            other.commit(30);
            other.leader().restart();
            other.sim.runFor(ofSeconds(2));
        }
        other.settle();
        return other.sim.node(first.name()).disk().copy();
    }

    @Test
    void aVoterOnAnotherClustersFolderStopsAndLeavesItAlone() {
        nodes().forEach(SimNode::kill);
        first.disk().restore(strangersFolder());
        long bytes = first.disk().usedBytes();
        nodes().forEach(SimNode::restart);
        group.sim.runFor(ofSeconds(3));

        assertThat(first.isRunning()).isFalse();
        assertThat(first.disk().usedBytes()).isEqualTo(bytes);
        assertThat(status(second)).contains(first.name() + ", whose folder holds another history");
        first.disk().wipe();
        first.restart();
        group.commit(1);
        group.settle();
        assertThat(group.history).hasSize(21);
    }

    /** The first follower's folder in a copy of the group that has had three elections and these commands, if it knows of a commit there only by a command. */
    private Optional<SimDisk.Copy> folderOfACopy(long seed, int commands) {
        SimulatedGroup copy = new SimulatedGroup(seed);
        for (SimNode node : nodes()) {
            SimNode twin = copy.sim.node(node.name());
            twin.kill();
            twin.disk().restore(node.disk().copy());
        }
        for (int i = 0; i < 3; i++) {
            restartAll(copy);
            copy.sim.runFor(ofSeconds(2));
        }
        var client = copy.newClient("another");
        for (int i = 0; i < commands; i++) {
            copy.sim.<Outcome<ListNode.Size>>await(done -> client.call(new ListNode.Add(0, 0), ofSeconds(5), done));
        }

        SimDisk.Copy folder = copy.sim.node(first.name()).disk().copy();

        // A follower that gets an election's entry late stores it with the news that it is committed.
        restartAll(copy);
        copy.sim.runUntil(() -> copy.member(first.name()).status().detail().contains("leader"));
        boolean differs = !group.member(leader.name())
                .group
                .continues(copy.member(first.name()).group.bookmark());
        return Optional.of(folder).filter(_ -> differs == (commands > 0));
    }

    private static void restartAll(SimulatedGroup copy) {
        copy.names.forEach(name -> copy.sim.node(name).kill());
        copy.names.forEach(name -> copy.sim.node(name).start(env -> new ListNode(env, new ListNode.Observer() {})));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void theFolderOfACopyThatWentItsOwnWayIsNotFollowed(int commands) {
        SimDisk.Copy folder = IntStream.range(4, 24)
                .mapToObj(seed -> folderOfACopy(seed, commands))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow();
        group.commit(10);
        group.settle();
        nodes().forEach(SimNode::kill);
        first.disk().restore(folder);
        first.start(env -> new ListNode(env, new ListNode.Observer() {}));
        List.of(leader, second).forEach(SimNode::restart);
        group.sim.runFor(ofSeconds(3));

        assertThat(status(second)).startsWith("waiting to hear from").contains(first.name());
        assertThat(first.isRunning()).as("it stops if its own commits differ").isEqualTo(commands == 0);
        first.kill();
        first.disk().wipe();
        group.start(first.name());
        group.commit(1);
        group.settle();
        assertThat(group.history).hasSize(31);
    }

    @Test
    void anEmptyVoterDoesNotSideWithAStranger() {
        first.kill();
        second.kill();
        first.disk().restore(strangersFolder());
        second.disk().wipe();
        first.restart();
        second.restart();
        group.sim.runFor(ofSeconds(3));

        assertThat(group.add()).isNotInstanceOf(Outcome.Done.class);
        assertThat(leader.isRunning()).isTrue();
        assertThat(group.member(first.name()).numbers).isEmpty();
    }

    @Test
    void foldersWithoutAHistoryBeginOneTogetherAndKeepTheirData() {
        nodes().forEach(SimNode::kill);
        nodes().forEach(node -> ReplicatedGroup.leaveHistory(node.disk()));
        for (SimNode node : nodes()) {
            node.restart();
            group.sim.runFor(ofMillis(300));
        }
        group.commit(1);
        group.settle();
        assertThat(group.history).hasSize(21);
    }

    @Test
    void aFolderWithoutAHistoryThatComesLateIsFetchedAfresh() {
        first.kill();
        first.disk().restore(strangersFolder());
        ReplicatedGroup.leaveHistory(first.disk());
        first.restart();
        group.commit(1);
        group.settle();
        assertThat(group.member(first.name()).numbers).hasSize(21).isEqualTo(group.history);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFoldersFromBeforeAnUpgradeDoNotOutvoteTheCurrentOne(boolean itRestartsToo) {
        nodes().forEach(SimNode::kill);
        nodes().forEach(node -> ReplicatedGroup.leaveHistory(node.disk()));
        SimDisk.Copy old = first.disk().copy();
        List.of(first, second).forEach(SimNode::restart);
        group.sim.runFor(ofSeconds(1));
        List.of(first, second).forEach(voter -> order(voter, false));
        group.commit(5);
        group.sim.runFor(ofSeconds(1));

        first.kill();
        first.disk().restore(old);
        if (itRestartsToo) {
            second.restart();
        }
        List.of(first, leader).forEach(SimNode::restart);
        group.sim.runFor(ofSeconds(3));
        assertThat(second.isRunning()).isTrue();
        if (itRestartsToo) {
            assertThat(status(first)).contains(second.name() + ", whose folder holds another history");
            for (SimNode node : List.of(first, leader)) {
                node.kill();
                node.disk().wipe();
                node.restart();
            }
        }

        group.commit(1);
        group.settle();
        assertThat(group.history).hasSize(26);
    }

    @Test
    void anEmptyVoterGoesOnWithoutAnotherOnlyIfTheLossIsAccepted() {
        nodes().forEach(SimNode::kill);
        first.disk().wipe();
        first.restart();
        second.restart();
        group.sim.runFor(ofSeconds(1));
        assertThat(order(second, false)).isInstanceOf(Outcome.Done.class);
        assertThat(order(first, false)).asString().contains("may have the only copy");
        assertThat(group.add()).isInstanceOf(Outcome.NotExecuted.class);

        assertThat(order(first, true)).isInstanceOf(Outcome.Done.class);
        group.commit(1);
    }

    @Test
    void anOrderToGoOnIsTakenDuringRecoveryButNotObeyedIfThatFindsDamage() {
        group.commit(300);
        group.settle();
        nodes().forEach(SimNode::kill);
        first.disk().list("raft/checkpoints").forEach(file -> first.disk().delete("raft/checkpoints/" + file));
        first.setOffloadTime(ofSeconds(1));
        first.restart();
        group.sim.runUntil(() -> status(first).startsWith("waiting to hear"));
        second.restart();
        group.sim.runUntil(() -> status(first).contains("recovering"));
        assertThat(order(first, false)).isInstanceOf(Outcome.Done.class);
        assertThat(order(second, false)).isInstanceOf(Outcome.Done.class);
        group.sim.runFor(ofSeconds(30));

        assertThat(status(first)).isEqualTo("waiting to hear from " + leader.name());
    }

    @Test
    void aVoterThatRestartsBeforeItHasCaughtUpStillKnowsThatItWasEmpty() {
        first.kill();
        first.disk().wipe();
        first.restart();
        group.sim.runUntil(() -> status(first).contains("leader"));
        leader.kill();
        first.restart();
        group.sim.network().isolate(second.name());
        group.sim.runFor(ofSeconds(1));
        assertThat(order(first, false)).asString().contains("may have the only copy");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterThatWasReplacedIsNotHeardByOneThatStartsOnAnOldFile(boolean onlyAPeerRemembers) {
        ClusterConfig oldFile = group.sim.config();
        SimDisk.Copy replaced = first.disk().copy();
        SimDisk.Copy before = second.disk().copy();
        NodeSpec moved = oldFile.node(first.name()).at("elsewhere", 2);
        startEmpty(first, oldFile.with(oldFile.membership().apply(Membership.Change.joining(List.of(moved)))));
        group.commit(1);
        group.settle();

        nodes().forEach(SimNode::kill);
        first.disk().restore(replaced);
        first.keepFile(oldFile);
        if (onlyAPeerRemembers) {
            second.disk().restore(before);
        }
        List.of(first, second).forEach(SimNode::restart);
        group.sim.runFor(ofSeconds(1));
        leader.restart();
        group.sim.runFor(ofSeconds(3));

        assertThat(status(second)).isEqualTo("waiting to hear from " + first.name() + ", which has moved");
        assertThat(group.add()).isNotInstanceOf(Outcome.Done.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterThatIsMovedByTheHolderOfAnOldFileIsHeard(boolean firstMoveWasLogged) {
        ClusterConfig oldFile = group.sim.config();
        NodeSpec once = oldFile.node(first.name()).at("elsewhere", 2);
        Membership moved = firstMoveWasLogged
                ? oldFile.membership().apply(Membership.Change.joining(List.of(once)))
                : oldFile.membership().movingVoter(once, 0);
        startEmpty(first, oldFile.with(moved.with(moved.shards())));
        group.commit(1);
        group.settle();

        first.kill();
        List.of(leader, second).forEach(SimNode::restart);
        var operator = new CallClient<>(group.sim.tool("operator"), second.name(), KnownMoves.PROTOCOL);
        Outcome<KnownMoves> known = group.sim.await(done -> operator.call(new KnownMoves.Ask(), ofSeconds(1), done));
        long moves = ((Outcome.Done<KnownMoves>) known).value().count();
        startEmpty(first, oldFile.with(oldFile.membership().movingVoter(once.at("further", 3), moves)));

        group.commit(1);
        group.settle();
    }

    private static void startEmpty(SimNode voter, ClusterConfig file) {
        voter.kill();
        voter.disk().wipe();
        voter.keepFile(file);
        voter.restart();
    }

    @Test
    void aBookmarkOutlastsElectionsAndCheckpoints() {
        Bookmark bookmark = group.member(leader.name()).group.bookmark();
        for (int i = 0; i < 3; i++) {
            group.commit(200);
            group.leader().restart();
        }
        first.kill();
        first.disk().wipe();
        first.restart();
        group.settle();
        assertThat(group.names).allMatch(name -> group.member(name).group.continues(bookmark));
    }

    @Test
    void aGroupThatHasForgottenNeverPassesABookmarkHoweverFarItGets() {
        Bookmark shared = group.member(leader.name()).group.bookmark();
        second.kill();
        group.commit(10);
        Bookmark lost = group.member(leader.name()).group.bookmark();
        for (SimNode node : List.of(leader, first)) {
            node.kill();
            node.disk().wipe();
        }
        nodes().forEach(node -> node.start(env -> new ListNode(env, new ListNode.Observer() {})));
        var client = group.newClient("another");
        group.sim.runUntil(() -> client.leader() != null);
        for (int i = 0; i < 30; i++) {
            group.sim.<Outcome<ListNode.Size>>await(done -> client.call(new ListNode.Add(0, 0), ofSeconds(5), done));
        }

        ReplicatedGroup<Integer> successor = group.member(client.leader()).group;
        assertThat(successor.bookmark().index()).isGreaterThan(lost.index());
        assertThat(successor.continues(shared)).isTrue();
        assertThat(successor.continues(lost)).isFalse();
    }

    private Outcome<NodeStatus> order(SimNode voter, boolean acceptLoss) {
        var operator =
                new CallClient<>(group.sim.tool("operator-" + group.sim.elapsed()), voter.name(), GoOnWithout.PROTOCOL);
        return group.sim.await(done -> operator.call(new GoOnWithout(leader.name(), acceptLoss), ofSeconds(1), done));
    }

    private List<SimNode> nodes() {
        return List.of(leader, first, second);
    }

    private String status(SimNode node) {
        return group.member(node.name()).status().detail();
    }
}
