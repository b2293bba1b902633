package io.freshet.controller.load;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How one key range's cost divides among its run's views, in millionths and in the order of the run's views.
 *
 * @param costliest null before version 7
 */
public record ViewShares(int[] state, int[] work, @Nullable Costliest costliest) {
    /**
     * The operator that takes most of each view's work.
     *
     * @param places in {@code descriptions}, or -1 for a view that has no work
     */
    public record Costliest(List<String> descriptions, int[] places) {}

    /** A few ranges stand for all, so that reports don't grow with views times ranges. */
    public static final int REPORTING_RANGES = 4;

    public static final ViewShares NONE = new ViewShares(new int[0], new int[0], null);

    private static final double WHOLE = 1e6;

    public static ViewShares of(double[] state, double[] work, List<Optional<String>> costliest) {
        List<String> descriptions =
                costliest.stream().flatMap(Optional::stream).distinct().toList();
        int[] places = costliest.stream()
                .mapToInt(each -> each.map(descriptions::indexOf).orElse(-1))
                .toArray();
        return new ViewShares(millionths(state), millionths(work), new Costliest(descriptions, places));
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

    @Nullable
    String costliestOf(int view) {
        return costliest == null || costliest.places[view] < 0
                ? null
                : costliest.descriptions.get(costliest.places[view]);
    }
}
