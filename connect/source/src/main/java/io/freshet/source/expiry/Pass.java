package io.freshet.source.expiry;

import io.freshet.catalog.ExpiryRule;
import io.freshet.source.state.RangeTree;
import org.jspecify.annotations.Nullable;

/**
 * One walk of a table's range index, up to the last row that had expired when it began. Its counts pace the next, so that no work but that for
 * the rows which go comes to much.
 */
final class Pass {
    /** A bundle is written again to drop some of its rows. Passes are spaced until they keep only so many rows for each that goes. */
    private static final int KEPT_PER_EXPIRED = 4;

    private static final int KEPT_FOR_FREE = 8192;

    /** But by no more than this part of the rows' life. */
    private static final int LIFE_PER_PAUSE = 32;

    /** Each row that can't go puts off the next look at such rows by this long. */
    private static final long MICROS_PER_STUCK_ROW = 250;

    final long lastExpired;
    /** Null once it has ended. */
    RangeTree.@Nullable Spot next;

    long expired;
    long kept;
    long stuck;

    private final ExpiryRule rule;
    private final long beganMicros;
    private final long sinceLastMicros;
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
        this.sinceLastMicros = last == null ? 0 : nowMicros - last.beganMicros;
        if (last == null || nowMicros - last.wholeMicros >= last.stuck * MICROS_PER_STUCK_ROW) {
            wholeMicros = nowMicros;
            next = RangeTree.Spot.FIRST;
        } else {
            wholeMicros = last.wholeMicros;
            next = RangeTree.Spot.firstOf(last.lastExpired + 1);
            stuck = last.stuck;
        }
    }

    /** This one until it has ended and the next is due, and then that. */
    Pass at(long nowMicros) {
        double waste = (double) kept / (KEPT_PER_EXPIRED * expired + KEPT_FOR_FREE);
        double pause = waste < 1.0 / KEPT_PER_EXPIRED
                ? 0
                : Math.min(sinceLastMicros * waste, (double) rule.lifeMicros() / LIFE_PER_PAUSE);
        boolean isSetBack = nowMicros < beganMicros;
        return isSetBack || (next == null && nowMicros - beganMicros > pause)
                ? new Pass(rule, nowMicros, isSetBack ? null : this)
                : this;
    }
}
