package io.freshet.bench;

import io.freshet.bench.data.ChorusData;
import io.freshet.bench.data.Dataset;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Workload;

/**
 * Which workload to run, and how much of it.
 *
 * @param scale multiplies the rows and the dispatchers
 * @param rate commits a second
 */
public record Load(Workload workload, long seed, double scale, int rate) {
    private static final int DISPATCHERS_PER_VIEW = 20;

    /** The commit rate that goes with a scale. */
    public static int usualRate(Workload workload, double scale) {
        return (int) Math.max(1, Math.round(workload.fullRate() * scale));
    }

    Dataset generate() {
        return switch (workload) {
            case LUMEN -> LumenData.generate(seed, scale);
            case CHORUS -> ChorusData.generate(seed, scale);
        };
    }

    int dispatchers(int views) {
        return (int) Math.max(views, Math.round(DISPATCHERS_PER_VIEW * scale * views));
    }
}
