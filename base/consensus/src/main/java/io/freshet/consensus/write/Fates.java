package io.freshet.consensus.write;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.LinkedHashSet;

/** The transactions with ids that one log has committed, and those that it has promised never to commit. */
public final class Fates {
    /** The error for a commit of a transaction that {@link #isBarred}. */
    public static final SqlError BARRED = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was aborted, because its status was asked for while its gateway could not be reached",
            "Nothing was committed. It might succeed if retried.");

    /** Up to 64 ids each. */
    private static final int COMMITTED_WORDS = 1 << 16;

    private static final int BARRED_WORDS = 1 << 14;
    private static final int MOST_TIED = 1 << 14;

    private final RecentIds committed = new RecentIds(COMMITTED_WORDS);
    private final RecentIds barred = new RecentIds(BARRED_WORDS);
    /** The latest transactions that can commit at no other source. No image has them: forgetting one only means that those must be asked too. */
    private final LinkedHashSet<TransactionId> tied = new LinkedHashSet<>();

    /** The whole state, for a checkpoint. */
    public record Image(RecentIds.Image committed, RecentIds.Image barred) {}

    public Fate of(TransactionId id) {
        if (committed.contains(id)) {
            return Fate.COMMITTED;
        }
        if (!isBarred(id)) {
            return Fate.UNDECIDED;
        }
        return committed.mayHaveForgotten(id) ? Fate.FORGOTTEN : Fate.ABORTED;
    }

    /** Whether somebody may have been told that this log will never commit the transaction. */
    public boolean isBarred(TransactionId id) {
        return barred.contains(id) || barred.mayHaveForgotten(id);
    }

    public void commit(TransactionId id) {
        committed.add(id);
    }

    /** Decides against the transaction, unless it has been committed. */
    public void bar(TransactionId id) {
        if (!committed.contains(id)) {
            barred.add(id);
        }
    }

    public void tie(TransactionId transaction) {
        if (tied.add(transaction) && tied.size() > MOST_TIED) {
            tied.removeFirst();
        }
    }

    public boolean isTied(TransactionId transaction) {
        return tied.contains(transaction);
    }

    public Image image() {
        return new Image(committed.image(), barred.image());
    }

    /** Takes an image into an empty state. */
    public void load(Image image) {
        committed.load(image.committed());
        barred.load(image.barred());
    }
}
