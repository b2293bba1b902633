package io.freshet.controller.moments;

import io.freshet.controller.protocol.Watch;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that moments are given. A view's time never goes back, and a wild clock looks like one that has been put right. So
 * time keeps the pace of the monotonic clock, and is only steered toward the wall clocks: it never gets further ahead than
 * they have been wrong for. While no view reads it, it is simply set.
 */
public final class MomentClock {
    /** Anything less is a clock being adjusted. */
    static final long LEAP_MICROS = 2_000_000;

    /** A leap forward is ignored for this long. */
    private static final long DOUBT_MICROS = 30_000_000;

    private static final long NO_DOUBT = Long.MAX_VALUE;
    private static final int SLOWEST_PACE = 10;
    private static final String WAY_OUT = " To set it at once, drop every view that uses now() and create them again";

    private final VoterClocks clocks;
    private final LongSupplier tickMicros;
    private final MomentLog log;
    private final BooleanSupplier isRead;
    private long timeMicros;
    private long readAtTick;
    private long sleptMicros;
    private long doubtedSince = NO_DOUBT;

    /** The wall clocks less the time, at the last reading. */
    private long gapMicros;

    private boolean isSet;

    /** {@code isRead} tells whether any view uses the time. */
    public MomentClock(VoterClocks clocks, LongSupplier tickMicros, MomentLog log, BooleanSupplier isRead) {
        this.clocks = clocks;
        this.tickMicros = tickMicros;
        this.log = log;
        this.isRead = isRead;
        this.timeMicros = log.timeMicros();
        this.readAtTick = log.latestTickMicros();
        this.sleptMicros = clocks.sleptMicros();
        this.isSet = log.lastSeq() > 0;
    }

    /** Whether the time was far from the wall clocks' when it was last read. */
    public boolean isOff() {
        return Math.abs(gapMicros) > LEAP_MICROS;
    }

    /** The monotonic clock that moments are stamped with. */
    public long tickMicros() {
        return tickMicros.getAsLong();
    }

    /** Time is read at the moment's instant, so it orders moments as their positions do. */
    OptionalLong read() {
        OptionalLong median = clocks.medianMicros();
        if (median.isEmpty()) {
            return median;
        }
        long wall = median.getAsLong();
        long tick = tickMicros();
        long elapsed = Math.max(tick - readAtTick, 0);
        readAtTick = tick;
        // The log is further if a view was created just before the time would have been set back.
        timeMicros = isSet ? Math.max(steer(wall, elapsed), log.timeMicros()) : wall;
        isSet = true;
        gapMicros = wall - timeMicros;
        if (isOff() && !isInDoubt() && !isRead.getAsBoolean()) {
            timeMicros = wall;
            gapMicros = 0;
        }
        return OptionalLong.of(timeMicros);
    }

    /** Whether the time has been set back since it showed this. */
    boolean isBefore(long earlierReading) {
        return timeMicros < earlierReading;
    }

    /** Why the time is not that of the wall clocks, or null if it is. */
    @Nullable
    String trouble() {
        if (!isOff()) {
            return null;
        }
        Instant time = Instant.ofEpochSecond(timeMicros / 1_000_000);
        return gapMicros < 0
                ? Watch.CLOCKS + ", which have been set back. now() is at " + time
                        + ", and goes on at a tenth of its pace until they reach it." + WAY_OUT
                : Watch.CLOCKS + ", which have leapt forward. now() is at " + time + ", and after "
                        + DOUBT_MICROS / 1_000_000
                        + " s goes on at twice its pace until it reaches them." + WAY_OUT;
    }

    private long steer(long wall, long elapsed) {
        long expected = timeMicros + elapsed;
        if (wall - expected > LEAP_MICROS) {
            // The monotonic clock stands still while a machine sleeps.
            long slept = Math.clamp(clocks.sleptMicros() - sleptMicros, 0, wall - expected);
            sleptMicros += slept;
            expected += slept;
        }
        doubtedSince = wall - expected > LEAP_MICROS ? Math.min(doubtedSince, readAtTick) : NO_DOUBT;
        return isInDoubt() ? expected : Math.clamp(wall, timeMicros + elapsed / SLOWEST_PACE, expected + elapsed);
    }

    private boolean isInDoubt() {
        return doubtedSince != NO_DOUBT && readAtTick - doubtedSince <= DOUBT_MICROS;
    }
}
