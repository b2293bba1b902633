package io.freshet.controller.moments;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a leader lets rows expire: the earlier of the cluster's time and the {@link ExpiryClock}. A leap of the wall
 * clocks may be false, and a delete can't be undone, so while any table expires only an operator makes it follow one.
 */
public final class ExpiryTime {
    /** Clocks' paces differ by less than one part in so many. It makes up lost time at that rate. */
    private static final int SLEW = 1000;

    /** Clocks that go back may be right, and then this one is ahead. To follow them only makes rows late, so it is soon done. */
    private static final long DOUBT_BACK_MICROS = 8_000_000;

    private final MomentClock cluster;
    private final ExpiryClock measured;
    private final Doubt doubt = new Doubt(MomentClock::longDoubtMicros);
    private final Doubt doubtBack = new Doubt(_ -> DOUBT_BACK_MICROS);
    private boolean isSet;
    private long readAtMicros;
    private long behindMicros;

    /** {@code logged} is null if no table expires, or its leader logged nothing. Then it starts from the cluster's time. */
    public ExpiryTime(MomentClock cluster, ExpiryClock measured, ExpiryClock.@Nullable Mark logged) {
        this.cluster = cluster;
        this.measured = measured;
        if (logged != null) {
            measured.passed(logged);
            readAtMicros = measured.micros();
            isSet = true;
        }
    }

    /** It is empty while the cluster's time is unknown. {@code isUsed} tells whether any table expires. */
    public OptionalLong read(boolean isUsed) {
        OptionalLong past = cluster.surelyPastMicros();
        if (past.isEmpty()) {
            return past;
        }
        long time = past.getAsLong();
        long now = measured.micros();
        long gap = time - now;
        long lasting = doubt.lastingPartOf(isUsed ? 0 : gap, cluster.tickMicros());
        long back = doubtBack.lastingPartOf(-gap, cluster.tickMicros());
        if (!isSet || (!isUsed && gap < -MomentClock.LEAP_MICROS)) {
            set(time);
        } else if (back > 0) {
            set(now - back);
        } else {
            boolean isHarmless = !isUsed && gap <= MomentClock.LEAP_MICROS;
            measured.advance(isHarmless ? gap : lasting + Math.clamp(gap, 0, Math.max(0, now - readAtMicros) / SLEW));
            readAtMicros = measured.micros();
            behindMicros = Math.max(0, time - readAtMicros);
        }
        return OptionalLong.of(time - behindMicros);
    }

    /** How far the last reading was behind the cluster's time. */
    public long behindMicros() {
        return behindMicros;
    }

    /** Takes the cluster's time for right, and gives it, unless it is unknown or far from the voters' clocks. */
    public OptionalLong accept() {
        OptionalLong time = cluster.surelyPastMicros();
        if (time.isEmpty() || cluster.isOff()) {
            return OptionalLong.empty();
        }
        set(time.getAsLong());
        return time;
    }

    public ExpiryClock.Mark mark() {
        return measured.mark();
    }

    private void set(long time) {
        measured.set(time);
        readAtMicros = time;
        behindMicros = 0;
        isSet = true;
    }
}
