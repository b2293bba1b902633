package io.freshet.controller.client;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps readers from rows whose now() is yet to come. Wrong clocks leave it there until a while after they are put right. */
final class FutureTime {
    private final Env env;

    /** The time of day, or nothing while views have it. A node that has had no word on that has only its own clock. */
    private volatile Supplier<OptionalLong> present;

    private volatile boolean wentBack;
    private volatile Watch.TimeCheck.@Nullable Behind behind;

    FutureTime(Env env) {
        this.env = env;
        this.present = () -> OptionalLong.of(env.wallMicros());
    }

    void heard(Watch.TimeCheck check) {
        switch (check) {
            case Watch.TimeCheck.Unsure _ -> {}
            case Watch.TimeCheck.NotAhead _ -> {
                present = OptionalLong::empty;
                behind = null;
            }
            case Watch.TimeCheck.Ahead(long clocksMicros) -> follow(clocksMicros, false);
            case Watch.TimeCheck.WentBack back -> {
                follow(back.clocksMicros(), true);
                behind = back.behind();
            }
        }
    }

    private void follow(long clocksMicros, boolean timeWentBack) {
        long offset = clocksMicros - env.nanoTime() / 1000;
        wentBack = timeWentBack;
        present = () -> OptionalLong.of(offset + env.nanoTime() / 1000);
    }

    OptionalLong positionOf(long micros) {
        Watch.TimeCheck.Behind known = behind;
        if (known == null || !known.leaps().passOver(micros)) {
            return OptionalLong.of(micros);
        }
        return known.nowMicros() < micros ? OptionalLong.empty() : OptionalLong.of(known.position());
    }

    /** Once time has gone back, a stream that resumes must get through the future to reach the steps that undo it. */
    void refuseInStream(ViewDef view, Moment shown) {
        if (!wentBack) {
            refuse(view, shown);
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
                            + ". It will be right within about half a minute");
        }
    }

    private static Instant text(long micros) {
        return Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(micros));
    }
}
