package io.freshet.bench.measure;

import io.freshet.core.Check;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** When each commit of one source was acknowledged, by position, or for a PostgreSQL source by its number in
 * the order of acknowledgement. Only the latest positions are kept. */
public final class Acks {
    private static final int PAGE_SIZE = 1 << 13;

    private record Page(long number, AtomicLongArray times) {}

    private final long loaded;
    private final @Nullable LogMarks marks;
    private final AtomicLong numbered = new AtomicLong();
    private final AtomicReferenceArray<Page> ring;
    private final AtomicLong highest;
    private final AtomicLong count = new AtomicLong();
    private final AtomicLong latest = new AtomicLong(Clock.NEVER);
    private final AtomicLong longestSilence = new AtomicLong();

    /** Times the commits after position {@code loaded}, and keeps at least the last {@code capacity} of them. */
    public Acks(long loaded, long capacity) {
        this(loaded, capacity, null);
    }

    Acks(long loaded, long capacity, @Nullable LogMarks marks) {
        this.marks = marks;
        this.loaded = loaded;
        this.ring = new AtomicReferenceArray<>(Math.toIntExact(capacity / PAGE_SIZE + 2));
        this.highest = new AtomicLong(loaded);
    }

    /** Returns false if the position was given out before. */
    public boolean record(long position, long time) {
        long number = position / PAGE_SIZE;
        Page page = ring.updateAndGet(
                slot(number),
                old -> old != null && old.number() >= number ? old : new Page(number, new AtomicLongArray(PAGE_SIZE)));
        if (position <= loaded || !page.times().compareAndSet((int) (position % PAGE_SIZE), Clock.NEVER, time)) {
            return false;
        }
        highest.accumulateAndGet(position, Math::max);
        count.incrementAndGet();
        long before = latest.getAndUpdate(last -> last == Clock.NEVER || time > last ? time : last);
        if (before != Clock.NEVER) {
            longestSilence.accumulateAndGet(time - before, Math::max);
        }
        return true;
    }

    /** The longest time between two acknowledgements, of those that ended since the last call. */
    long takeLongestSilence() {
        return longestSilence.getAndSet(0);
    }

    /** Records the next commit of a PostgreSQL source. */
    public void recordNext(long time) {
        record(numbered.incrementAndGet(), time);
    }

    /** Those of a PostgreSQL source. */
    public LogMarks marks() {
        return Check.notNull(marks, "the marks");
    }

    /** The last commit that a frontier with this position holds. */
    long lastWithin(long position) {
        return marks == null ? position : marks.countWithin(position);
    }

    /** A position that holds the commits acknowledged so far. */
    long head() {
        return marks == null ? highest() : marks.latestPosition();
    }

    /** The time of a position's acknowledgement, or {@link Clock#NEVER}. */
    public long timeOf(long position) {
        long number = position / PAGE_SIZE;
        Page page = ring.get(slot(number));
        return page == null || page.number() != number
                ? Clock.NEVER
                : page.times().getPlain((int) (position % PAGE_SIZE));
    }

    /** The same, but at the latest now. A frontier may overtake the acknowledgement of a commit that it holds, which then waited not at all. */
    long timeBy(long position, long now) {
        long time = timeOf(position);
        return time == Clock.NEVER ? now : Math.min(time, now);
    }

    /** The time of the first position after this one that has been acknowledged, or {@link Clock#NEVER}. */
    long firstTimeAfter(long position, long upTo) {
        for (long next = position + 1; next <= Math.min(upTo, highest()); next++) {
            long time = timeOf(next);
            if (time != Clock.NEVER) {
                return time;
            }
        }
        return Clock.NEVER;
    }

    /** The position of the load's last commit. */
    public long loaded() {
        return loaded;
    }

    public long highest() {
        return highest.get();
    }

    /** How many positions up to the highest have not been acknowledged. */
    public long gaps() {
        return highest() - loaded - count.get();
    }

    private int slot(long pageNumber) {
        return (int) (pageNumber % ring.length());
    }
}
