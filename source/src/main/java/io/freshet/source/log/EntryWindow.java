package io.freshet.source.log;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The latest entries of the log, in memory. It belongs to one loop. */
public final class EntryWindow {
    /** Entries stay for good while they take less than this. */
    private static final long MIN_BYTES = 8 << 20;

    /** However big it is, an entry stays until those who keep up have had it. */
    private static final long MIN_AGE_NANOS = Duration.ofMillis(40).toNanos();

    private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    private record Held(CommittedEntry entry, long addedNanos) {}

    private final Env env;
    private final long maxBytes;
    private final List<@Nullable Held> entries = new ArrayList<>();
    /** The places before this one have been let go. */
    private int first;

    private LogPoint base;
    private LogPoint last;
    private long bytes;
    private int pins;
    private @Nullable Overflow overflow;

    public EntryWindow(Env env) {
        this.env = env;
        this.base = LogPoint.origin(env.config());
        this.last = base;

        this.maxBytes = env.config().get(ClusterSetting.SOURCE_WINDOW_BYTES);
    }

    /** Forgets every entry, and goes on after this point. */
    public void reset(LogPoint point) {
        entries.clear();
        first = 0;
        bytes = 0;
        base = point;
        last = point;
    }

    /** The latest entries, as a checkpoint keeps them. */
    public record Tail(LogPoint base, List<CommittedEntry> entries) {}

    /** The entries of the last few seconds, which replicas may not have synced yet. */
    public Tail tail() {
        int start = entries.size();
        long now = env.nanoTime();
        for (long size = 0;
                start > first && size < maxBytes / 2 && now - held(start - 1).addedNanos() < MAX_AGE_NANOS; ) {
            size += held(--start).entry().byteSize();
        }
        return new Tail(
                start == first ? base : held(start - 1).entry().point(),
                IntStream.range(start, entries.size())
                        .mapToObj(index -> held(index).entry())
                        .toList());
    }

    public void restore(Tail tail) {
        reset(tail.base());
        tail.entries().forEach(this::add);
    }

    /** The point after the latest entry. */
    public LogPoint last() {
        return last;
    }

    public void add(CommittedEntry entry) {
        Check.that(entry.follows(last), "%s does not follow %s", entry.point(), last);
        long now = env.nanoTime();
        entries.add(new Held(entry, now));
        last = entry.point();
        bytes += entry.byteSize();
        while (isDroppable(now - held(first).addedNanos())) {
            dropFirst();
        }
    }

    /** From now on the entries that are dropped go here, and count as part of the window. Null ends that. */
    public void setOverflow(@Nullable Overflow next) {
        if (overflow != null) {
            overflow.close();
        }
        overflow = next;
    }

    /** From now on entries are dropped only for lack of room, until there has been an {@link #unpin} for each pin. */
    public void pin() {
        pins++;
    }

    public void unpin() {
        pins--;
    }

    /** The entry with this sequence number, if it is in the window. */
    public @Nullable CommittedEntry get(long sequence) {
        if (sequence <= base.sequence()) {
            return overflow == null ? null : overflow.get(sequence);
        }
        return sequence <= last.sequence() ? entryAt(sequence) : null;
    }

    /** Whether the log passed through this very point, and every entry since is in the window. */
    public boolean continuesFrom(LogPoint point) {
        if (point.equals(base) || (overflow != null && overflow.startsAt(point))) {
            return true;
        }
        CommittedEntry entry = get(point.sequence());
        return entry != null && point.equals(entry.point());
    }

    /** The entries after this sequence number, which must be in the window, up to about {@code wantedBytes}. */
    public List<CommittedEntry> after(long sequence, int wantedBytes) {
        List<CommittedEntry> found = new ArrayList<>();
        long size = 0;
        for (long next = sequence + 1; next <= last.sequence() && size < wantedBytes; next++) {
            found.add(Check.notNull(get(next), "an entry of the window"));
            size += found.getLast().byteSize();
        }
        return found;
    }

    /** The last sequence number at which the head was at most this position, or -1 if that is before the window. */
    public long sequenceAt(long position) {
        if (base.head() > position) {
            return -1;
        }
        long low = base.sequence();
        long high = last.sequence();
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (entryAt(middle).point().head() <= position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private boolean isDroppable(long ageNanos) {
        return ageNanos > MIN_AGE_NANOS
                && (bytes - held(first).entry().byteSize() >= maxBytes
                        || (pins == 0 && bytes > MIN_BYTES && ageNanos > MAX_AGE_NANOS));
    }

    private CommittedEntry entryAt(long sequence) {
        return held(first + (int) (sequence - base.sequence() - 1)).entry();
    }

    private Held held(int index) {
        return Check.notNull(entries.get(index), "an entry of the window");
    }

    private void dropFirst() {
        CommittedEntry dropped = held(first).entry();
        entries.set(first++, null);
        if (overflow != null) {
            overflow.add(base, dropped);
        }
        base = dropped.point();
        bytes -= dropped.byteSize();
        if (first > entries.size() / 2) {
            entries.subList(0, first).clear();
            first = 0;
        }
    }
}
