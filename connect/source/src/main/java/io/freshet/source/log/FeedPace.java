package io.freshet.source.log;

import io.freshet.runtime.Env;
import io.freshet.runtime.admin.CatchUpBudget;
import java.util.List;

/** Keeps a feed of entries within its machine's {@link CatchUpBudget}, until its replica has first drawn level. */
public final class FeedPace {
    private final CatchUpBudget budget;
    private final Runnable onDue;
    private boolean isLevel;
    private boolean isSpending;
    private boolean waits;

    /** @param onDue runs when a feed that has had to wait may go on */
    public FeedPace(Env env, String replica, Runnable onDue) {
        this.budget = new CatchUpBudget(env, replica);
        this.onDue = onDue;
    }

    public boolean isDue() {
        return !waits;
    }

    /** These have been sent, of a log whose last entry has this sequence number. */
    public void sent(List<CommittedEntry> entries, long head) {
        isLevel |= entries.getLast().point().sequence() >= head;
        if (isLevel) {
            return;
        }
        waits = true;
        isSpending = true;
        long bytes = entries.stream().mapToLong(CommittedEntry::byteSize).sum();
        budget.spendOnLog(bytes, entries.size(), head, () -> {
            waits = false;
            if (!isSpending) {
                onDue.run();
            }
        });
        isSpending = false;
    }

    /** The replica has all that there is. What follows is never held back. */
    public void noteLevel() {
        isLevel = true;
    }

    /** Calls back when a piece of an image may go. */
    public void beforeImagePiece(long bytes, Runnable then) {
        isLevel = false;
        budget.spend(bytes, then);
    }
}
