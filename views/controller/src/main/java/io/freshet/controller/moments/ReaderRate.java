package io.freshet.controller.moments;

/**
 * Tells a lone reader from a crowd. Every group steps through every moment that a reader is given, so only a lone one gets a moment of its
 * own. Requests that get none count too, so a crowd adds no moments at all.
 */
final class ReaderRate {
    private static final long MICROS_A_REQUEST = 100_000;

    /** A few statements in a row are still one reader's. */
    private static final int BURST = 8;

    private long calmAtMicros;

    /** Counts a request, and says whether they have been rare. */
    boolean isLone(long nowMicros) {
        long limit = nowMicros + BURST * MICROS_A_REQUEST;
        long wanted = Math.max(calmAtMicros, nowMicros) + MICROS_A_REQUEST;
        calmAtMicros = Math.min(wanted, limit);
        return wanted <= limit;
    }
}
