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

    /** The end of the last outage whose length too few machines bore out. Lag counts it, but the time may not. */
    private long guessedUpToMicros;

    private long loggedMicros;

    TickClock(Env env) {
        this.env = env;
        this.offsetMicros = -env.nanoTime() / 1000;
    }

    public long micros() {
        return offsetMicros + env.nanoTime() / 1000;
    }

    /** A logged moment has this tick, from who knows how long ago: it may be from before an outage. */
    public void passed(long tickMicros) {
        loggedMicros = Math.max(loggedMicros, tickMicros);
        reach(tickMicros);
    }

    private void reach(long tickMicros) {
        offsetMicros += Math.max(0, tickMicros - micros());
    }

    /** The clock shows this now, or did a message's flight ago. */
    void set(long tickMicros) {
        reach(tickMicros);
        set = true;
    }

    /** The clock got from the last logged moment to this by a guess. */
    void guessed(long tickMicros) {
        guessedUpToMicros = Math.max(guessedUpToMicros, tickMicros);
    }

    long guessedUpToMicros() {
        return guessedUpToMicros;
    }

    /** Whether there is a guess between the last logged moment and now. */
    boolean isGuess() {
        return guessedUpToMicros > loggedMicros;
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
