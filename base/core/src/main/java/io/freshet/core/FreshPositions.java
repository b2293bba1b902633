package io.freshet.core;

/** Where positions go on when some that were used are forgotten, as after a restore or a loss of commits. */
public final class FreshPositions {
    /** More commits than a source forgets. */
    private static final long STRIDE = 1L << 40;

    private FreshPositions() {}

    /**
     * The microseconds since 1970, which count faster than a source commits. If the last known position is beyond them, some clock
     * was or is wrong. Then it is a stride beyond that position, and the clock only keeps two attempts apart.
     */
    public static long after(long lastKnown, long wallMicros) {
        return wallMicros > lastKnown ? wallMicros : lastKnown + STRIDE + Math.floorMod(wallMicros, STRIDE);
    }
}
