package io.freshet.worker;

import io.freshet.controller.placement.Foreseen;
import io.freshet.controller.placement.Run;
import io.freshet.core.Frontier;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.operator.Surge;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks for the next time at which very many rows enter or leave a run's views, as at midnight. One slice stands for all. */
final class Forecast {
    private static final Duration PERIOD = Duration.ofSeconds(2);
    private static final long HORIZON_MICROS = 60_000_000;

    /** A shadow starts so long before, and earlier by so much for each row. A longer life would only cost memory. */
    private static final long LEAD_MICROS = 10_000_000;

    private static final long LEAD_MICROS_A_ROW = 10;

    /** With more surges than this in the horizon, they are a steady flow, which no shadow could get ahead of. */
    private static final int MOST_SURGES = 10;

    /** A group has one shadow, so a surge is passed over for one that follows closely and is so many times bigger. */
    private static final int FAR_BIGGER = 3;

    private final Env env;
    private final boolean readsTime;
    private final int branches;
    private long dueNanos;
    private volatile @Nullable Foreseen next;

    Forecast(Env env, Run run) {
        this.env = env;
        this.readsTime = run.start().frontier().has(Frontier.TIME);
        this.branches = run.workers().size() * run.slices();
        this.dueNanos = env.nanoTime();
    }

    /** Whether to {@link #look} now. */
    boolean begin() {
        if (!readsTime || env.nanoTime() - dueNanos < 0) {
            return false;
        }
        dueNanos = env.nanoTime() + PERIOD.toNanos();
        return true;
    }

    /** Any thread may call it, between two steps. */
    void look(RangeDataflow slice, long nowMicros) {
        long least = Math.ceilDiv(env.config().get(ClusterSetting.SOURCE_PREPARE_ROWS), branches);
        next = choose(slice.surges(nowMicros, HORIZON_MICROS, least), branches, nowMicros);
    }

    @Nullable
    Foreseen next() {
        return next;
    }

    /** The surge that a shadow should start on now, if any. */
    static @Nullable Foreseen choose(List<Surge> surges, int branches, long nowMicros) {
        long usual = surges.stream()
                                .map(surge -> surge.atMicros() / 1_000_000)
                                .distinct()
                                .count()
                        > MOST_SURGES
                ? surges.stream().mapToLong(Surge::rows).min().orElseThrow()
                : 0;
        Surge best = null;
        for (Surge surge : surges) {
            boolean isInTheWay = best != null && surge.atMicros() - leadMicros(surge, branches) < best.atMicros();
            if (surge.rows() >= FAR_BIGGER * usual
                    && (best == null || (isInTheWay && surge.rows() >= FAR_BIGGER * best.rows()))) {
                best = surge;
            }
        }
        return best != null && best.atMicros() - leadMicros(best, branches) <= nowMicros
                ? new Foreseen(best.atMicros(), best.rows() * branches)
                : null;
    }

    private static long leadMicros(Surge surge, int branches) {
        return LEAD_MICROS + surge.rows() * branches * LEAD_MICROS_A_ROW;
    }
}
