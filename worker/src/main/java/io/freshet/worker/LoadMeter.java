package io.freshet.worker;

import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.ViewShares;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.KeySampler;
import io.freshet.expr.value.ValueType;
import io.freshet.runtime.Env;
import java.util.Comparator;
import java.util.List;

/** Measures what a range costs, from one reading to the next. */
final class LoadMeter {
    /** Hot keys are told from a sample, which takes longer to gather. */
    private static final long SAMPLE_NANOS = 5_000_000_000L;

    /** The weight of the latest reading. One quiet second must not wipe out a reason to move that has held for nine. */
    private static final double SMOOTHING = 0.3;

    private static final int LONGEST_VALUE = 200;
    private static final int MOST_KEYS = 24;

    private final Env env;
    private final KeySampler sampler;
    private final long stateLimitBytes;
    private List<HotKey> hotKeys = List.of();
    private long readAt;
    private long sampledSince;
    private long cpuBefore;
    private long rows;
    private long filledRows;
    private double cores;
    private double dataflowCores;
    private boolean wasLevel;
    private boolean wasSteady;

    LoadMeter(Env env, KeySampler sampler, long stateLimitBytes) {
        this.env = env;
        this.sampler = sampler;
        this.stateLimitBytes = stateLimitBytes;
        this.readAt = env.nanoTime();
        this.sampledSince = readAt;
        this.cpuBefore = env.cpuNanos();
    }

    /** Counts rows that the range was fed. Those of a fill say nothing about which keys change. */
    void fed(int input, RowBatch batch, boolean filling) {
        rows += batch.size();
        if (filling) {
            filledRows += batch.size();
        } else {
            sampler.sample(input, batch);
        }
    }

    /** @param isLevel whether the range is past its fill and, as far as it knows, its catching up */
    RangeLoad read(long stateBytes, StepTimes times, boolean isLevel, ViewShares shares) {
        long now = env.nanoTime();
        long cpu = env.cpuNanos();
        if (now - sampledSince >= SAMPLE_NANOS) {
            long nanos = now - sampledSince;
            hotKeys = sampler.take().stream()
                    .map(found -> describe(found, nanos))
                    .filter(key -> key.value().length() <= LONGEST_VALUE)
                    .sorted(Comparator.comparingLong(HotKey::rowsPerSecond).reversed())
                    .limit(MOST_KEYS)
                    .toList();
            sampledSince = now;
        }
        double weight = wasSteady ? SMOOTHING : 1;
        cores += weight * ((double) (cpu - cpuBefore) / (now - readAt) - cores);
        // The operators are timed by the clock, which goes on while the thread waits for a processor.
        long dataflowNanos = Math.min(times.takeDataflowNanos(), cpu - cpuBefore);
        dataflowCores += weight * ((double) dataflowNanos / (now - readAt) - dataflowCores);
        wasSteady = wasLevel && isLevel;
        RangeLoad load = new RangeLoad(
                cores,
                dataflowCores,
                perSecond(rows, now - readAt),
                stateBytes,
                stateLimitBytes,
                times.takeMedianNanos() / 1000,
                hotKeys,
                wasSteady,
                filledRows,
                shares);
        wasLevel = isLevel;
        readAt = now;
        cpuBefore = cpu;
        rows = 0;
        return load;
    }

    private static HotKey describe(KeySampler.Finding found, long nanos) {
        return new HotKey(
                found.table().qualifiedName(),
                found.column().name(),
                ValueType.of(found.column().type()).format(found.value()),
                perSecond(found.rows(), nanos));
    }

    private static long perSecond(long count, long nanos) {
        return Math.round(count * 1e9 / nanos);
    }
}
