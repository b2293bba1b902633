package io.freshet.controller.moments;

import io.freshet.controller.protocol.Leaps;
import io.freshet.controller.protocol.Watch;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that moments are given. A wild clock looks like one that has been put right. So time keeps the pace of the monotonic
 * clock, and follows a leap of the voters' clocks only as far as most machines' clocks bear it out, and only once it has lasted.
 *
 * <p>A view's frontier never goes back. So if the time must while views read it, its <em>position</em> in frontiers stays ahead,
 * and goes on slowly until the time has reached it. Otherwise the two are the same.
 */
public final class MomentClock {
    static final long LEAP_MICROS = Watch.TimeCheck.TOLERANCE_MICROS;

    /** A leap forward is ignored for at least this long. */
    private static final long DOUBT_MICROS = 30_000_000;

    /** To believe a wild clock costs as long as its leap is big, so each hour of a leap is doubted for 10 s. */
    private static final int LEAP_PER_DOUBT = 360;

    /** Time that is no further ahead than this waits for the clocks, and doesn't go back. */
    private static final long MOST_AWAITED_MICROS = 30_000_000;

    /** Readers are refused while a leap back is doubted, and it can be undone at once, so this is short. */
    private static final long DOUBT_BACK_MICROS = 5_000_000;

    private static final int SLOWEST_PACE = 10;
    private static final String WAY_OUT = " To set it at once, drop every view that uses now() and create them again";

    private final VoterClocks clocks;
    private final MachineClocks machines;
    private final LongSupplier tickMicros;
    private final MomentLog log;
    private final BooleanSupplier isRead;
    private final Doubt doubt = new Doubt(this::doubtMicros);
    private final Doubt doubtAmongHeard = new Doubt(this::doubtAmongHeardMicros);
    private final Doubt doubtBack = new Doubt(_ -> DOUBT_BACK_MICROS);
    private long timeMicros;
    private long positionMicros;
    private long readAtTick;
    private long sleptMicros;

    /** The part of an outage that the ticks have counted, and the time not yet. */
    private long guessedMicros;

    /** The voters' clocks less the time, at the last reading. */
    private long gapMicros;

    /** Whether the machines' clocks were then with the time, and not with the voters'. */
    private boolean isDisputed;

    /** Whether only machines that didn't answer then held a leap back. */
    private boolean lacksWitnesses;

    /** Whether the time may have been taken while some machine was away, as when a new cluster's machines start in turn. */
    private boolean isProvisional;

    private boolean isSet;

    /** How far the time was ahead of what the clocks bore out. It is empty while that is not known. */
    private OptionalLong aheadMicros = OptionalLong.empty();

    /** {@code isRead} tells whether any view uses the time. */
    public MomentClock(VoterClocks clocks, LongSupplier tickMicros, MomentLog log, BooleanSupplier isRead) {
        this.clocks = clocks;
        this.machines = clocks.machines();
        this.tickMicros = tickMicros;
        this.log = log;
        this.isRead = isRead;
        this.timeMicros = log.timeMicros();
        this.positionMicros = Math.max(timeMicros, log.timePosition());
        this.readAtTick = log.latestTickMicros();
        this.sleptMicros = clocks.sleptMicros();
        this.isSet = log.lastSeq() > 0;
        this.isProvisional = log.keepsAfter(0);
    }

    /** Whether the time was far from the wall clocks' when it was last read. */
    public boolean isOff() {
        return Math.abs(gapMicros) > LEAP_MICROS;
    }

    /** What readers must know of the time, as of the last reading. */
    public Watch.TimeCheck check() {
        if (aheadMicros.isEmpty()) {
            return new Watch.TimeCheck.Unsure();
        }
        long clocksMicros = timeMicros - aheadMicros.getAsLong() + tickMicros() - readAtTick;
        if (aheadMicros.getAsLong() > LEAP_MICROS) {
            return new Watch.TimeCheck.Ahead(clocksMicros);
        }
        return hasGoneBack() ? new Watch.TimeCheck.WentBack(clocksMicros, behind()) : new Watch.TimeCheck.NotAhead();
    }

