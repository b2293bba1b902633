package io.freshet.controller.client;

import io.freshet.controller.protocol.Watch;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps readers from rows whose now() is yet to come. A view's time never goes back, so wrong clocks can leave it there. */
final class FutureTime {
    private final Env env;

    /** The time of day, or nothing while views have it. A node that has had no word on that has only its own clock. */
    private volatile Supplier<OptionalLong> present;

    FutureTime(Env env) {
        this.env = env;
        this.present = () -> OptionalLong.of(env.wallMicros());
    }

    void heard(Watch.TimeCheck check) {
        switch (check) {
            case Watch.TimeCheck.Unsure _ -> {}
            case Watch.TimeCheck.NotAhead _ -> present = OptionalLong::empty;
            case Watch.TimeCheck.Ahead(long clocksMicros) -> {
                long offset = clocksMicros - env.nanoTime() / 1000;
                present = () -> OptionalLong.of(offset + env.nanoTime() / 1000);
            }
        }
    }

    void refuse(ViewDef view, Moment shown) {
        OptionalLong now = present.get();
        if (now.isPresent()
                && shown.timeMicros() - now.getAsLong() > Watch.TimeCheck.TOLERANCE_MICROS
                && shown.frontier().has(Frontier.TIME)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "view \"" + view.name() + "\" can't be read, because its now() is at " + text(shown.timeMicros())
                            + " and the clocks have been set back to " + text(now.getAsLong())
                            + ". Wait until they reach it, or drop every view that uses now() and create them again");
        }
    }

    private static Instant text(long micros) {
        return Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(micros));
    }
}
