package io.freshet.source;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which commits a built-in source's positions stand for. A source that restarts with nobody to vouch for its log may be a copy that was
 * put back, and so give used positions to other commits. It therefore begins a new life, whose id goes with each position that it gives.
 *
 * @param spans the oldest first. The last has no end.
 */
public record Lives(List<Span> spans) {
    public static final int SINCE = 8;

    /** The id of a source's first life. */
    public static final long UNNAMED = 0;

    public static final Lives FIRST = new Lives(List.of(new Span(UNNAMED, 0, Long.MAX_VALUE)));

    private static final int KEPT = 64;

    /** Ids rise by up to this, so that no entry of a client's frontier falls, and two copies almost never draw the same. */
    private static final long WIDEST_STEP = 1 << 26;

    /** Positions that stand for the same commits in this log as they did in that life. */
    public record Span(long life, long first, long last) {
        private boolean has(long position) {
            return first <= position && position <= last;
        }
    }

    /** As messages and images have them, which leave the first out. */
    public @Nullable Lives orNull() {
        return equals(FIRST) ? null : this;
    }

    public long present() {
        return spans.getLast().life();
    }

    /** Whether the log is or was in this life. */
    public boolean include(long life) {
        return spans.stream().anyMatch(span -> span.life() == life);
    }

    /** Whether the log has, or may yet get, what this position stood for in that life, or in an earlier one. */
    public boolean have(long life, long position) {
        return include(life) && spans.stream().anyMatch(span -> span.life() <= life && span.has(position));
    }

    /** Whether the log left this position out, because a commit that it has lost may have had it. */
    public boolean skip(long position) {
        return position >= spans.getFirst().first() && spans.stream().noneMatch(span -> span.has(position));
    }

    /** The lives once the present one has ended at this head. */
    public Lives renewedAt(long head, RandomGenerator random) {
        long next = present() + random.nextLong(1, WIDEST_STEP);
        return endedAt(head, new Span(next, spans.getLast().first(), Long.MAX_VALUE));
    }

    /** The lives once the log has gone from this head straight to a fresh position. */
    public Lives skipping(long head, long fresh) {
        return endedAt(head, new Span(present(), fresh, Long.MAX_VALUE));
    }

    private Lives endedAt(long head, Span next) {
        Span last = spans.getLast();
        Stream<Span> earlier = spans.stream().limit(spans.size() - 1).skip(spans.size() < KEPT ? 0 : 1);
        return new Lives(Stream.concat(earlier, Stream.of(new Span(last.life(), last.first(), head), next))
                .toList());
    }
}
