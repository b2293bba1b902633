package io.freshet.consensus.raft;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets the follower that a majority didn't need take several entries with one wake-up and one sync. A leader sends a follower
 * nothing more until it has its answer, so an answer that comes after its entry's commit is just kept back for a while, as a slow
 * network might. Quorums are unchanged. The rest ends as soon as an entry is slow to commit.
 */
final class SpareFollower {
    private static final Duration REST = Duration.ofMillis(40);
    private static final Duration PATIENCE = Duration.ofMillis(3);

    /** A round of this size is cheap beside its bytes. */
    private static final long MOST_MISSED_BYTES = 512 << 10;

    private final Env env;
    private @Nullable Resting resting;
    private @Nullable Timer patience;
    private long awaitedIndex;
    private long missedBytes;

    private record Resting(String member, Runnable takeAnswer, Timer end) {}

    SpareFollower(Env env) {
        this.env = env;
    }

    /** Takes an answer that no commit waits for: later, unless another member is resting. */
    void offer(String member, Runnable takeAnswer) {
        if (resting == null) {
            missedBytes = 0;
            resting = new Resting(member, takeAnswer, env.schedule(REST, this::wake));
        } else {
            takeAnswer.run();
        }
    }

    /** Keeps a member's messages in their order. */
    void beforeMessageFrom(String member) {
        if (resting != null && resting.member.equals(member)) {
            wake();
        }
    }

    void beforeEntry(long bytes) {
        missedBytes += bytes;
        if (missedBytes > MOST_MISSED_BYTES) {
            wake();
        }
    }

    void onProgress(long lastIndex, long committedIndex) {
        if (committedIndex >= awaitedIndex) {
            endPatience();
        }
        if (resting != null && patience == null && lastIndex > committedIndex) {
            awaitedIndex = lastIndex;
            patience = env.schedule(PATIENCE, this::wake);
        }
    }

    private void wake() {
        Resting woken = resting;
        resting = null;
        endPatience();
        if (woken != null) {
            woken.end.cancel();
            woken.takeAnswer.run();
        }
    }

    private void endPatience() {
        if (patience != null) {
            patience.cancel();
            patience = null;
        }
    }
}
