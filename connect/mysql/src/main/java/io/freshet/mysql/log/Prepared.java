package io.freshet.mysql.log;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The events of XA transactions, which the log has when they are prepared, until another transaction says what became of them. They are
 * kept only in one connection's memory, so one that is not known here costs a new copy of every table.
 */
final class Prepared {
    private static final long MOST_BYTES = 32 << 20;
    private static final int OVERHEAD_BYTES = 128;

    private final Map<String, List<Event>> byId = new LinkedHashMap<>();
    private long bytes;

    void start(String id) {
        take(id);
        byId.put(id, new ArrayList<>());
    }

    void add(String id, Event event) {
        List<Event> events = byId.get(id);
        if (events != null) {
            events.add(event.copy());
            bytes += sizeOf(events.getLast());
            if (bytes > MOST_BYTES) {
                take(id);
            }
        }
    }

    /** Null if it was prepared before this connection, or is too big. */
    @Nullable
    List<Event> take(String id) {
        List<Event> events = byId.remove(id);
        bytes -=
                events == null ? 0 : events.stream().mapToLong(Prepared::sizeOf).sum();
        return events;
    }

    private static long sizeOf(Event event) {
        return (long) event.body().capacity() + OVERHEAD_BYTES;
    }
}
