package io.freshet.controller.load;

import java.util.Arrays;

/**
 * How one key range's cost divides among its run's views, in millionths and in the order of the run's views.
 */
public record ViewShares(int[] state, int[] work) {
    /** A few ranges stand for all, so that reports don't grow with views times ranges. */
    public static final int REPORTING_RANGES = 4;

    public static final ViewShares NONE = new ViewShares(new int[0], new int[0]);

    private static final double WHOLE = 1e6;

    public static ViewShares of(double[] state, double[] work) {
        return new ViewShares(millionths(state), millionths(work));
    }

    private static int[] millionths(double[] fractions) {
        return Arrays.stream(fractions)
                .mapToInt(fraction -> (int) Math.round(fraction * WHOLE))
                .toArray();
    }

    double stateOf(int view) {
        return state[view] / WHOLE;
    }

    double workOf(int view) {
        return work[view] / WHOLE;
    }
}
