package io.freshet.controller.moments;

import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that moments are given. It never goes back, so a wrong clock that it followed into the future would leave it
 * standing there. It therefore follows a sudden leap forward only once that has lasted, and meanwhile keeps its own pace.
 */
final class MomentClock {
    /** Anything less is a clock being set right. */
    private static final long LEAP_MICROS = 2_000_000;

    private static final long DOUBT_MICROS = 30_000_000;
    private static final long NO_DOUBT = Long.MAX_VALUE;

    private final VoterClocks clocks;
    private final LongSupplier tickMicros;
    private long timeMicros;

    /** The time less the monotonic clock, when the wall clocks were last believed; null before the first moment. */
    private @Nullable Long offsetMicros;

    private long doubtedSince = NO_DOUBT;
    private boolean isAhead;

    MomentClock(VoterClocks clocks, LongSupplier tickMicros, MomentLog log) {
        this.clocks = clocks;
        this.tickMicros = tickMicros;
        this.timeMicros = log.timeMicros();
        this.offsetMicros = log.lastSeq() == 0 ? null : timeMicros - log.latestTickMicros();
    }

    /** Time is read at the moment's instant and never goes back, so it orders moments as their positions do. */
    OptionalLong read() {
        OptionalLong median = clocks.medianMicros();
        if (median.isEmpty()) {
            return median;
        }
        long wall = median.getAsLong();
        long tick = tickMicros.getAsLong();
        long expected = offsetMicros == null ? wall : tick + offsetMicros;
        doubtedSince = wall - Math.max(expected, timeMicros) > LEAP_MICROS ? Math.min(doubtedSince, tick) : NO_DOUBT;
        if (doubtedSince == NO_DOUBT || tick - doubtedSince > DOUBT_MICROS) {
            doubtedSince = NO_DOUBT;
            offsetMicros = wall - tick;
            expected = wall;
        }
        timeMicros = Math.max(timeMicros, expected);
        isAhead = timeMicros - wall > LEAP_MICROS;
        return OptionalLong.of(timeMicros);
    }

    /** Why the time is not that of the wall clocks, or null if it is. */
    @Nullable
    String trouble() {
        if (isAhead) {
            return "the controller's clocks to reach " + Instant.ofEpochSecond(timeMicros / 1_000_000)
                    + ". They have been set back from there, and now() stands still until then";
        }
        return doubtedSince == NO_DOUBT
                ? null
                : "the controller's clocks, which have leapt forward. now() follows if they stay there for "
                        + DOUBT_MICROS / 1_000_000 + " s";
    }
}
