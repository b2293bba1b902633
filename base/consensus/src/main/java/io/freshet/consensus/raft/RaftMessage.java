package io.freshet.consensus.raft;

import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.core.codec.Tag;
import java.util.List;

/** What the members' engines send each other. A term is its sender's, or the one that it asks about. */
public sealed interface RaftMessage {
    /**
     * The leader's entries after {@code previous}.
     *
     * @param sequence echoed in the answer, which releases the leader's next message
     */
    @Tag(1)
    record Append(int term, LogPosition previous, List<LogEntry> entries, long committed, long sequence)
            implements RaftMessage {}

    /** The follower's log durably matches the leader's up to this index. */
    @Tag(2)
    record Accepted(int term, long index, long sequence) implements RaftMessage {}

    /** The follower cannot use what it was sent, and the leader should go on from its commit index. */
    @Tag(3)
    record Rejected(int term, long committed) implements RaftMessage {}

    /** The leader no longer has the entries up to this index in memory, so the follower must fetch what it lacks. */
    @Tag(4)
    record Behind(int term, long index) implements RaftMessage {}

    /**
     * Asks for a vote.
     *
     * @param trial whether this only asks if the vote would be given, so that a hopeless candidate raises no term
     * @param invited whether the leader has asked the candidate to stand, so that having just heard from it is no reason to refuse
     */
    @Tag(5)
    record Canvass(int term, LogPosition last, boolean trial, boolean invited) implements RaftMessage {}

    /** The answer to a {@link Canvass}. */
    @Tag(6)
    record Vote(int term, boolean granted, boolean trial) implements RaftMessage {}

    /** The sender is about to log a command of this size, which is a {@link Burden}. */
    @Tag(7)
    record Heavy(long bytes) implements RaftMessage {}

    /** The leader steps down in favour of the receiver, which has its whole log and should stand at once. */
    @Tag(8)
    record TakeOver(int term) implements RaftMessage {}
}
