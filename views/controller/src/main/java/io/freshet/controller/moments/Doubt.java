package io.freshet.controller.moments;

import java.util.function.LongUnaryOperator;

/** How far ahead of the time some clocks have been, without a break, and since when. */
final class Doubt {
    private final LongUnaryOperator patienceMicros;

    /** The least that they have been ahead since then, or 0 if they are not. */
    private long leapMicros;

    private long sinceTick;

    /** {@code patienceMicros} gives how long a leap of a size must last. */
    Doubt(LongUnaryOperator patienceMicros) {
        this.patienceMicros = patienceMicros;
    }

    /** Takes how far ahead they are now, and gives the part of it that has lasted long enough to be followed. */
    long lastingPartOf(long leap, long tick) {
        if (leap <= MomentClock.LEAP_MICROS) {
            leapMicros = 0;
            return 0;
        }
        if (leapMicros == 0) {
            leapMicros = leap;
            sinceTick = tick;
        }
        leapMicros = Math.min(leapMicros, leap);
        long lasting = tick - sinceTick > patienceMicros.applyAsLong(leapMicros) ? leapMicros : 0;
        leapMicros -= lasting;
        return lasting;
    }
}
