package io.freshet.consensus.write;

/**
 * The number that a client knows a transaction by. The controller gives each gateway a series, and the gateway counts
 * within it.
 */
public record TransactionId(long value) {
    /** How many ids a series has. */
    public static final long SERIES_LENGTH = 1L << Integer.SIZE;

    public static TransactionId of(long series, long count) {
        return new TransactionId(series * SERIES_LENGTH + count);
    }

    public long series() {
        return value >>> Integer.SIZE;
    }

    public long count() {
        return value & (SERIES_LENGTH - 1);
    }
}
