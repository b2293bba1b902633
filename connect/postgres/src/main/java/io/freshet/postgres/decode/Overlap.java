package io.freshet.postgres.decode;

import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.Mark;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a stream continues the log. A server that was restored from a copy of its files has the same timeline and
 * the same slot, so decoding starts again at the last commit that was taken, which must come again and be the last.
 */
public final class Overlap {
    public enum Finding {
        SAME,
        /** The last commit that was taken is not in the server's log. */
        ERASED,
        /** Nothing is known to be lost, but the log can't be shown to hold all that the server has. */
        UNPROVEN
    }

    private final long head;
    private final long lastCommit;
    private final @Nullable Mark mark;
    private final CountDownLatch passed = new CountDownLatch(1);
    private boolean cameAgain;
    private boolean hasOthers;

    public Overlap(Standing log) {
        this.head = log.head();
        this.mark = Mark.of(log);
        this.lastCommit = Mark.lastDecoded(log);
    }

    /** Returns false if decoding has not passed the log's head after this long. */
    public boolean await(Duration patience) throws InterruptedException {
        return passed.await(patience.toNanos(), TimeUnit.NANOSECONDS);
    }

    /**
     * What was found, once it has been waited for.
     *
     * @param confirmed the slot's position. A slot that is past a commit can't send it again, but was itself saved after it.
     */
    public Finding finding(long confirmed) {
        if (mark != null && confirmed < mark.end() && !cameAgain) {
            return Finding.ERASED;
        }
        return hasOthers || (mark == null && confirmed < lastCommit) ? Finding.UNPROVEN : Finding.SAME;
    }

    long start() {
        return mark == null ? lastCommit : mark.start();
    }

    /** Whether the log has passed a commit whose record begins here. */
    boolean covers(long commitStart) {
        return commitStart < head;
    }

    /** Takes a commit that it {@link #covers}. */
    void meet(Mark commit) {
        cameAgain |= commit.equals(mark);
        hasOthers |= commit.end() > lastCommit;
    }

    /** Every commit up to here has been met. */
    void reach(long position) {
        if (position >= head) {
            passed.countDown();
        }
    }
}
