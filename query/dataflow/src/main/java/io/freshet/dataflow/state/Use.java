package io.freshet.dataflow.state;

/**
 * How much processor time some memory has lately saved, or would have. Memory is spent where a gigabyte saves a core.
 * {@code journal/memory-by-use.md} has the measurements.
 */
final class Use implements Tape.Part {
    /** What a search loses by reading a file's block, and not the heap. */
    static final int SEARCH_NANOS = 3000;

    /** What a change loses by going through a bag, and its merges. */
    static final int CHANGE_NANOS = 300;

    /** What a bag's change loses to more merges when it is written sooner. */
    static final int MERGING_NANOS = 150;

    /** Moving a structure costs as much as it loses in many seconds. */
    static final long STRUCTURE_SPAN_NANOS = 10_000_000_000L;

    /** A page is soon read, and costs nothing to drop. */
    static final long PAGE_SPAN_NANOS = 1_000_000_000L;

    private static final double BYTES_A_CORE = 1 << 30;

    private final double spanNanos;
    private double cores;
    private long newNanos;
    private long askedAt;

    /** @param spanNanos about how far back it looks */
    Use(long spanNanos, long now) {
        this.spanNanos = (double) spanNanos;
        this.askedAt = now;
    }

    void add(int uses, int nanosEach) {
        newNanos += (long) uses * nanosEach;
    }

    /** Takes over the use of something that this replaces. */
    void inherit(Use earlier, long now) {
        cores += earlier.cores(now);
    }

    void forget() {
        cores = 0;
        newNanos = 0;
    }

    /** The memory that it pays for. */
    double paidBytes(long now) {
        return cores(now) * BYTES_A_CORE;
    }

    @Override
    public void transfer(Tape tape) {
        cores = Double.longBitsToDouble(tape.word(Double.doubleToLongBits(cores)));
    }

    private double cores(long now) {
        cores = (cores * spanNanos + (double) newNanos) / (spanNanos + (double) (now - askedAt));
        newNanos = 0;
        askedAt = now;
        return cores;
    }
}
