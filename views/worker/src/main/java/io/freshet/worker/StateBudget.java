package io.freshet.worker;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.NodeSpec;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all of a worker's ranges hold together. Each is within its own limit, but several joins that explode at
 * once could still end the worker, and every other run there. So well before this budget ranges spill to disk, those above an equal
 * share first. Past it the biggest range stops, since its state is of a kind that can't spill.
 */
final class StateBudget {
    /** A range tells of its growth in steps of this size, so that ranges seldom touch what they share. */
    private static final long GRAIN_BYTES = 1 << 20;

    private final long limitBytes;
    private final AtomicLong total = new AtomicLong();
    private final AtomicLong ofShadows = new AtomicLong();
    private final Set<Share> shares = ConcurrentHashMap.newKeySet();

    private volatile long spillLine;

    StateBudget(long limitBytes) {
        this.limitBytes = limitBytes;
        this.spillLine = spillLineOf(limitBytes);
    }

    /** While more of its machine's workers are at work than its memory was planned for, each spills sooner. */
    void shareAmong(int workers) {
        spillLine = spillLineOf(limitBytes) * NodeSpec.WORKERS_AT_WORK / Math.max(workers, NodeSpec.WORKERS_AT_WORK);
    }

    /** Where spilling starts under a limit. State goes on growing while it is moved. */
    static long spillLineOf(long limitBytes) {
        return limitBytes / 3 * 2;
    }

    Share open() {
        Share share = new Share();
        shares.add(share);
        return share;
    }

    /** One range's part. One thread uses it at a time. */
    final class Share {
        private volatile long bytes;
        private volatile boolean isShadow;

        /** A shadow is the first to stop, and no other range stops for what it holds. */
        void setShadow(boolean shadow) {
            if (shadow != isShadow) {
                isShadow = shadow;
                ofShadows.addAndGet(shadow ? bytes : -bytes);
            }
        }

        /**
         * Notes what the range holds now.
         *
         * @throws SqlException 54000 if the range has to stop
         */
        void hold(long now) {
            if (Math.abs(now - bytes) < GRAIN_BYTES) {
                return;
            }
            boolean grew = now > bytes;
            long shadows = ofShadows.addAndGet(isShadow ? now - bytes : 0);
            long all = total.addAndGet(now - bytes) - (isShadow ? 0 : shadows);
            bytes = now;
            // A bigger range that has stopped growing never gets here, so there is a second line for any that grows.
            if (grew
                    && all > limitBytes
                    && (isShadow
                            || all > limitBytes + limitBytes / 8
                            || shares.stream().allMatch(other -> other.isShadow || other.bytes <= now))) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the views of its worker together need more than their limit of " + (limitBytes >> 20)
                                + " MB of memory");
            }
        }

        long roomBytes() {
            long line = spillLine;
            return Math.max(line / Math.max(1, shares.size()), line - (total.get() - bytes));
        }

        void close() {
            if (shares.remove(this)) {
                setShadow(false);
                total.addAndGet(-bytes);
            }
        }
    }
}
