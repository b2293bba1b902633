package io.freshet.source.log;

import io.freshet.core.Hashing;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;

/**
 * Where a copy of the log stands after some entry.
 *
 * @param sequence how many entries there have been
 * @param head the last position that they took
 * @param lineage a hash of all of them, which tells this history from any other
 */
public record LogPoint(long sequence, long head, long lineage) {
    /** The point of an empty log. A cluster that was restored from a backup starts in a fresh range of positions. */
    public static LogPoint origin(ClusterConfig config) {
        long base = config.get(ClusterSetting.HISTORY_BASE);
        return new LogPoint(0, base, base);
    }

    /** The point after one more entry, whose encoding is given. */
    public LogPoint after(LogEntry entry, byte[] encoded) {
        return new LogPoint(sequence + 1, entry.headAfter(head), Hashing.combine(lineage, Hashing.hash(encoded)));
    }
}
