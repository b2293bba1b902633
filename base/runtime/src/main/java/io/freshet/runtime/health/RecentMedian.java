package io.freshet.runtime.health;

import java.util.Arrays;

/** The median of the last few samples, so that one long pause or one slow sync counts for nothing. */
final class RecentMedian {
    private final double[] samples;
    private int next;

    RecentMedian(int count, double initial) {
        samples = new double[count];
        Arrays.fill(samples, initial);
    }

    void add(double sample) {
        samples[next] = sample;
        next = (next + 1) % samples.length;
    }

    double get() {
        double[] sorted = samples.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length / 2];
    }
}
