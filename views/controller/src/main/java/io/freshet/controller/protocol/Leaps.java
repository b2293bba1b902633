package io.freshet.controller.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The widest stretches that the entry {@code time} of frontiers has leapt over. No frontier has had a time in them, so a client that
 * names one means {@code now()}, even after that has gone back behind the entry.
 */
public record Leaps(List<Leap> widest) {
    public static final int SINCE = 8;

    public static final Leaps NONE = new Leaps(List.of());

    private static final int KEPT = 16;

    /** Both ends are times that frontiers had. */
    public record Leap(long fromMicros, long toMicros) {}

    /** The leaps once the entry has gone from one time to the next. */
    public Leaps after(long fromMicros, long toMicros) {
        if (toMicros - fromMicros <= Watch.TimeCheck.TOLERANCE_MICROS) {
            return this;
        }
        return new Leaps(Stream.concat(Stream.of(new Leap(fromMicros, toMicros)), widest.stream())
                .sorted(Comparator.comparingLong(leap -> leap.fromMicros() - leap.toMicros()))
                .limit(KEPT)
                .toList());
    }

    public boolean passOver(long micros) {
        return widest.stream().anyMatch(leap -> leap.fromMicros() < micros && micros < leap.toMicros());
    }
}
