package io.freshet.source.log;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.storage.SpillingMap;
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

    private static final long LEAST_NOTED_BYTES = 1 << 10;
    private static final long MOST_UNNOTED_BYTES = 1 << 20;

    /** @param end the size of all entries that have been added, up to this one */
    private record Held(CommittedEntry entry, long addedNanos, long end) {}

    private final Env env;
    private final long maxBytes;
    private final @Nullable Overflow overflow;
    private final List<@Nullable Held> entries = new ArrayList<>();
    /** The places before this one have been let go. */
    private int first;

    private LogPoint base;
    private LogPoint last;
    private long bytes;
    private long addedBytes;
    private int pins;

    private EntryWindow(Env env, @Nullable Overflow overflow) {
        this.env = env;
        this.overflow = overflow;
        this.base = LogPoint.origin(env.config());
        this.last = base;
        this.maxBytes = env.config().get(ClusterSetting.SOURCE_WINDOW_BYTES);
    }

    public static EntryWindow ofReplica(Env env) {
        return new EntryWindow(env, null);
    }

    /** A window whose {@link #overflow} counts as part of it. */
    public static EntryWindow ofVoter(Env env) {
        return new EntryWindow(env, new Overflow(env));
    }

    public Overflow overflow() {
        return Check.notNull(overflow, "a voter's overflow");
    }

    /** Forgets every entry, and goes on after this point. */
    public void reset(LogPoint point) {
        entries.clear();
        first = 0;
        bytes = 0;
        base = point;
        last = point;
        if (overflow != null) {
            overflow.restore(Overflow.Bounds.NONE, new SpillingMap());
        }
    }

    /** The latest entries, as a checkpoint keeps them. */
    public record Tail(LogPoint base, List<CommittedEntry> entries) {}

    /** The entries that no replica is known to have synced, and in any case those of the last few seconds. */
    public Tail tail() {
        int start = entries.size();
        long now = env.nanoTime();
        for (long size = 0;
                start > first && size < maxBytes / 2 && now - held(start - 1).addedNanos() < MAX_AGE_NANOS; ) {
            size += held(--start).entry().byteSize();
        }
        start = Math.min(
                start, first + Math.clamp(overflow().delivered() - base.sequence(), 0, entries.size() - first));
        return new Tail(
                start == first ? base : held(start - 1).entry().point(),
                IntStream.range(start, entries.size())
                        .mapToObj(index -> held(index).entry())
                        .toList());
    }

    /** The point after the latest entry. */
    public LogPoint last() {
        return last;
    }

    public void add(CommittedEntry entry) {
        Check.that(entry.follows(last), "%s does not follow %s", entry.point(), last);
        long now = env.nanoTime();
        addedBytes += entry.byteSize();
        entries.add(new Held(entry, now, addedBytes));
        last = entry.point();
        bytes += entry.byteSize();
        while (isDroppable(now - held(first).addedNanos())) {
            dropFirst();
        }
    }

    /** Whether it would spare the voters enough to log that a replica has synced the entries up to this one. */
    public boolean isWorthNoting(long synced) {
        long noted = overflow().delivered();
        return synced > noted
                && (noted < base.sequence()
                        || endOf(synced) - endOf(noted)
                                >= Math.clamp(maxBytes / 8, LEAST_NOTED_BYTES, MOST_UNNOTED_BYTES));
    }

    private long endOf(long sequence) {
        return sequence == base.sequence()
                ? addedBytes - bytes
                : heldAt(sequence).end();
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
        return heldAt(sequence).entry();
    }

    private Held heldAt(long sequence) {
        return held(first + (int) (sequence - base.sequence() - 1));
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
