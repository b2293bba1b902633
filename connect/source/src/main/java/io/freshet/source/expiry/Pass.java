package io.freshet.source.expiry;

import io.freshet.catalog.ExpiryRule;
import io.freshet.source.state.RangeTree;
import org.jspecify.annotations.Nullable;

/**
 * One walk of a table's range index, up to the last row that had expired when it began. Each step starts from the oldest row again, so it finds
 * what came late and what the last step failed to take. Only rows that can't go make it move on.
 */
final class Pass {
    /** Each row that can't go puts off the next look at such rows by this long. */
    private static final long MICROS_PER_STUCK_ROW = 250;

    /** And so does the work that was spent on them, by about ten times its own length. */
    private static final long STEPS_PER_MICRO = 20;

    final long lastExpired;
    /** Null once it has ended. */
    RangeTree.@Nullable Spot next;

    long stuck;

    private long restMicros;

    private final ExpiryRule rule;
    private final long beganMicros;
    /** When the last began that started from the oldest row. */
    private final long wholeMicros;

    /** The first. */
    Pass(ExpiryRule rule, long nowMicros) {
        this(rule, nowMicros, null);
    }

    private Pass(ExpiryRule rule, long nowMicros, @Nullable Pass last) {
        this.rule = rule;
        this.lastExpired = rule.lastExpiredAt(nowMicros);
        this.beganMicros = nowMicros;
        if (last == null || nowMicros - last.wholeMicros >= last.restMicros) {
            wholeMicros = nowMicros;
            next = RangeTree.Spot.FIRST;
        } else {
            wholeMicros = last.wholeMicros;
            next = RangeTree.Spot.firstOf(last.lastExpired + 1);
            stuck = last.stuck;
            restMicros = last.restMicros;
        }
    }

    /** Notes rows that can't go, and the steps of effort that it took to find that out. */
    void leave(int rows, long steps) {
        stuck += rows;
        restMicros += rows == 0 ? 0 : rows * MICROS_PER_STUCK_ROW + steps / STEPS_PER_MICRO;
    }

    /** Notes a step that has looked at all before this spot, or else at all. */
    void reach(RangeTree.@Nullable Spot rest) {
        next = rest == null || stuck > 0 ? rest : RangeTree.Spot.FIRST;
    }

    /** This one until it has ended and the next is due, and then that. */
    Pass at(long nowMicros) {
        boolean isSetBack = nowMicros < beganMicros;
        return isSetBack || (next == null && nowMicros > beganMicros)
                ? new Pass(rule, nowMicros, isSetBack ? null : this)
                : this;
    }
}