    private Watch.TimeCheck.@Nullable Behind behind() {
        Leaps leaps = log.leaps();
        // Until the step back has been logged, the last moment has the time that is to be undone.
        return leaps == null
                ? null
                : new Watch.TimeCheck.Behind(Math.min(timeMicros, log.timeMicros()), log.timePosition(), leaps);
    }

    /** What stands for the last reading in a frontier. */
    long positionMicros() {
        return positionMicros;
    }

    private boolean hasGoneBack() {
        return positionMicros > timeMicros;
    }

    /** The monotonic clock that moments are stamped with. */
    public long tickMicros() {
        return tickMicros.getAsLong();
    }

    /** Time is read at the moment's instant, so it orders moments as their positions do. */
    OptionalLong read() {
        OptionalLong median = clocks.medianMicros();
        if (median.isEmpty() || !clocks.measureOutage(log)) {
            return OptionalLong.empty();
        }
        long wall = median.getAsLong();
        long tick = tickMicros();
        long elapsed = Math.max(tick - readAtTick, 0);
        if (!isSet) {
            OptionalLong first = machines.firstTime(wall);
            if (first.isEmpty()) {
                return first;
            }
            timeMicros = first.getAsLong();
            positionMicros = timeMicros;
            elapsed = 0;
            isSet = true;
        }
        long guessed = Math.clamp(clocks.ticks().guessedUpToMicros() - readAtTick, 0, elapsed);
        guessedMicros += guessed;
        readAtTick = tick;
        advance(wall, elapsed - guessed);
        gapMicros = wall - timeMicros;
        return OptionalLong.of(timeMicros);
    }

    /** The time now, or the voters' clocks if they are behind it. */
    OptionalLong surelyPastMicros() {
        return read().isEmpty() ? OptionalLong.empty() : OptionalLong.of(timeMicros + Math.min(0, gapMicros));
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
        String time = ". now() is at " + Instant.ofEpochSecond(timeMicros / 1_000_000);
        if (lacksWitnesses) {
            return Watch.CLOCKS + ", which have leapt forward while too many machines are away to bear that out" + time
                    + ", and follows once they are back or drained, or the leap has lasted "
                    + doubtAmongHeardMicros(gapMicros) / 1_000_000 + " s." + WAY_OUT;
        }
        if (isDisputed) {
            return Watch.CLOCKS + ", which half or more of the cluster's machines disagree with" + time
                    + ", and keeps its pace";
        }
        return gapMicros < 0
                ? Watch.CLOCKS + ", which have been set back" + time
                        + (-gapMicros > MOST_AWAITED_MICROS
                                ? ", and follows once that has lasted " + DOUBT_BACK_MICROS / 1_000_000 + " s"
                                : ", and goes on at a tenth of its pace until they reach it." + WAY_OUT)
                : Watch.CLOCKS + ", which have leapt forward" + time + ", and follows once the leap has lasted "
                        + doubtMicros(gapMicros) / 1_000_000 + " s." + WAY_OUT;
    }

    private void advance(long wall, long elapsed) {
        long expected = timeMicros + elapsed;
        expected += sleepWithin(wall - expected);
        expected += outageWithin(expected, wall);
        expected += lastingAmongHeard(expected, wall);
        OptionalLong borneOut =
                Math.abs(wall - expected) <= LEAP_MICROS ? OptionalLong.of(wall) : machines.bearOut(expected, wall);
        long target = revise(borneOut.orElse(expected), wall);
        long leap = target - expected;
        isDisputed = Math.abs(leap) <= LEAP_MICROS;
        long lasting = doubt.lastingPartOf(leap, readAtTick);
        long slowest = Math.min(elapsed, LEAP_MICROS) / SLOWEST_PACE;
        // The clocks that set the time back may have been the wrong ones, so nothing doubts a return to where it was.
        long next = leap > LEAP_MICROS
                ? Math.clamp(positionMicros, expected + lasting, target)
                : Math.clamp(target, timeMicros + slowest, expected + elapsed);
        moveTo(next, target, slowest);
        aheadMicros =
                borneOut.isEmpty() && wall < expected ? OptionalLong.empty() : OptionalLong.of(timeMicros - target);
    }

