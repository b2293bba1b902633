package io.freshet.controller.protocol;

import io.freshet.core.Moment;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.util.Arrays;
import java.util.List;

/** The stream of the moments that a run steps through. */
public final class Schedule {
    public static final Protocol<Follow, Event> PROTOCOL =
            Protocol.of("controller/schedule", 1, Follow.class, Event.class);

    private Schedule() {}

    /** Asks for every moment after this one that serves its sources. */
    public record Follow(Moment last) {}

    public sealed interface Event {}

    /** The next moments. */
    @Tag(1)
    public record Moments(List<Entry> entries) implements Event {}

    /**
     * A moment, restricted to the follower's sources.
     *
     * @param awaited whether a reader was given it, so that no view may leap over it
     */
    public record Entry(Moment moment, boolean awaited) {}

    /** Of the moments up to this number, readers await only these by now, which are in order. */
    @Tag(3)
    @Since(8)
    public record StillAwaited(long upTo, long[] moments) implements Event {
        public boolean excludes(long seq) {
            return seq <= upTo && Arrays.binarySearch(moments, seq) < 0;
        }
    }

    /** The log no longer reaches back to the follower. */
    @Tag(2)
    public record NotKept() implements Event {}
}
