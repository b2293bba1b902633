package io.freshet.source.replica;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** How much of its log a replica keeps: the last 15 minutes and what its readers still need, as far as the disk allows. */
final class Retention {
    private static final long MIN_FREE_BYTES = 1L << 30;
    /** Less than this is not worth giving up, however full the disk is. */
    private static final long MIN_LOG_BYTES = 64 << 20;
    /** A log that is too big loses this share of its marks at a time. */
    private static final int TRIM_DIVISOR = 8;

    private final Env env;
    private final ReplicaLog log;
    private final long keptMicros;
    private final long maxBytes;

    Retention(Env env, ReplicaLog log) {
        this.env = env;
        this.log = log;
        this.keptMicros = TimeUnit.MICROSECONDS.convert(env.config().get(ClusterSetting.SOURCE_RETENTION));
        this.maxBytes = env.config().get(ClusterSetting.SOURCE_RETENTION_BYTES);
    }

    /** The mark at which the log should start. Entries after {@code replayed} are always wanted, and positions after {@code neededAfter} if there is room. */
    ReplicaLog.Mark firstWanted(long replayed, long neededAfter) {
        List<ReplicaLog.Mark> marks = log.marks();
        long size = log.bytesOnDisk();
        boolean tooBig = size > maxBytes || (size > MIN_LOG_BYTES && env.disk().freeBytes() < MIN_FREE_BYTES);
        int forced = tooBig ? Math.ceilDiv(marks.size(), TRIM_DIVISOR) : 0;
        long cutoff = log.nowMicros() - keptMicros;
        int first = 0;
        while (first + 1 < marks.size()
                && marks.get(first + 1).sequence() <= replayed
                && (first < forced
                        || (marks.get(first + 1).wallMicros() < cutoff
                                && marks.get(first + 1).head() <= neededAfter))) {
            first++;
        }
        // A big transaction is as old as its commit, which may come long after its first pieces.
        while (first > forced && marks.get(first).amidPieces() != null) {
            first--;
        }
        return marks.get(first);
    }
}
