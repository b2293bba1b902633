package io.freshet.bench;

import io.freshet.bench.traffic.Traffic;

/**
 * How much of Lumen to run.
 *
 * @param scale multiplies the rows and the dispatchers
 * @param rate commits a second
 */
public record Load(long seed, double scale, int rate) {
    private static final int FULL_DISPATCHERS = 12_000;

    /** The commit rate that goes with a scale. */
    public static int usualRate(double scale) {
        return (int) Math.max(1, Math.round(Traffic.FULL_RATE * scale));
    }

    int dispatchers(int views) {
        return (int) Math.max(views, Math.round(FULL_DISPATCHERS * scale));
    }
}
