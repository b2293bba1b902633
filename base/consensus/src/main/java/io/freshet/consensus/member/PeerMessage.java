package io.freshet.consensus.member;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.raft.RaftMessage;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.Origin;
import io.freshet.consensus.storage.Reigns;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.health.Health;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one member of a group sends another. */
sealed interface PeerMessage {
    /** A message between the engines. */
    @Tag(1)
    record Raft(RaftMessage message) implements PeerMessage {}

    /** The leader is alive and asks whether it still leads. Unlike Raft's heartbeats, this never waits for a disk. */
    @Tag(2)
    record Pulse(int term, long round) implements PeerMessage {}

    /**
     * The member knows of no term after the pulse's.
     *
     * @param neglected whether it is waiting to hear from the leader's engine
     */
    @Tag(3)
    record Echo(int term, long round, boolean neglected, boolean hasDiskRoom) implements PeerMessage {}

    /**
     * A member that has restarted asks where the others are.
     *
     * @param without the members that it will not wait for, and that the others must first put in {@link Quarantine}
     */
    @Tag(4)
    record Survey(long id, @Nullable List<String> without) implements PeerMessage {}

    /** The term and the last entry that the member had on disk at some time after the survey arrived, with its log's leaderships and what it had applied. */
    @Tag(5)
    record Report(
            long id,
            int term,
            LogPosition last,
            Reigns reigns,
            @Nullable Bookmark applied,
            @Nullable Standing standing) implements PeerMessage {
        /** Whether this log holds all that the other member has applied. */
        boolean holds(Report other) {
            return other.applied == null || reigns.leadThrough(other.applied, last.index());
        }
    }

    /**
     * What a member of a group of over three adds to its reports.
     *
     * @param isComplete false if its folder was empty or damaged, and it has not caught up since
     * @param quarantined those in its {@link Quarantine}
     */
    record Standing(boolean isComplete, List<String> quarantined) {}

    /** The sender has stopped leading this term. If it can't hear, the others would otherwise wait out its silence too. */
    @Tag(6)
    record SteppedDown(int term) implements PeerMessage {}

    /**
     * The first message on every link, which is sent again when it changes.
     *
     * @param restarted whether the sender has yet to catch up with a group at work since it started
     * @param seats where it runs, and where it knows the others to
     * @param grown true if it is a founder that counts among more, as {@link Roster} says, and otherwise null
     */
    @Tag(7)
    record Hello(
            Origin origin,
            boolean empty,
            boolean restarted,
            Map<String, Seats.Seat> seats,
            @Nullable Boolean grown) implements PeerMessage {}

    /** Asks for a {@link Hello}. A member that has nothing else to send would never find out that its link is dead. */
    @Tag(8)
    record Who() implements PeerMessage {}

    /** The leader doubts its own health, and asks for a {@link Condition}. */
    @Tag(9)
    record Checkup() implements PeerMessage {}

    /** How the sender is, and whether it would take the lead. */
    @Tag(10)
    record Condition(Health health, boolean mayLead) implements PeerMessage {}

    /** The sender's loop is in a long turn, and computing. See {@link BusySignal}. */
    @Tag(11)
    record Busy() implements PeerMessage {}

    /** The sender has something that only a leader can log, and asks for the lead. */
    @Tag(12)
    record Claim() implements PeerMessage {}

    /** Asks a member in {@link Quarantine} to stop leading, or standing for election, in its present term. */
    @Tag(230)
    record GiveUp(long id) implements PeerMessage {}

    @Tag(231)
    record GivenUp(long id) implements PeerMessage {}
}
