package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import org.jspecify.annotations.Nullable;

/**
 * One voter's copy of the controller's monotonic clock, which lag is measured on. Whatever it hears of that clock is
 * already old, so it only ever moves forward.
 */
public final class TickClock {
    private final Env env;

    /** The controller's clock less this node's. */
    private long offsetMicros;

    private boolean set;

    /** The same offset, by what some voter noted before it restarted. */
    private @Nullable Long recalledOffsetMicros;

    TickClock(Env env) {
        this.env = env;
        this.offsetMicros = -env.nanoTime() / 1000;
    }

    public long micros() {
        return offsetMicros + env.nanoTime() / 1000;
    }

    /** The clock has shown this, who knows how long ago: a logged moment may be from before an outage. */
    public void passed(long tickMicros) {
        offsetMicros += Math.max(0, tickMicros - micros());
    }

    /** The clock shows this now, or did a message's flight ago. */
    void set(long tickMicros) {
        passed(tickMicros);
        set = true;
    }

    /** By some machine's uptime, the clock would show this had it been kept going. An old note gives too little. */
    void recall(long tickMicros) {
        long offset = tickMicros - env.nanoTime() / 1000;
        recalledOffsetMicros = recalledOffsetMicros == null ? offset : Math.max(recalledOffsetMicros, offset);
    }

    @Nullable
    Long recalledMicros() {
        return recalledOffsetMicros == null ? null : Long.valueOf(recalledOffsetMicros + env.nanoTime() / 1000);
    }

    /** Whether it is known to show the present time, rather than only to be past the logged moments. */
    boolean isSet() {
        return set;
    }
}
