package io.freshet.consensus.raft;

import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of MicroRaft over a ledger, which nothing else may change until {@link #stop}.
 *
 * <p>This class reaches into MicroRaft 0.9's implementation for three things that its API lacks: reporting a sync that
 * finished later, moving a follower's place back after it lost its disk, and counting our pulses as heartbeats.
 */
public final class RaftEngine {
    /** How often a leader shows that it is alive, and followers check that it has. */
    public static final Duration BEAT = Duration.ofMillis(50);

    private static final Duration SHORTEST_ELECTION = Duration.ofMillis(60);
    private static final Duration ELECTION_SPREAD = Duration.ofMillis(120);
    private static final int MOST_ELECTION_DOUBLINGS = 5;
    // Stepping down is never needed for safety, so a leader is more patient with its followers than they are with it.
    private static final Duration LEADER_PATIENCE = Duration.ofMillis(200);
    // A new leader meets every client's backlog with cold code. Replacing it would only hand that to the next one.
    private static final Duration NEW_LEADER_GRACE = Duration.ofMillis(500);
    private static final Duration STREAM_GAP = Duration.ofMillis(15);
    private static final int ENTRIES_PER_APPEND = 256;
    private static final long NO_SEQUENCE = -1;

    /** What an engine needs from its member. */
    public interface Host {
        /** Sends a message now, or drops it. */
        void send(String member, RaftMessage message);

        /** The role, the term or the commit index may have changed. */
        void onProgress();

        /** The leader cannot bring this member up to date from memory. */
        void onFallenBehind(String leader);
    }

    /**
     * How an engine is tuned.
     *
     * @param failureTimeout how long followers wait for a silent leader
     * @param windowBytes how much of the committed log stays in memory
     * @param restsSpare whether a {@link SpareFollower} may trail, which suits groups whose followers nobody reads
     */
    public record Tuning(Duration failureTimeout, long windowBytes, boolean restsSpare) {}

    private final Env env;
    private final RaftLog ledger;
    private final Tuning tuning;
    private final Host host;
    private final RaftClock clock;
    private final Burden burden;
    private final List<String> others;
    private final Map<String, Long> heardAt = new HashMap<>();
    private final LoopExecutor executor;
    private final CommitWindow window;
    private final SpareFollower spare;
    private final RaftNodeImpl node;
    private final RaftState state;
    private LogPosition syncing = LogPosition.START;
    private int lastTermWithLeader;
    private long modestUntil;
    private long firstUntil;
    private long graceUntil;

    /** An engine that has not started. */
    public RaftEngine(Env env, List<String> members, RaftLog ledger, Tuning tuning, Host host) {
        this.env = env;
        this.ledger = ledger;
        this.tuning = tuning;
        this.host = host;
        this.clock = new RaftClock(env);
        this.burden = new Burden(clock);
        this.others =
                members.stream().filter(name -> !name.equals(env.self().name())).toList();
        this.executor = new LoopExecutor(env, this::afterTasks);
        this.window = new CommitWindow(tuning.windowBytes(), env.random());
        this.spare = new SpareFollower(env);
        this.lastTermWithLeader = ledger.term();
        this.node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(Models.GROUP)
                .setRestoredState(Models.restoredState(env.self().name(), members, ledger))
                .setConfig(config(tuning, ledger.committed().index()))
                .setExecutor(executor)
                .setTransport(new Outbox())
                .setStateMachine(window)
                .setStore(new RaftLogStore(ledger))
                .setClock(clock.withZone(ZoneOffset.UTC))
                .setRandom(new ElectionJitter())
                .build();
        this.state = node.state();
    }

    /** Starts as a follower. */
    public void start() {
        Check.that(!node.start().isCompletedExceptionally(), "MicroRaft did not start");
    }

    /** Backs no other member's trial for a short while, in which this one stands. */
    public void standFirst() {
        firstUntil = clock.millis() + RaftClock.toMillis(NEW_LEADER_GRACE);
    }

    /** Ends the run. Messages that wait for a sync are still sent. */
    public void stop() {
        executor.stop();
    }

    /** Whether this member has won the current term's election. */
    public boolean isLeader() {
        return state.leaderState() != null;
    }

    /** The leader of the current term, if it is known. */
    public @Nullable String leader() {
        return state.leader() == null ? null : Endpoint.nameOf(state.leader());
    }

    /** Appends an entry to the log of this member, which is the leader. */
    public void replicate(List<byte[]> commands) {
        commands.forEach(command -> spare.beforeEntry(command.length));
        Check.that(
                !node.replicate(new Payload(commands, null)).isCompletedExceptionally(), "MicroRaft refused an entry");
    }

    /** Warns the group if a command of this size will keep its members busy for long. Returns whether it will. */
    public boolean announce(long bytes) {
        if (!Burden.isHeavy(bytes)) {
            return false;
        }
        burden.expect(bytes);
        heardAt.forEach(this::waitForFollower);
        others.forEach(member -> host.send(member, new RaftMessage.Heavy(bytes)));
        return true;
    }

    /** Gives up the lead. */
    public void resign() {
        executor.execute(() -> node.toFollower(state.term()));
    }

    /** Stops leading or standing, if it does either, and then calls back. No vote or acknowledgement that it has been given counts after that. */
    public void giveUpTerm(Runnable then) {
        executor.execute(() -> {
            if (state.role() == RaftRole.LEADER || state.role() == RaftRole.CANDIDATE) {
                node.toFollower(state.term());
            }
            then.run();
        });
    }

    /** How many entries of this leader's a follower is not known to have synced. */
    public long entriesLacked(String member) {
        LeaderState leading = Check.notNull(state.leaderState(), "the leader's state");
        return ledger.last().index()
                - leading.getFollowerState(new Endpoint(member)).matchIndex();
    }

    /** Gives up the lead, and has a follower that lacks no entry stand at once. */
    public void handOverTo(String heir) {
        host.send(heir, new RaftMessage.TakeOver(state.term()));
        modestUntil = clock.millis() + RaftClock.toMillis(NEW_LEADER_GRACE);
        // Ending a leadership is long work for a slow node, and the message must leave first.
        int term = state.term();
        env.afterNextPoll(() -> {
            if (isLeader() && state.term() == term) {
                resign();
            }
        });
    }

    /** Handles a message from another member's engine. */
    public void receive(String member, RaftMessage message) {
        Endpoint sender = new Endpoint(member);
        spare.beforeMessageFrom(member);
        switch (message) {
            case RaftMessage.Append append -> node.handle(Models.toLibrary(sender, append));
            case RaftMessage.Accepted accepted -> accepted(member, accepted);
            case RaftMessage.Canvass canvass -> {
                if (!canvass.trial() || clock.millis() >= firstUntil) {
                    node.handle(Models.toLibrary(sender, canvass));
                }
            }
            case RaftMessage.Vote vote -> counted(sender, vote);
            case RaftMessage.Rejected rejected -> executor.execute(() -> rejected(sender, rejected));
            case RaftMessage.Behind behind -> behind(member, behind);
            case RaftMessage.TakeOver(int term) -> executor.execute(() -> takeOver(member, term));
            case RaftMessage.Heavy(long bytes) -> {
                burden.expect(bytes);
                heardFromLeader(member, state.term());
            }
        }
    }

    /** Notes that the leader of this term is alive. Returns false if this member does not follow it yet. */
    public boolean heardFromLeader(String member, int term) {
        boolean following = term == state.term() && member.equals(leader());
        if (following) {
            node.leaderHeartbeatReceived();
            graceUntil = Math.max(graceUntil, clock.millis() + burden.excusedMillis());
        }
        return following;
    }

    /** Notes that a follower is alive, however slow its disk may be. */
    public void heardFromFollower(String member) {
        heardAt.put(member, clock.millis());
        waitForFollower(member, clock.millis());
    }

    private void waitForFollower(String member, long lastHeard) {
        long until = lastHeard + RaftClock.toMillis(LEADER_PATIENCE) + burden.excusedMillis();
        withFollower(new Endpoint(member), follower -> follower.responseReceived(NO_SEQUENCE, until));
    }

    /** Sends to a follower without waiting any longer for an answer that was probably lost. */
    public void resend(String member) {
        executor.execute(() -> resend(new Endpoint(member)));
    }

    /** A member's link has closed. If it was the leader, it has probably died, and there is no point in waiting. */
    public void lostContact(String member) {
        if (member.equals(leader())) {
            graceUntil = 0;
            clock.skip(tuning.failureTimeout());
        }
    }

    private void takeOver(String from, int term) {
        if (term == state.term() && from.equals(leader())) {
            node.leader(null);
            node.toCandidate(false);
        }
    }

    private void accepted(String member, RaftMessage.Accepted accepted) {
        Runnable take = () -> node.handle(Models.toLibrary(new Endpoint(member), accepted));
        if (tuning.restsSpare() && isSpare(member, accepted.index())) {
            spare.offer(member, take);
        } else {
            take.run();
        }
    }

    /** Whether the member has the whole log, as all the others had before it. */
    private boolean isSpare(String member, long index) {
        LeaderState leading = state.leaderState();
        if (leading == null
                || others.size() < 2
                || index != state.commitIndex()
                || index != ledger.last().index()) {
            return false;
        }
        for (String other : others) {
            if (!other.equals(member)
                    && leading.getFollowerState(new Endpoint(other)).matchIndex() < index) {
                return false;
            }
        }
        return true;
    }

    private void resend(Endpoint member) {
        withFollower(member, follower -> {
            follower.resetRequestBackoff();
            node.sendAppendEntriesRequest(member);
        });
    }

    // MicroRaft would step back one entry per round trip, and never below what the follower once acknowledged. What
    // the follower knows to be committed matches every leader's log, so one step is enough.
    private void rejected(Endpoint member, RaftMessage.Rejected rejected) {
        if (rejected.term() > state.term()) {
            node.toFollower(rejected.term());
        } else if (rejected.term() == state.term()) {
            withFollower(member, follower -> {
                follower.matchIndex(rejected.committed());
                follower.nextIndex(rejected.committed() + 1);
            });
            resend(member);
        }
    }

    // MicroRaft ignores the term in a refused trial. If the members with later terms may not stand, because their logs
    // are behind, the one member that can win would never ask for a term high enough.
    private void counted(Endpoint member, RaftMessage.Vote vote) {
        if (vote.trial() && vote.term() > state.term() + 1) {
            executor.execute(() -> node.toFollower(vote.term()));
        } else {
            node.handle(Models.toLibrary(member, vote));
        }
    }

    // MicroRaft stands for election at its next beat even if it has just voted, and so unseats its own choice.
    private void sendAsFollower(String member, RaftMessage message) {
        if (message instanceof RaftMessage.Vote vote && vote.granted() && !vote.trial()) {
            waitForChosenLeader();
            ledger.whenDurable(this::waitForChosenLeader);
        }
        if (!(message instanceof RaftMessage.Canvass canvass && canvass.trial()) || clock.millis() >= modestUntil) {
            sendWhenDurable(member, message);
        }
    }

    private void waitForChosenLeader() {
        modestUntil = clock.millis() + RaftClock.toMillis(SHORTEST_ELECTION.plus(ELECTION_SPREAD));
    }

    private void behind(String leader, RaftMessage.Behind behind) {
        if (behind.term() > state.term()) {
            executor.execute(() -> node.toFollower(behind.term()));
        }
        if (behind.term() == state.term() && state.commitIndex() < behind.index()) {
            host.onFallenBehind(leader);
        } else {
            sendWhenDurable(leader, new RaftMessage.Rejected(state.term(), state.commitIndex()));
        }
    }

    private void withFollower(Endpoint member, Consumer<FollowerState> action) {
        LeaderState leading = state.leaderState();
        if (leading != null) {
            action.accept(leading.getFollowerState(member));
        }
    }

    private void afterTasks() {
        Check.that(node.getStatus() == RaftNodeStatus.ACTIVE, "MicroRaft has failed");
        excuseNewLeader();
        ledger.commitUpTo(state.commitIndex());
        LogPosition last = ledger.last();
        if (isLeader() && !last.equals(syncing)) {
            syncing = last;
            ledger.whenDurable(() -> executor.execute(() -> synced(last)));
        }
        spare.onProgress(last.index(), state.commitIndex());
        host.onProgress();
    }

    private void excuseNewLeader() {
        if (state.leader() == null) {
            return;
        }
        if (state.term() > lastTermWithLeader) {
            lastTermWithLeader = state.term();
            graceUntil = clock.millis() + Math.max(RaftClock.toMillis(NEW_LEADER_GRACE), burden.excusedMillis());
        }
        if (!isLeader() && clock.millis() < graceUntil) {
            node.leaderHeartbeatReceived();
        }
    }

    private void synced(LogPosition position) {
        LeaderState leading = state.leaderState();
        if (leading != null && position.term() == state.term() && position.index() > leading.flushedLogIndex()) {
            leading.flushedLogIndex(position.index());
            node.tryAdvanceCommitIndex();
        }
    }

    private void sendWhenDurable(String member, RaftMessage message) {
        ledger.whenDurable(() -> host.send(member, message));
    }

    private static RaftConfig config(Tuning tuning, long restoredIndex) {
        // MicroRaft snapshots at multiples of this count, and believes that it still has the tenth of the entries
        // before one. That is false if it was restored just short of a multiple, so choose a count where it was not.
        int count = (int) Math.clamp(tuning.windowBytes() / 1024, 64, 1 << 16);
        while (restoredIndex % count > count / 2) {
            count++;
        }
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(tuning.failureTimeout().dividedBy(BEAT))
                .setLeaderElectionTimeoutMillis(RaftClock.toMillis(SHORTEST_ELECTION))
                .setAppendEntriesRequestBatchSize(ENTRIES_PER_APPEND)
                .setCommitCountToTakeSnapshot(count)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
                .build();
    }

    /** When a follower was last sent entries, and whether that was soon after the time before. */
    private static final class Stream {
        long lastEntryNanos;
        boolean flows;
    }

    private final class Outbox implements Transport {
        private final Map<String, Stream> streams = new HashMap<>();

        @Override
        public void send(RaftEndpoint target, io.microraft.model.message.RaftMessage message) {
            String member = Endpoint.nameOf(target);
            switch (message) {
                // A leader may send entries before it has synced them, since it counts itself only afterwards.
                case AppendEntriesRequest request
                when isInMemory(request) -> {
                    if (isWorthSending(member, request)) {
                        host.send(member, Models.fromLibrary(request));
                    }
                }
                case AppendEntriesRequest _, InstallSnapshotRequest _ -> {
                    long index = Math.max(window.evictedUpTo(), state.log().snapshotIndex());
                    host.send(member, new RaftMessage.Behind(state.term(), index));
                }
                default -> sendAsFollower(member, Models.fromLibrary(message, state.commitIndex()));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        /**
         * MicroRaft follows each commit with a message that only says so, which doubles a busy group's traffic. In a stream the
         * next entry says it, and if the stream ends, the next beat does. Nothing waits for an answer to such a message.
         */
        private boolean isWorthSending(String member, AppendEntriesRequest request) {
            Stream stream = streams.computeIfAbsent(member, _ -> new Stream());
            long now = env.nanoTime();
            boolean isSoon = now - stream.lastEntryNanos < STREAM_GAP.toNanos();
            if (!request.getLogEntries().isEmpty()) {
                stream.flows = isSoon;
                stream.lastEntryNanos = now;
                return true;
            }
            return !(stream.flows && isSoon && request.getFlowControlSequenceNumber() == 0);
        }

        private static boolean isInMemory(AppendEntriesRequest request) {
            return request.getLogEntries().isEmpty()
                    || !((Payload) request.getLogEntries().getFirst().getOperation()).isEvicted();
        }
    }

    /**
     * MicroRaft's only use of randomness is to add a few milliseconds to an election's timeout. We add more, and double
     * it with each election that fails, so that one ends even when every vote takes a slow sync.
     */
    @SuppressWarnings("serial")
    private final class ElectionJitter extends Random {
        @Override
        public int nextInt(int ignoredBound) {
            int doublings = Math.clamp(state.term() - lastTermWithLeader - 1L, 0, MOST_ELECTION_DOUBLINGS);
            return env.random().nextInt((int) RaftClock.toMillis(ELECTION_SPREAD) << doublings);
        }
    }
}
