package io.freshet.bench.branch;

import java.util.Arrays;

/** Turns the driver's times into a branch's, too early by about the quickest trip to the driver. It belongs to one thread. */
final class FarClock {
    /** Older trips are forgotten, since clocks drift. */
    private static final int TRIPS = 20;

    private final long[] offsets = new long[TRIPS];
    private long trips;
    private long offset;

    FarClock() {
        Arrays.fill(offsets, Long.MIN_VALUE);
    }

    /** The driver heard at its time {@code heard} what was sent at ours, so it was then at least that late here. */
    void tripTook(long sent, long heard) {
        offsets[(int) (trips++ % TRIPS)] = sent - heard;
        offset = Arrays.stream(offsets).max().orElseThrow();
    }

    long here(long theirs) {
        return theirs + offset;
    }
}
