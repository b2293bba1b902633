package io.freshet.source.log;

import io.freshet.core.Hashing;

/**
 * Where a copy of the log stands after some entry.
 *
 * @param sequence how many entries there have been
 * @param head the last position that they took
 * @param lineage a hash of all of them, which tells this history from any other
 */
public record LogPoint(long sequence, long head, long lineage) {
    public static final LogPoint START = new LogPoint(0, 0, 0);

    /** The point after one more entry, whose encoding is given. */
    public LogPoint after(LogEntry entry, byte[] encoded) {
        return new LogPoint(sequence + 1, head + entry.transactions(), Hashing.combine(lineage, Hashing.hash(encoded)));
    }
}
