package io.freshet.bench.data;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A distribution over 0, 1, 2 and so on, each drawn in proportion to its weight. */
public final class Weights {
    private final double[] cumulative;

    private Weights(double[] weights) {
        cumulative = weights.clone();
        for (int i = 1; i < cumulative.length; i++) {
            cumulative[i] += cumulative[i - 1];
        }
    }

    public static Weights of(double... weights) {
        return new Weights(weights);
    }

    static Weights zipf(int count, double exponent) {
        return new Weights(IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .toArray());
    }

    public int draw(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found >= 0 ? found + 1 : -found - 1;
    }
}
