package io.freshet.consensus.member;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.client.GoOnWithout;
import io.freshet.consensus.raft.RaftEngine;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Calls;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a member waits for before it takes part: the agreement on a history, and then the rejoin rule. */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final long SILENCE_NANOS = 1_000_000_000;

    private static final long FAREWELL_NANOS = RaftEngine.BEAT.multipliedBy(4).toNanos();

    private final Env env;
    private final OwnFolder folder;
    private final Roster roster;
    private final Peers peers;
    private final Rejoin rejoin;
    private final HistoryAgreement kinship;
    private final Runnable onIdentified;

    /** The other members whose folders may be old copies, by their own word. */
    private final Set<String> restarted = new HashSet<>();

    /** Those of the others that came with an empty folder. */
    private final Set<String> emptied = new HashSet<>();

    private final List<GoOnWithout> orders = new ArrayList<>();
    private boolean identified;
    private boolean mayFound;
    private long restartedEchoNanos;
    private @Nullable Long outvotedNanos;

    /** {@code onIdentified} is called once, when the folder may be read. */
    Admission(Env env, OwnFolder folder, Roster roster, Peers peers, Rejoin rejoin, Runnable onIdentified) {
        this.env = env;
        this.restartedEchoNanos = env.nanoTime();
        this.folder = folder;
        this.roster = roster;
        this.peers = peers;
        this.rejoin = rejoin;
        this.kinship = new HistoryAgreement(roster::listedPeers, env.self().role() == Role.STORE);
        this.onIdentified = onIdentified;
        this.mayFound = env.self().role() != Role.CONTROLLER || !env.config().needsFounding();
    }

    /** Notes what a message says of its sender, and returns whether the member may hear it. */
    boolean screen(String member, PeerMessage message) {
        if (message instanceof PeerMessage.Hello hello) {
            folder.seats().claim(member, hello.seats().get(member));
        }
        if (folder.seats().isReplaced(member)) {
            return false;
        }
        if (message instanceof PeerMessage.Hello hello) {
            kinship.heard(member, hello);
            if (hello.empty()) {
                emptied.add(member);
            }
            if (hello.restarted()) {
                restarted.add(member);
            } else {
                restarted.remove(member);
                emptied.remove(member);
            }
            return false;
        }
        if (message instanceof PeerMessage.Who) {
            peers.send(member, folder.hello());
        }
        return kinship.isKin(member, folder.origin()) && roster.counts(member);
    }

    /** Whether this founder should count among all the listed members from now on. */
    boolean shouldGrow() {
        return roster.mayGrow()
                && (roster.hasGrownPeer()
                        || roster.listedPeers().stream()
                                .allMatch(member -> peers.isLinked(member) && kinship.isKin(member, folder.origin())));
    }

    /** Asks again, for as long as the answers matter. */
    void ask() {
        if (!identified) {
            roster.listedPeers().forEach(member -> peers.ask(member, new PeerMessage.Who()));
            review();
        }
    }

    /** Acts on what has been heard. The folder's ballot must have been read. */
    void review() {
        if (awaitsFounding()) {
            return;
        }
        HistoryAgreement.Verdict verdict = kinship.judge(folder.hello());
        if (!identified && verdict instanceof HistoryAgreement.Verdict.Outvoted && !hasTakenLeave()) {
            return;
        }
        folder.obey(verdict, identified, () -> {
            peers.greet();
            review();
        });
        learnSeats();
        for (String member : roster.listedPeers()) {
            roster.noteGreeting(member, kinship.isGrownKin(member, folder.origin()));
            if (kinship.isKin(member, folder.origin()) && !restarted.contains(member)) {
                roster.noteAtWork(member, folder.origin());
            }
        }
        if (!identified && !folder.isBeingEmptied() && kinship.isSettled(folder.origin())) {
            identified = true;
            folder.confirmConversion();
            onIdentified.run();
        }
    }

    private boolean awaitsFounding() {
        return !mayFound && kinship.areAllEmpty(folder.hello());
    }

    /** A stranger that stopped before its own links were up would leave the others with no reason for its absence. */
    private boolean hasTakenLeave() {
        if (outvotedNanos == null) {
            outvotedNanos = env.nanoTime();
        }
        return env.nanoTime() - outvotedNanos >= FAREWELL_NANOS;
    }

    /** What a voter has reported counts for nothing once it is known to have been replaced. */
    private void learnSeats() {
        boolean isNews = false;
        for (PeerMessage.Hello hello : kinship.kin(folder.origin())) {
            for (String member : roster.listedPeers()) {
                Seats.Seat seat = hello.seats().get(member);
                isNews |= seat != null && folder.seats().learn(member, seat);
            }
        }
        if (isNews) {
            peers.names().stream().filter(folder.seats()::isReplaced).forEach(rejoin::forget);
            peers.greet();
        }
    }

    /** Obeys an operator and answers with the status, or says why not. */
    void goOnWithout(GoOnWithout order, NodeStatus status, Calls.Responder<NodeStatus> responder) {
        String self = env.self().name();
        if (order.equals(GoOnWithout.ANY_DATA) && awaitsFounding()) {
            LOG.info("Founding a new cluster, on an operator's order");
            mayFound = true;
            review();
            responder.accept(status);
        } else if (!roster.listedPeers().contains(order.lost())) {
            responder.refuse(order.lost() + " is not another voter of " + self + "'s group");

        } else if (risksLoss(order)) {
            responder.refuse(self + " has an empty or damaged folder and has not caught up, so " + order.lost()
                    + " may have the only copy of some commits");
        } else {
            LOG.warn("Going on without {}, on an operator's order", order.lost());
            kinship.excuse(order.lost());
            orders.add(order);
            responder.accept(status);
        }
    }

    /** Goes on with the rejoin rule. Only the recovery shows whether the folder is whole, so an earlier order is judged again. */
    void rejoin() {
        orders.stream().filter(order -> !risksLoss(order)).forEach(order -> rejoin.excuse(order.lost()));
        orders.clear();
        rejoin.ask();
    }

    private boolean risksLoss(GoOnWithout order) {
        return folder.isIncomplete() && !order.acceptLoss();
    }

    void onGroupAtWork() {
        if (folder.isRestarted() && rejoin.isCaughtUp()) {
            folder.noteAtWork();
            roster.noteAtWork(env.self().name(), folder.origin());
            peers.greet();
        }
    }

    ReplicatedGroup.Memory memory() {
        if (!emptied.isEmpty() && roster.areMostOfTheEstablished(emptied)) {
            return ReplicatedGroup.Memory.LOST;
        }
        int unproven = votersAmong(restarted) + (folder.isRestarted() ? 1 : 0);
        if (roster.isMajority(unproven)) {
            return ReplicatedGroup.Memory.UNPROVEN;
        }
        return folder.isRestarted() || (unproven > 0 && env.nanoTime() - restartedEchoNanos < SILENCE_NANOS)
                ? ReplicatedGroup.Memory.UNBROKEN
                : ReplicatedGroup.Memory.SETTLED;
    }

    private int votersAmong(Set<String> members) {
        return members.isEmpty()
                ? 0
                : (int) members.stream().filter(peers.names()::contains).count();
    }

    void onEcho(String follower) {
        if (restarted.contains(follower)) {
            restartedEchoNanos = env.nanoTime();
        }
    }

    String waitingFor() {
        if (awaitsFounding()) {
            return "all the controller's folders are empty. If this cluster is new, run freshet apply. If not, put its disks back, or restore a backup";
        }
        if (roster.lacksNewcomers()) {
            return "waiting to hear of the voters that have joined its group since its cluster file was written";
        }
        return (identified ? rejoin.awaited() : kinship.awaited())
                .stream()
                        .map(member -> kinship.isStranger(member, folder.origin()) || rejoin.hasDiverged(member)
                                ? member + ", whose folder holds another history"
                                : folder.seats().isReplaced(member) ? member + ", which has moved" : member)
                        .collect(Collectors.joining(" and ", "waiting to hear from ", ""));
    }
}
