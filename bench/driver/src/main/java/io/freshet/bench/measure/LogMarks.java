package io.freshet.bench.measure;

/**
 * Ties the count of a PostgreSQL primary's acknowledged commits to its log. A client is not told its commit's position,
 * so the log's end is read again and again: every commit acknowledged before a reading was asked for is within it. A
 * commit therefore counts as shown a little later than it was, never sooner.
 */
public final class LogMarks {
    /** At 500 readings a second, over half an hour. */
    private static final int KEPT = 1 << 20;

    private final long[] positions = new long[KEPT];
    private final long[] commits = new long[KEPT];
    private volatile long size;

    LogMarks(long loaded) {
        add(0, loaded);
    }

    /** Notes that the first {@code count} commits are within this position. Only one thread may call it. */
    public void add(long count, long position) {
        long next = size;
        positions[slot(next)] = position;
        commits[slot(next)] = count;
        size = next + 1;
    }

    /** How many commits are known to be within a position. */
    long countWithin(long position) {
        long high = size - 1;
        long low = Math.max(0, high - KEPT / 2);
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (positions[slot(middle)] <= position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return commits[slot(low)];
    }

    long latestPosition() {
        return positions[slot(size - 1)];
    }

    private static int slot(long index) {
        return (int) (index % KEPT);
    }
}