    /** Takes the time on to {@code next}, or back to the target. */
    private void moveTo(long next, long target, long slowest) {
        boolean wasBack = hasGoneBack();
        // The log is further if a view was created just before the time would have been set back.
        timeMicros = wasBack ? next : Math.max(next, log.timeMicros());
        long ahead = timeMicros - target;
        boolean mustGoBack = ahead > MOST_AWAITED_MICROS && machines.isWellWitnessed();
        boolean goesBack = doubtBack.lastingPartOf(mustGoBack ? ahead : 0, readAtTick) > 0;
        boolean startsAgain = ahead > LEAP_MICROS && !isRead.getAsBoolean();
        if (goesBack || startsAgain) {
            timeMicros = target;
        }
        // No position may stand for two times.
        positionMicros = wasBack || (goesBack && !startsAgain)
                ? Math.max(timeMicros, positionMicros + Math.max(1, slowest))
                : timeMicros;
    }

    /** How much of this gap is the machine's sleep, during which the monotonic clock stands still. */
    private long sleepWithin(long gap) {
        long slept = gap > LEAP_MICROS ? Math.clamp(clocks.sleptMicros() - sleptMicros, 0, gap) : 0;
        sleptMicros += slept;
        return slept;
    }

    /** How much of the gap is an outage whose length was guessed, and that most machines now bear out. */
    private long outageWithin(long expected, long wall) {
        guessedMicros = Math.clamp(wall - expected, 0, guessedMicros);
        if (guessedMicros <= LEAP_MICROS) {
            return 0;
        }
        long borneOut = machines.bearOut(expected, expected + guessedMicros).orElse(expected) - expected;
        guessedMicros -= borneOut;
        return borneOut;
    }

    /** How much of a leap to follow though the machines that are away hold it back. They may be gone for good. */
    private long lastingAmongHeard(long expected, long wall) {
        OptionalLong heard =
                wall - expected > LEAP_MICROS ? machines.bearOutAmongHeard(expected, wall) : OptionalLong.of(expected);
        if (heard.isEmpty()) {
            return 0;
        }
        long heardMicros = heard.getAsLong();
        lacksWitnesses = heardMicros - expected > LEAP_MICROS
                && heardMicros - machines.bearOut(expected, wall).orElse(expected) > LEAP_MICROS;
        long lasting = doubtAmongHeard.lastingPartOf(lacksWitnesses ? heardMicros - expected : 0, readAtTick);
        isProvisional |= lasting > 0;
        return lasting;
    }

    /** Lowers the target to what machines that were away say, as long as no view has read the time that was taken without them. */
    private long revise(long target, long wall) {
        isProvisional = isProvisional && !isRead.getAsBoolean();
        OptionalLong first = isProvisional ? machines.firstTime(wall) : OptionalLong.empty();
        if (first.isEmpty()) {
            return target;
        }
        isProvisional = !machines.areAllHeard();
        return Math.min(target, wall) - first.getAsLong() > LEAP_MICROS ? first.getAsLong() : target;
    }

    /** So few clocks may put the time ahead by no more than they have been wrong for, and hold it back for no longer. */
    private long doubtAmongHeardMicros(long leap) {
        return isRead.getAsBoolean() ? Math.max(DOUBT_MICROS, leap) : DOUBT_MICROS;
    }

    private long doubtMicros(long leap) {
        return isRead.getAsBoolean() ? longDoubtMicros(leap) : DOUBT_MICROS;
    }

    static long longDoubtMicros(long leap) {
        return Math.max(DOUBT_MICROS, leap / LEAP_PER_DOUBT);
    }
}
