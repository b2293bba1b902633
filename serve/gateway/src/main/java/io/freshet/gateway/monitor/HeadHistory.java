package io.freshet.gateway.monitor;

import io.freshet.core.Frontier;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When each source's head was where. A replica's report is up to a second old, so comparing it with the present head
 * would show a lag that isn't there. It is compared with the head of its own time.
 */
final class HeadHistory {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long RATE_SECONDS = 2;

    private final NavigableMap<Long, Frontier> heads = new TreeMap<>();

    void add(long atNanos, Frontier frontier) {
        heads.put(atNanos, frontier);
        heads.headMap(atNanos - Monitor.MEMORY.toNanos()).clear();
    }

    /** The head as last heard of, or null if it never was. */
    @Nullable
    Long head(String source) {
        return position(heads.lastEntry(), source);
    }

    /** How fast the head has moved of late, in positions a second. */
    long rate(String source) {
        Long head = head(source);
        Long earlier =
                head == null ? null : position(heads.floorEntry(heads.lastKey() - RATE_SECONDS * SECOND_NANOS), source);
        return head == null || earlier == null ? 0 : (head - earlier) / RATE_SECONDS;
    }

    /** For how long, at that time, the head had been past this position. */
    long lagMillis(String source, long position, long atNanos) {
        long since = atNanos;
        for (Map.Entry<Long, Frontier> entry :
                heads.headMap(atNanos, true).descendingMap().entrySet()) {
            Long head = position(entry, source);
            if (head == null || head <= position) {
                break;
            }
            since = entry.getKey();
        }
        return (atNanos - since) / 1_000_000;
    }

    private static @Nullable Long position(Map.@Nullable Entry<Long, Frontier> entry, String source) {
        return entry == null || !entry.getValue().has(source)
                ? null
                : Long.valueOf(entry.getValue().position(source));
    }
}
