package io.freshet.source.log;

import io.freshet.core.Check;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Consecutive entries in memory, which its owner lets go of once their readers have passed them. */
public final class EntryQueue {
    private final Long2ObjectMap<CommittedEntry> entries = new Long2ObjectOpenHashMap<>();
    private LogPoint base = new LogPoint(0, 0, 0);
    private LogPoint last = base;
    private long byteSize;

    /** The point before the first entry. */
    public LogPoint base() {
        return base;
    }

    public LogPoint last() {
        return last;
    }

    public long byteSize() {
        return byteSize;
    }

    /** Goes on from this point. It forgets the entries after it, and all the others too unless they lead to it, which it then says. */
    public boolean goOnFrom(LogPoint point) {
        boolean leadsThere = continuesFrom(point);
        if (leadsThere) {
            for (long sequence = last.sequence(); sequence > point.sequence(); sequence--) {
                byteSize -= entries.remove(sequence).byteSize();
            }
        } else {
            dropUpTo(last.sequence());
            base = point;
        }
        last = point;
        return leadsThere;
    }

    public void add(CommittedEntry entry) {
        Check.that(entry.follows(last), "%s does not follow %s", entry.point(), last);
        last = entry.point();
        entries.put(last.sequence(), entry);
        byteSize += entry.byteSize();
    }

    public @Nullable CommittedEntry get(long sequence) {
        return entries.get(sequence);
    }

    /** Whether it has every entry after this very point. */
    public boolean continuesFrom(LogPoint point) {
        CommittedEntry entry = get(point.sequence());
        return point.equals(entry == null ? base : entry.point());
    }

    public void dropUpTo(long sequence) {
        while (base.sequence() < Math.min(sequence, last.sequence())) {
            CommittedEntry dropped = entries.remove(base.sequence() + 1);
            base = dropped.point();
            byteSize -= dropped.byteSize();
        }
    }

    public void shrinkTo(long bytes) {
        while (byteSize > Math.max(bytes, 0)) {
            dropUpTo(base.sequence() + 1);
        }
    }

    /** The last sequence number at which the head was at most this position, or -1 if that is before its base. */
    public long sequenceAt(long position) {
        if (base.head() > position) {
            return -1;
        }
        long low = base.sequence();
        for (long high = last.sequence(); low < high; ) {
            long middle = (low + high + 1) >>> 1;
            if (entries.get(middle).point().head() <= position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
