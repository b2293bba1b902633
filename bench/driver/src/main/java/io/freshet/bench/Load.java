package io.freshet.bench;

import io.freshet.bench.data.ChorusData;
import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Dataset;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Which workload to run, and how much of it.
 *
 * @param scale multiplies the rows and the dispatchers
 * @param rate commits a second
 * @param subscribers null for as many as go with the scale
 */
public record Load(
        Workload workload,
        long seed,
        double scale,
        int rate,
        @Nullable Integer subscribers,
        Copy copy) {
    private static final int DISPATCHERS_PER_VIEW = 20;

    public Load(Workload workload, long seed, double scale, int rate) {
        this(workload, seed, scale, rate, null, Copy.ALONE);
    }

    /** This much for each copy of the workload. Each copy has a seed of its own. */
    public Load of(Copy part, @Nullable Integer itsSubscribers) {
        return new Load(workload, seed + part.number() - 1, scale, rate, itsSubscribers, part);
    }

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
        return (int)
                Math.max(views, subscribers != null ? subscribers : Math.round(DISPATCHERS_PER_VIEW * scale * views));
    }
}
