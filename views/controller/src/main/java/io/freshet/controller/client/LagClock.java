package io.freshet.controller.client;

import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Follows the controller's monotonic clock with this node's, so that lag keeps growing while the two are apart. */
final class LagClock {
    private static final long FRESH_MICROS = 600_000;
    /** Two monotonic clocks differ in pace by far less than one part in this many. */
    private static final long DRIFT = 1000;

    private record Reading(long tickMicros, long localMicros) {}

    private final Env env;
    private volatile @Nullable Reading reading;
    private boolean sameLeader;

    LagClock(Env env) {
        this.env = env;
    }

    void leaderChanged() {
        sameLeader = false;
    }

    /** A pulse that was delayed on its way shows too early a time, so it sets the clock back only by drift. */
    void heard(long tickMicros) {
        Reading last = reading;
        long now = localMicros();
        long best = tickMicros;
        if (last != null && sameLeader) {
            long elapsed = now - last.localMicros();
            best = Math.max(best, last.tickMicros() + elapsed - elapsed / DRIFT);
        }
        reading = new Reading(best, now);
        sameLeader = true;
    }

    boolean isFresh() {
        Reading last = reading;
        return last != null && localMicros() - last.localMicros() < FRESH_MICROS;
    }

    OptionalLong tickMicros() {
        Reading last = reading;
        return last == null
                ? OptionalLong.empty()
                : OptionalLong.of(last.tickMicros() + localMicros() - last.localMicros());
    }

    /** A node that has never heard from the controller has only its wall clock to go by. */
    long ageMicros(Moment moment) {
        OptionalLong tick = tickMicros();
        long age = tick.isEmpty() ? env.wallMicros() - moment.timeMicros() : tick.getAsLong() - moment.tickMicros();
        return Math.max(age, 0);
    }

    private long localMicros() {
        return env.nanoTime() / 1000;
    }
}
