package io.freshet.worker;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** How a run is getting on with the oldest of its steps that the stores don't have yet, for its standbys to know. */
final class StepProgress {
    /** A shorter step is over before a standby would wonder. */
    private static final long LONG_NANOS = Duration.ofMillis(60).toNanos();

    /** A step with fewer rows isn't long for its input, and may be stuck where a standby would not be. */
    private static final int BIG_ROWS = 5000;

    /** Under a heavy load every step has more than that. One is then big only if it has so many times the usual rows. */
    private static final int BIG_TIMES_USUAL = 4;

    /** Only quicker steps count toward the usual rows, and each for this little, so that a backlog's leaps stay big. */
    private static final long USUAL_NANOS = Duration.ofMillis(200).toNanos();

    private static final double USUAL_WEIGHT = 0.05;

    /**
     * A million rows may take 2 s. A standby that joins in, overtakes and then sends the whole step again needs about a second more, so it
     * can improve only on a holder that is slower than this.
     */
    private static final long NANOS_A_ROW = 3000;

    /** What the first passes may take beyond that, while their code is cold, and the longest that any one may take. */
    private static final long PASS_NANOS = Duration.ofMillis(700).toNanos();

    /** A step that takes long, and whether it is still being computed, and too slowly. */
    record Report(long from, long to, boolean late) {}

    private static final class Step {
        final long from;
        final long to;
        long beganNanos;
        long rows;
        boolean isComputed;

        Step(long from, long to, long nowNanos) {
            this.from = from;
            this.to = to;
            this.beganNanos = nowNanos;
        }
    }

    private final Deque<Step> steps = new ArrayDeque<>();

    private final LongSupplier work;
    private long workSeen;
    private long workedNanos;
    private double usualRows;

    /** {@code work} grows while the run gets on with a step. */
    StepProgress(LongSupplier work) {
        this.work = work;
    }

    void released(long from, long to, long nowNanos) {
        steps.add(new Step(from, to, nowNanos));
    }

    /** A pass of the step to this version begins, with so many rows in all the run's ranges. */
    void inputTaken(long version, long rows, long nowNanos) {
        for (Step step : steps) {
            if (step.to == version) {
                step.rows += rows;
                workedNanos = nowNanos;
            }
        }
    }

    /** The step to this version has been delivered, so the later ones can begin. */
    void computed(long version, long nowNanos) {
        for (Step step : steps) {
            if (step.to == version && nowNanos - step.beganNanos < USUAL_NANOS) {
                usualRows += USUAL_WEIGHT * (step.rows - usualRows);
            }
            step.isComputed = step.to <= version;
            step.beganNanos = step.isComputed ? step.beganNanos : nowNanos;
        }
    }

    /** Whether the step that is being computed has many rows, and has taken long already. */
    boolean isInLongStep(long nowNanos) {
        for (Step step : steps) {
            if (!step.isComputed) {
                return step.rows >= BIG_ROWS && nowNanos - step.beganNanos >= LONG_NANOS;
            }
        }
        return false;
    }

    /** Forgets the steps that are not {@code owed} to a store, and describes the next if it takes long. */
    Optional<Report> report(LongPredicate owed, long nowNanos) {
        while (!steps.isEmpty() && steps.getFirst().isComputed && !owed.test(steps.getFirst().to)) {
            steps.removeFirst();
        }
        long workNow = work.getAsLong();
        workedNanos = workNow == workSeen ? workedNanos : nowNanos;
        workSeen = workNow;
        Step step = steps.peekFirst();
        if (step == null || nowNanos - step.beganNanos < LONG_NANOS) {
            return Optional.empty();
        }
        boolean keepsPace = step.rows >= Math.max(BIG_ROWS, BIG_TIMES_USUAL * usualRows)
                && nowNanos - workedNanos <= PASS_NANOS
                && nowNanos - step.beganNanos <= PASS_NANOS + step.rows * NANOS_A_ROW;
        return Optional.of(new Report(step.from, step.to, !step.isComputed && !keepsPace));
    }
}
