package io.freshet.dataflow;

import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.dataflow.state.Tape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Gives up on the views of a join that explodes or an operator that is slow, in the middle of the step, so that the group's other views finish it in
 * time, and on views that have been dropped. Every operator that works only for evicted views stops, and nothing more is said of those views.
 */
final class Evictions {
    /** A big transaction or a long step may make this many times its own rows, whatever the limit. */
    private static final int USUAL_FAN_OUT = 16;

    /** What any operator may take for each row of a step's input, which is several times what most take. */
    private static final long NANOS_PER_ROW = 10_000;

    /** An operator that has taken less than this beyond its allowance may only have run cold code. */
    private static final long NOTABLE_NANOS = 25_000_000;

    /** How much the operators may take beyond their allowances in a fill, for which nobody who has rows waits. */
    private static final long FILL_NANOS = 3_000_000_000L;

    /** So many slow steps running are a habit. */
    private static final int HABITUAL_STEPS = 4;

    private final Profiler profiler;
    private final Timesheet timesheet;
    private final int views;
    private final int ranges;
    private final long joinRows;
    private final List<Operator> operators = new ArrayList<>();
    private final BitSet evicted = new BitSet();

    /** The fill is step 0, and its joins' rows are not limited. */
    private long step;

    private long fedRows;
    private int slowSteps;
    private boolean isSlowStep;
    private volatile Patience patience = Patience.USUAL;

    Evictions(Profiler profiler, int views, int ranges, long joinRows, Timesheet timesheet) {
        this.timesheet = timesheet;
        this.profiler = profiler;
        this.views = views;
        this.ranges = ranges;
        this.joinRows = joinRows;
    }

    /** Takes the operator of the program's next step. */
    void add(Operator operator) {
        operator.bookOn(timesheet, operators.size());
        operators.add(operator);
    }

    /** What the program's next operator runs with each chunk that it makes. */
    Runnable nextCheckpoint(Op op) {
        return new Watch(operators.size(), op instanceof Op.Join || op instanceof Op.Expand);
    }

    /** Evicts the views that are taking too long. Returns whether some time has passed since it last looked. */
    boolean checkTimes() {
        timesheet.switchTo(timesheet.current());
        if (!timesheet.settle()) {
            return false;
        }
        long allowance = NANOS_PER_ROW * fedRows * ranges;
        long excess = 0;
        int slowest = Timesheet.NOBODY;
        for (int number = 0; number < operators.size(); number++) {
            long spent = timesheet.spent(number);
            if (spent - allowance > NOTABLE_NANOS && !operators.get(number).isStopped() && sparesAView(number)) {
                excess += spent - allowance;
                slowest = slowest == Timesheet.NOBODY || spent > timesheet.spent(slowest) ? number : slowest;
            }
        }
        Patience limits = patience;
        isSlowStep |= excess > limits.habitualNanos;
        if (excess > (step == 0 ? FILL_NANOS : slowSteps < HABITUAL_STEPS ? limits.nanos : limits.habitualNanos)) {
            evict(profiler.viewsOf(slowest));
        }
        return true;
    }

    /** Unwinds the operator that is at work, if it has been stopped. */
    void unwindIfStopped() {
        int current = timesheet.current();
        if (current != Timesheet.NOBODY && operators.get(current).isStopped()) {
            throw new Operator.Stopped();
        }
    }

    void transfer(Tape tape) {
        BitSet saved = new BitSet();
        for (int view = 0; view < views; view++) {
            saved.set(view, tape.flag(evicted.get(view)));
        }
        evict(saved);
        step = tape.word(step);
    }

    void setPatience(Patience next) {
        patience = next;
    }

    void fed(int rows) {
        fedRows += rows;
    }

    void stepEnded() {
        timesheet.stepEnded();
        slowSteps = isSlowStep ? Math.min(slowSteps + 1, HABITUAL_STEPS) : Math.max(0, slowSteps - 1);
        isSlowStep = false;
        step++;
        fedRows = 0;
    }

    /** The places of the evicted views. It must not be changed. */
    BitSet evicted() {
        return evicted;
    }

    void evict(BitSet more) {
        int before = evicted.cardinality();
        evicted.or(more);
        for (int number = 0; number < operators.size() && evicted.cardinality() > before; number++) {
            if (profiler.viewsOf(number).stream().allMatch(evicted::get)) {
                operators.get(number).stop();
            }
        }
    }

    private boolean sparesAView(int operator) {
        BitSet lost = (BitSet) evicted.clone();
        lost.or(profiler.viewsOf(operator));
        return lost.cardinality() < views;
    }

    private final class Watch implements Runnable {
        private final int number;
        private final boolean multiplies;
        private long watchedStep;
        private long emittedBefore;

        Watch(int number, boolean multiplies) {
            this.number = number;
            this.multiplies = multiplies;
        }

        @Override
        public void run() {
            Operator operator = operators.get(number);
            if (watchedStep != step) {
                watchedStep = step;
                emittedBefore = operator.emitted();
            }
            if (multiplies
                    && step > 0
                    && patience != Patience.FORESEEN
                    && operator.emitted() - emittedBefore - USUAL_FAN_OUT * fedRows * ranges > joinRows
                    && sparesAView(number)) {
                evict(profiler.viewsOf(number));
            }
            checkTimes();
            if (operator.isStopped()) {
                throw new Operator.Stopped();
            }
        }
    }
}
