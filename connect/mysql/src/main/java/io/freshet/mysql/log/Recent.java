package io.freshet.mysql.log;

import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** The latest transactions of one connection, in the order of its stream, among which readings of the primary are found. */
final class Recent {
    static final long UNCOUNTED = Long.MAX_VALUE;

    /** A reading is looked for as soon as the log has it, and the stream is never far ahead of the log. */
    private static final int KEPT = 1 << 17;

    private record Entry(Gtid gtid, long before) {}

    private final Deque<Entry> entries = new ArrayDeque<>();

    /** @param before the last position without it, or {@link #UNCOUNTED} if it changed nothing here */
    void add(Gtid gtid, long before) {
        if (entries.size() == KEPT) {
            entries.removeFirst();
        }
        entries.addLast(new Entry(gtid, before));
    }

    /**
     * The last position at which the tables have just what a set of transactions did, or {@link #UNCOUNTED} if they still do. There is none
     * if the set is too old, or the stream has never stood at exactly that set, as when a replica commits in an order of its own.
     *
     * @param taken all that the stream has had, which covers the set
     */
    OptionalLong lastWith(Gtids set, Gtids taken) {
        long later = taken.size() - set.size();
        long last = UNCOUNTED;
        for (Entry entry : entries.reversed()) {
            if (later == 0 || set.has(entry.gtid)) {
                break;
            }
            last = Math.min(last, entry.before);
            later--;
        }
        return later == 0 ? OptionalLong.of(last) : OptionalLong.empty();
    }
}
