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
 * @param pipeline how many commits a writer sends at once
 * @param subscribers null for as many as go with the scale
 */
public record Load(
        Workload workload,
        long seed,
        double scale,
        int rate,
        int pipeline,
        @Nullable Integer subscribers,
        Copy copy) {
    private static final int DISPATCHERS_PER_VIEW = 20;

    public Load(Workload workload, long seed, double scale, int rate) {
        this(workload, seed, scale, rate, 1, null, Copy.ALONE);
    }

    /** The same commits, so many at once. */
    public Load inPipelinesOf(int commits) {
        return new Load(workload, seed, scale, rate, commits, subscribers, copy);
    }

    /** This much for each copy of the workload. Each copy has a seed of its own. */
    public Load of(Copy part, @Nullable Integer itsSubscribers) {
        return new Load(workload, seed + part.number() - 1, scale, rate, pipeline, itsSubscribers, part);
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
