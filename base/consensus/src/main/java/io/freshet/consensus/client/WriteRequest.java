package io.freshet.consensus.client;

import io.freshet.consensus.client.Tenures.Tenure;
import io.freshet.consensus.write.Stamp;
import io.freshet.core.SqlError;
import io.freshet.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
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

    /** Null if no client has asked for it. */
    @Nullable
    Requester requester;

    /** The leaders that it has been sent to, in order. */
    private final List<Tenure> leaders = new ArrayList<>(1);

    final void noteSentTo(Tenure leader) {
        if (!leaders.contains(leader)) {
            leaders.add(leader);
        }
    }

    /** The leaders before this one that it has been sent to, without an answer. */
    final List<Tenure> leadersBesides(Tenure leader) {
        return leaders.stream().filter(each -> !each.equals(leader)).toList();
    }

    /** Says who has asked for it. Call it before the turn ends in which it is sent. */
    public final void askedBy(@Nullable Requester client) {
        requester = client;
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
