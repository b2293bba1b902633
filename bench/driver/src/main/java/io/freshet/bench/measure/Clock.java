package io.freshet.bench.measure;

/** The one clock of a run: monotonic nanoseconds, always positive, so that zero can stand for never. */
public final class Clock {
    public static final long NEVER = 0;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1000 * MILLISECOND;

    private static final long ORIGIN = System.nanoTime() - 1;

    private Clock() {}

    public static long now() {
        return System.nanoTime() - ORIGIN;
    }

    /** The seconds since a time, to a tenth. */
    public static double secondsSince(long time) {
        return seconds(now() - time);
    }

    /** A duration in seconds, to a tenth. */
    public static double seconds(long nanos) {
        return Math.round(10.0 * nanos / SECOND) / 10.0;
    }

    /** A duration in milliseconds, to a tenth. */
    public static double millis(long nanos) {
        return Math.round(10.0 * nanos / MILLISECOND) / 10.0;
    }
}
