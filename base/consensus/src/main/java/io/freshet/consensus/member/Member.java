package io.freshet.consensus.member;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.StateMachine;
import io.freshet.consensus.client.GoOnWithout;
import io.freshet.consensus.client.LeaderSessions;
import io.freshet.consensus.client.WriterLink;
import io.freshet.consensus.raft.RaftEngine;
import io.freshet.consensus.raft.RaftMessage;
import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.LogAge;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.MemberFiles;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.core.Check;
import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.health.HealthMeter;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import io.freshet.storage.Storage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member of a replicated group, and the moves between its phases.
 *
 * <pre>
 * OPENING --&gt; IDENTIFYING --&gt; RECOVERING --&gt; REJOINING --&gt; RUNNING &lt;--&gt; CATCHING_UP
 *                                 ^                                          |
 *                                 +----------- with a fetched checkpoint ----+
 * </pre>
 */
public final class Member<R> implements ReplicatedGroup<R> {
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);
    private static final long MOST_UNAPPLIED_BYTES = Heap.share(16, 32 << 20);
    private static final long MOST_UNWRITTEN_BYTES = 2L * MAX_COMMAND_BYTES;

    private enum Phase {
        OPENING,
        IDENTIFYING,
        RECOVERING,
        REJOINING,
        RUNNING,
        CATCHING_UP
    }

    private final Env env;
    private final StateMachine<R> machine;
    private final Roster roster;
    private final Settings settings;
    private final Events events = new Events();
    private final Storage storage;
    private final Applier<R> applier;
    private final RaftLog ledger;
    private final Checkpointer checkpointer;
    private final Recovery recovery;
    private final Peers peers;
    private final Quarantine quarantine;
    private final Rejoin rejoin;
    private final OwnFolder folder;
    private final Admission admission;
    private final LeaderSessions sessions;
    private final DiskRoom diskRoom;
    private final SickLeave sickLeave;
    private final LeadSpread spread;
    private final BusySignal busySignal;
    private Phase phase = Phase.OPENING;
    private @Nullable RaftEngine engine;
    private @Nullable CatchUp catchUp;

    /** The term that it led when the group grew. */
    private @Nullable Integer ledUntilGrowthIn;

    private @Nullable Leadership<R> leadership;
    private long lastLedTerm;

    /** Use {@link ReplicatedGroup#start}. */
    public Member(Env env, StateMachine<R> machine) {
        this.env = env;
        this.machine = machine;
        this.roster = new Roster(env);
        this.settings = Settings.of(env.config(), env.self().role());
        this.storage = new Storage(env);
        var _ = storage.watch(machine);
        this.applier = new Applier<>(env, machine, storage, events);
        HealthMeter health = new HealthMeter(env);
        // Opening a log changes the time of its last file.
        Optional<Long> logAgeMicros = LogAge.microsAtStart(env);
        this.ledger = new RaftLog(env, settings.segmentBytes(), machine::reread, applier::enqueue, health);
        CheckpointLog checkpoints = new CheckpointLog(env, MemberFiles.CHECKPOINTS, settings.segmentBytes());
        this.folder = new OwnFolder(env, ledger, checkpoints, roster);
        this.recovery = new Recovery(machine, storage, applier, checkpoints, ledger, folder::noteLoss);
        this.checkpointer = new Checkpointer(env, recovery, settings.checkpointBytes());

        this.peers = new Peers(env, roster, events);
        this.sickLeave = new SickLeave(env, peers, health);
        this.spread = new LeadSpread(env);
        this.busySignal = new BusySignal(env, roster, events);
        this.quarantine = new Quarantine(env, peers);
        this.rejoin = new Rejoin(env, recovery, folder, roster, peers, quarantine);
        this.admission = new Admission(env, folder, roster, peers, rejoin, () -> {
            phase = Phase.RECOVERING;
            checkpoints.load(this::recover);
        });
        this.sessions = new LeaderSessions(env);
        logAgeMicros.ifPresent(sessions::noteEarlierRun);
        this.diskRoom = new DiskRoom(env, roster, settings.diskReserveBytes());
        Calls.serve(env.network(), Transfer.PROTOCOL, new TransferServer(env, ledger, checkpoints, checkpointer));
        Calls.serve(
                env.network(),
                GoOnWithout.PROTOCOL,
                (order, responder) -> admission.goOnWithout(order, status(0), responder));
        env.onMembership(() -> {
            roster.followMembership();
            growIfDue();
        });
        ledger.loadBallot(() -> {
            phase = Phase.IDENTIFYING;
            env.every(RaftEngine.BEAT, this::beat);
            peers.reconnect();
            admission.review();
        });
    }

    @Override
    public void propose(byte[] command, Consumer<Outcome<R>> callback) {
        Check.that(command.length <= MAX_COMMAND_BYTES, "a command is too big");
        Leadership<R> leading = announced();
        if (leading != null) {
            leading.proposals.add(command, callback);
        } else {
            env.execute(
                    () -> callback.accept(new Outcome.NotExecuted<>(env.self().name() + " is not the leader")));
        }
    }

    @Override
    public long backlogBytes() {
        return leadership == null ? 0 : leadership.proposals.backlogBytes();
    }

    @Override
    public Storage storage() {
        return storage;
    }

    @Override
    public boolean hasDiskRoom() {
        return diskRoom.hasRoomOnMajority();
    }

    @Override
    public void readBarrier(Consumer<Boolean> confirmed) {
        Leadership<R> leading = announced();
        if (leading != null) {
            leading.barriers.add(ledger.committed().index(), confirmed);
        } else {
            env.execute(() -> confirmed.accept(false));
        }
    }

    @Override
    public boolean isLeader() {
        return announced() != null;
    }

    @Override
    public void askForLead() {
        peers.names().forEach(peer -> peers.send(peer, new PeerMessage.Claim()));
    }

    @Override
    public long term() {
        return lastLedTerm;
    }

    @Override
    public Bookmark bookmark() {
        return applier.reigns().at(applier.reachedIndex());
    }

    @Override
    public boolean continues(Bookmark bookmark) {
        return applier.reigns().leadThrough(bookmark, applier.reachedIndex());
    }

    @Override
    public Memory memory() {
        return admission.memory();
    }

    @Override
    public NodeStatus status(long position) {
        String waitingFor = switch (phase) {
            case OPENING, RECOVERING -> "recovering from its disk";
            case IDENTIFYING, REJOINING -> admission.waitingFor();
            case CATCHING_UP -> "catching up";
            case RUNNING -> whyNotReady();
        };
        return new NodeStatus(waitingFor.isEmpty(), isLeader(), position, waitingFor);
    }

    @Override
    public <Q, A> void serveWriters(Protocol<Q, A> protocol, Function<WriterLink<A>, Link.Listener<Q>> acceptor) {
        sessions.serve(protocol, acceptor);
    }

    private @Nullable Leadership<R> announced() {
        return leadership != null && leadership.isAnnounced() ? leadership : null;
    }

    private String whyNotReady() {
        if (ledger.last().index() < ledger.floor()) {
            return "its files were damaged; waiting for a member that has the data";
        }
        if (engine == null || engine.leader() == null) {
            return "waiting for a leader to be elected";
        }
        return rejoin.isCaughtUp() && ledger.committed().term() == ledger.term() ? "" : "catching up";
    }

    private void recover() {
        phase = Phase.RECOVERING;
        recovery.run(() -> {
            LOG.info("Recovered up to entry {}", ledger.last().index());
            phase = Phase.REJOINING;
            rejoin.ask();
            runIfAdmitted();
        });
    }

    private void runIfAdmitted() {
        if (phase == Phase.REJOINING && rejoin.isAdmitted()) {
            run();
        }
    }

    private void run() {
        phase = Phase.RUNNING;
        checkpointer.resume();
        engine = new RaftEngine(env, roster.voters(), ledger, settings.tuning(), events);
        engine.start();
    }

    /** An engine has one set of members, so the group elects its leader anew. */
    private void growIfDue() {
        if (!admission.shouldGrow()) {
            return;
        }
        roster.grow(folder.origin());
        LOG.info("The group now has {} voters", roster.voters().size());
        if (engine != null) {
            ledUntilGrowthIn = engine.isLeader() ? ledger.term() : null;
            engine.stop();
            endLeadership();
            run();
            standFirstIfDue();
        }
        peers.greet();
    }

    /** Another leader would meet the load with cold code. None can be elected until the last founder has grown. */
    private void standFirstIfDue() {
        if (engine != null && ledUntilGrowthIn != null && ledUntilGrowthIn == ledger.term()) {
            engine.standFirst();
        }
    }

    private void endLeadership() {
        Leadership<R> current = leadership;
        if (current != null) {
            LOG.info("No longer leading term {}", current.term);
            leadership = null;
            peers.names().forEach(peer -> peers.send(peer, new PeerMessage.SteppedDown(current.term)));
            current.end();
        }
    }

    private boolean hasRecovered() {
        return phase.compareTo(Phase.RECOVERING) > 0;
    }

    private void beat() {
        busySignal.onBeat();
        peers.reconnect();
        admission.ask();
        growIfDue();
        if (hasRecovered()) {
            quarantine.ask();
            admission.rejoin();
            runIfAdmitted();
        }
        if (catchUp != null) {
            catchUp.giveWayToElection(settings.tuning().failureTimeout());
        }
        if (phase == Phase.RUNNING && whyNotReady().isEmpty()) {
            folder.noteCaughtUp();
        }
        if (leadership != null && engine != null) {
            leadership.barriers.pulse();
            if (ledger.backlogBytes() > MOST_UNWRITTEN_BYTES) {
                LOG.warn("Giving up the lead, because this disk cannot keep up with the other members'. Check it.");
                engine.resign();
            } else if (leadership.isAnnounced()) {
                sickLeave.review(leadership.handover);
            }
        }
    }

    private void followEngine(RaftEngine running) {
        if (running.leader() != null) {
            spread.onLeader();
        }
        Leadership<R> current = leadership;
        if (current != null && !(running.isLeader() && current.term == ledger.term())) {
            endLeadership();
        }
        if (leadership != null) {
            leadership.proposals.wake();
            leadership.handover.proceed();
        } else if (running.isLeader()) {
            LOG.info("Elected leader of term {}", ledger.term());
            Proposals<R> proposals = new Proposals<>(env, running, ledger, settings.batchInterval());
            Barriers barriers = new Barriers(
                    env, peers, ledger.term(), () -> applier.applied().index());
            ledger.storedBeforeNanos(ledger.term()).ifPresent(sessions::noteInherited);
            leadership = new Leadership<>(
                    ledger.term(),
                    proposals,
                    barriers,
                    new Handover(env, running, proposals, sessions),
                    machine,
                    sessions);
        }
    }

    private void onPulse(String leader, PeerMessage.Pulse pulse) {
        if (rejoin.isAdmitted() && pulse.term() >= ledger.term() && !quarantine.holds(leader)) {
            sessions.notePulse();
            boolean neglected = engine != null && !engine.heardFromLeader(leader, pulse.term());
            peers.send(leader, new PeerMessage.Echo(pulse.term(), pulse.round(), neglected, diskRoom.hasRoomHere()));
        }
    }

    private void onEcho(String follower, PeerMessage.Echo echo) {
        Leadership<R> current = leadership;
        if (current != null && engine != null && echo.term() == current.term) {
            engine.heardFromFollower(follower);
            admission.onEcho(follower);
            diskRoom.heard(follower, echo.hasDiskRoom());
            if (peers.takeInterruption(follower) || echo.neglected()) {
                engine.resend(follower);
            }
            current.barriers.onEcho(follower, echo.round());
        }
    }

    /** What the member's parts report. */
    private final class Events implements Peers.Listener, RaftEngine.Host, Applier.Listener<R>, CatchUp.Listener {
        @Override
        public void onMessage(String member, PeerMessage message) {
            boolean isHeard = admission.screen(member, message);
            if (message instanceof PeerMessage.Hello && phase != Phase.OPENING) {
                admission.review();
                growIfDue();
                standFirstIfDue();
            }
            if (!isHeard || !hasRecovered()) {
                return;
            }
            if (catchUp != null) {
                catchUp.onMessage(member, message);
            }
            switch (message) {
                case PeerMessage.Hello _, PeerMessage.Who _ -> {}
                case PeerMessage.Raft(RaftMessage raft) -> {
                    if (engine != null && rejoin.allows(raft) && !quarantine.holds(member)) {
                        engine.receive(member, raft);
                    }
                }
                case PeerMessage.Busy _ -> {
                    if (engine != null && !engine.heardFromLeader(member, ledger.term())) {
                        engine.heardFromFollower(member);
                    }
                }
                case PeerMessage.Pulse pulse -> onPulse(member, pulse);
                case PeerMessage.Echo echo -> onEcho(member, echo);
                case PeerMessage.SteppedDown(int term) -> {
                    if (term == ledger.term()) {
                        onLinkLost(member);
                    }
                }
                case PeerMessage.Checkup _ -> sickLeave.answerCheckup(status(0).ready() && diskRoom.hasRoomHere());
                case PeerMessage.Condition condition -> sickLeave.onCondition(member, condition);
                case PeerMessage.Claim _ -> {
                    if (leadership != null && !leadership.handover.isUnderWay()) {
                        leadership.handover.begin(List.of(member));
                    }
                }
                case PeerMessage.GiveUp(long id) -> {
                    Runnable answer = () -> peers.send(member, new PeerMessage.GivenUp(id));
                    if (engine == null) {
                        answer.run();
                    } else {
                        engine.giveUpTerm(answer);
                    }
                }
                case PeerMessage.GivenUp answer -> quarantine.onGivenUp(member, answer);
                case PeerMessage.Survey survey -> rejoin.answer(member, survey);
                case PeerMessage.Report report -> {
                    rejoin.onReport(member, report);
                    runIfAdmitted();
                }
            }
        }

        @Override
        public PeerMessage greeting() {
            return folder.hello();
        }

        @Override
        public void onLinkLost(String member) {
            if (engine != null) {
                engine.lostContact(member);
            }
        }

        @Override
        public void send(String member, RaftMessage message) {
            if (message instanceof RaftMessage.Accepted && applier.backlogBytes() > MOST_UNAPPLIED_BYTES) {
                // The leader sends no more until it has this answer.
                applier.whenIdle(() -> send(member, message));
            } else if (rejoin.allows(message)
                    && sickLeave.allows(message)
                    && spread.allows(message)
                    && !quarantine.holds(member)) {
                peers.send(member, new PeerMessage.Raft(message));
            }
        }

        @Override
        public void onProgress() {
            followEngine(Check.notNull(engine, "the engine"));
        }

        @Override
        public void onFallenBehind(String leader) {
            LOG.info(
                    "Catching up from {} after entry {}",
                    leader,
                    ledger.committed().index());
            Check.notNull(engine, "the engine").stop();
            engine = null;
            phase = Phase.CATCHING_UP;
            catchUp = new CatchUp(env, leader, recovery, checkpointer, this);
            catchUp.fetch();
        }

        @Override
        public void onCheckpointFetched() {
            catchUp = null;
            recover();
        }

        @Override
        public void onCatchUpEnded() {
            catchUp = null;
            run();
        }

        @Override
        public void onCommandApplied(R result) {
            Leadership<R> leading = announced();
            if (leading != null) {
                leading.proposals.applied(result);
            }
        }

        @Override
        public void onEntryApplied(LogEntry entry) {
            checkpointer.onEntryApplied(entry);
            if (phase == Phase.RUNNING
                    && entry.term() == ledger.term()
                    && !entry.commands().isEmpty()) {
                admission.onGroupAtWork();
            }
            Leadership<R> current = leadership;
            if (current == null) {
                return;
            }
            current.barriers.release();
            if (current.isOpenedBy(entry)) {
                // A group of one is elected before its term is on disk, and a term must never be announced twice.
                ledger.whenDurable(() -> {
                    lastLedTerm = current.term;
                    current.announce();
                });
            }
        }
    }
}
