package io.freshet.worker;

import io.freshet.controller.load.Capacity;
import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.ViewShares;
import io.freshet.core.ClusterVersion;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.KeySampler;
import io.freshet.expr.value.ValueType;
import io.freshet.runtime.Env;
import java.util.Arrays;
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
    private final Slices slices;
    private final OperatorMeter operators;
    private final Capacity capacity;
    private List<HotKey> hotKeys = List.of();
    private long readAt;
    private long sampledSince;
    private long cpuBefore;
    private long rows;
    private long filledRows;
    private long scannedRows;
    private double cores;
    private long[] sliceNanosBefore;
    private final double[] sliceCores;
    private long stateBytes;
    private long diskBytes;
    private boolean wasLevel;
    private boolean wasSteady;

    LoadMeter(Env env, KeySampler sampler, Slices slices, OperatorMeter operators) {
        this.env = env;
        this.sampler = sampler;
        this.slices = slices;
        this.operators = operators;
        this.capacity = capacityOf(env);
        this.sliceNanosBefore = slices.sliceNanos();
        this.sliceCores = new double[sliceNanosBefore.length];
        this.readAt = env.nanoTime();
        this.sampledSince = readAt;
        this.cpuBefore = slices.cpuNanos();
    }

    static Capacity capacityOf(Env worker) {
        return new Capacity(worker.pool().threads(), RangeMemory.limitBytes(worker));
    }

    /** Looks into the dataflows, which is possible only between their jobs. */
    void readState() {
        stateBytes = slices.neededBytes();
        diskBytes = slices.diskBytes();
        operators.read(slices.usage());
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

    /** Notes how many rows its fill has passed so far, with those that it was not fed. */
    void scanned(long count) {
        scannedRows = count;
    }

    /**
     * @param isLevel whether the range is past its fill and, as far as it knows, the catching up that follows
     * @param isCatchingUp see {@link RangeLoad#isCatchingUp}
     */
    RangeLoad read(StepTimes times, boolean isLevel, boolean isCatchingUp, ViewShares shares) {
        long now = env.nanoTime();
        long cpu = slices.cpuNanos();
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
        long[] sliceNanos = slices.sliceNanos();
        for (int slice = 0; slice < sliceCores.length; slice++) {
            double lately = (double) (sliceNanos[slice] - sliceNanosBefore[slice]) / (now - readAt);
            sliceCores[slice] += weight * (lately - sliceCores[slice]);
        }
        sliceNanosBefore = sliceNanos;
        boolean isFull = capacity.isFullWith(stateBytes);
        wasSteady = wasLevel && isLevel;
        RangeLoad load = new RangeLoad(
                cores,
                Arrays.stream(sliceCores).sum(),
                Arrays.stream(sliceCores).max().orElseThrow(),
                perSecond(rows, now - readAt),
                stateBytes,
                diskBytes,
                capacity.rangeBytes(),
                times.takeMedianNanos() / 1000,
                hotKeys,
                wasSteady,
                Math.max(filledRows, scannedRows),
                shares,
                wasSteady && (isFull || capacity.isBusyWith(cores)) ? operators.half(isFull) : List.of(),
                (isCatchingUp && ClusterVersion.spoken() >= 8) ? true : null,
                ClusterVersion.spoken() >= 8 ? env.pool().stolenShare() : null);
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
