package io.freshet.consensus.client;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.SqlError;
import io.freshet.runtime.Timer;
import org.jspecify.annotations.Nullable;

/** One request of a {@link LeaderWriter}, from when it is made until it is answered, over any number of sessions. */
public abstract class WriteRequest<Q, R> {
    long id;
    int ticksWithoutLeader;
    boolean sent;

    /** Why it was taken back, or null if it has not been. */
    @Nullable
    SqlError revoked;

    /** Once it has been taken back: when the last lease that covered it has run out. */
    long fencedNanos;

    Timer deadline = () -> {};

    /** The member that it was last sent to, and how often that has been another than the time before. */
    private @Nullable String member;

    private int members;

    final void noteSentTo(String leader) {
        members += leader.equals(member) ? 0 : 1;
        member = leader;
    }

    /** How many leaders it has been sent to, without an answer, before the term of this one. */
    final int leadersBesides(String leader) {
        return leader.equals(member) ? members - 1 : members;
    }

    /** Whether running it may change the log. */
    protected abstract boolean commits();

    /** What to send for it now. */
    protected abstract Q message(Stamp stamp);

    /** Takes a reply that bears its id. */
    protected abstract void onReply(R reply);

    /** It has ended without a reply: with 40003 if it may have been committed, though it can no longer land late. */
    protected abstract void onFailure(SqlError error);

    /** Whether a leader may have been given it to commit. */
    public final boolean mayHaveCommitted() {
        return sent && commits();
    }
}
