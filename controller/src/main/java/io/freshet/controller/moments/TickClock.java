package io.freshet.controller.moments;

import io.freshet.runtime.Env;

/**
 * One voter's copy of the controller's monotonic clock, which lag is measured on. Whatever it hears of that clock is
 * already old, so it only ever moves forward.
 */
public final class TickClock {
    private final Env env;

    /** The controller's clock less this node's. */
    private long offsetMicros;

    private boolean set;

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

    /** Whether it is known to show the present time, rather than only to be past the logged moments. */
    boolean isSet() {
        return set;
    }
}
