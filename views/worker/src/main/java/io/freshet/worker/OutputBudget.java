package io.freshet.worker;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.store.publish.RangeOutput;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Weighs each view's output by what it costs the stores, which apply a run's steps in order. A view may give a multiple of the run's
 * input, and a steady flow beside that. What it gives beyond both is its debt.
 */
final class OutputBudget {
    /** A store takes as long over a row as over so many bytes. */
    private static final long ROW_BYTES = 128;

    private static final long USUAL_FAN_OUT = 16;
    private static final long BYTES_A_MICROSECOND = 8;

    /** About a tenth of a second of a store's time. */
    private static final long MOST_DEBT = 6 << 20;

    /** A view that has given this much in a step, beyond its input, takes the stores about as long as moments are apart. */
    private static final long HEAVY_STEP = 2 << 20;

    /** Steps with heavy output are spaced so that they give no more than this, but never further than the next. */
    private static final long HEAVY_BYTES_A_MICROSECOND = 16;

    private static final long LONGEST_GAP_MICROS = 600_000;

    private final Map<Long, Long> debts = new HashMap<>();

    /** What each view has given since the last step was computed. */
    private final Map<Long, Long> given = new HashMap<>();

    /** For each step that has input and is not yet computed, what that allows a view. */
    private final NavigableMap<Long, Long> allowances = new TreeMap<>();

    private long allowed;

    private long tickMicros;
    private LongSummaryStatistics heavy = new LongSummaryStatistics();

    OutputBudget(Moment start) {
        this.tickMicros = start.tickMicros();
    }

    void inputTaken(Moment step, long rows, long bytes) {
        long allowance = USUAL_FAN_OUT * (bytes + ROW_BYTES * rows);
        allowances.merge(step.seq(), allowance, Long::sum);
        allowed += allowance;
    }

    /** Books some output, and says whether its view is now too deep in debt. */
    boolean isExceededBy(RangeOutput.ViewChanges changes) {
        long weight = weightOf(changes.rows()) + weightOf(changes.errors());
        given.merge(changes.view(), weight, Long::sum);
        return debts.merge(changes.view(), weight, Long::sum) - allowed > MOST_DEBT;
    }

    /** Every slice has delivered this step. */
    void computed(Moment step) {
        Map<Long, Long> used = allowances.headMap(step.seq(), true);
        long allowance = used.values().stream().mapToLong(Long::longValue).sum();
        used.clear();
        allowed -= allowance;
        heavy = given.values().stream()
                .mapToLong(weight -> weight - allowance)
                .filter(excess -> excess > HEAVY_STEP)
                .summaryStatistics();
        given.clear();
        long repaid = allowance + BYTES_A_MICROSECOND * (step.tickMicros() - tickMicros);
        tickMicros = step.tickMicros();
        debts.replaceAll((_, debt) -> Math.min(debt - repaid, MOST_DEBT));
        debts.values().removeIf(debt -> debt <= 0);
    }

    /** Whether the last step gave so much more than it took that the next had better wait for the stores, and take all that has come by then. */
    boolean isHeavy() {
        return heavy.getCount() > 0;
    }

    /** How long after the last step began the next may, in a run that publishes so many views. If any of them is light, there is no gap. */
    Duration gapFor(int views) {
        return heavy.getCount() < views
                ? Duration.ZERO
                : Duration.of(
                        Math.min(heavy.getSum() / HEAVY_BYTES_A_MICROSECOND, LONGEST_GAP_MICROS), ChronoUnit.MICROS);
    }

    private static long weightOf(RowBatch rows) {
        return rows.byteSize() + ROW_BYTES * rows.size();
    }
}
