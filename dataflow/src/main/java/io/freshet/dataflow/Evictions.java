package io.freshet.dataflow;

import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.state.Tape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Gives up on the views of a join that explodes, in the middle of the step, so that the group's other views finish it in
 * time, and on views that have been dropped. Every operator that works only for evicted views stops, and nothing more is said of those views.
 */
final class Evictions {
    /** A big transaction or a long step may make this many times its own rows, whatever the limit. */
    private static final int USUAL_FAN_OUT = 16;

    private final Profiler profiler;
    private final int views;
    private final int ranges;
    private final long joinRows;
    private final List<Operator> operators = new ArrayList<>();
    private final BitSet evicted = new BitSet();

    /** The fill is step 0, and is not limited: it holds up nobody who has rows. */
    private long step;

    private long fedRows;

    Evictions(Profiler profiler, int views, int ranges, long joinRows) {
        this.profiler = profiler;
        this.views = views;
        this.ranges = ranges;
        this.joinRows = joinRows;
    }

    /** Takes the operator of the program's next step. */
    void add(Operator operator) {
        operators.add(operator);
    }

    /** What the program's next operator runs with each chunk that it makes. */
    Runnable nextCheckpoint(Op op) {
        return op instanceof Op.Join || op instanceof Op.Expand ? new Watch(operators.size()) : () -> {};
    }

    void transfer(Tape tape) {
        BitSet saved = new BitSet();
        for (int view = 0; view < views; view++) {
            saved.set(view, tape.flag(evicted.get(view)));
        }
        evict(saved);
        step = tape.word(step);
    }

    void fed(int rows) {
        fedRows += rows;
    }

    void stepEnded() {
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

    private final class Watch implements Runnable {
        private final int number;
        private long watchedStep;
        private long emittedBefore;

        Watch(int number) {
            this.number = number;
        }

        @Override
        public void run() {
            Operator operator = operators.get(number);
            if (watchedStep != step) {
                watchedStep = step;
                emittedBefore = operator.emitted();
            }
            if (step > 0
                    && operator.emitted() - emittedBefore - USUAL_FAN_OUT * fedRows * ranges > joinRows
                    && sparesAView()) {
                evict(profiler.viewsOf(number));
            }
            if (operator.isStopped()) {
                throw new Operator.Stopped();
            }
        }

        private boolean sparesAView() {
            BitSet lost = (BitSet) evicted.clone();
            lost.or(profiler.viewsOf(number));
            return lost.cardinality() < views;
        }
    }
}
