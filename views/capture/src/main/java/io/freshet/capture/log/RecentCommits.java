package io.freshet.capture.log;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.RecentLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The positions and transaction ids of the latest commits, and the latest cursors, in the order of the log. */
final class RecentCommits {
    /** Questions come before the commits that they are about, or just after. */
    private static final int KEPT = 1 << 16;

    private static final int KEPT_CURSORS = 1 << 10;

    private record Stop(long position, Cursor cursor) {}

    private final Deque<Stop> stops = new ArrayDeque<>();
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList ids = new IntArrayList();

    /** Where the tables are not as the server had them: each stretch's last position, and the one before its first. */
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    private long knownAfter;

    RecentCommits(long head, @Nullable Cursor cursor) {
        this.knownAfter = head;
        addCursor(head, cursor);
    }

    /** Every commit after this position is here, and every position from it on is a state that the tables had, or in a gap. */
    long knownAfter() {
        return knownAfter;
    }

    void add(long position, int id) {
        positions.add(position);
        ids.add(id);
        if (positions.size() == 2 * KEPT) {
            knownAfter = positions.getLong(KEPT - 1);
            positions.removeElements(0, KEPT);
            ids.removeElements(0, KEPT);
            gaps.headMap(knownAfter).clear();
        }
    }

    void addCursor(long position, @Nullable Cursor cursor) {
        if (cursor != null) {
            if (stops.size() == KEPT_CURSORS) {
                stops.removeFirst();
            }
            stops.addLast(new Stop(position, cursor));
        }
    }

    void addGap(long after, long upto) {
        long from = after;
        long to = upto;
        for (Map.Entry<Long, Long> met = gaps.ceilingEntry(after);
                met != null && met.getValue() <= to;
                met = gaps.ceilingEntry(after)) {
            from = Math.min(from, met.getValue());
            to = Math.max(to, met.getKey());
            gaps.remove(met.getKey());
        }
        gaps.put(to, from);
    }

    boolean isInGap(long position) {
        Map.Entry<Long, Long> gap = gaps.ceilingEntry(position);
        return gap != null && gap.getValue() < position;
    }

    /** Whether a commit in {@code (after, upto]} passes. */
    boolean any(long after, long upto, RecentLog.CommitTest test) {
        for (int i = positions.size() - 1; i >= 0 && positions.getLong(i) > after; i--) {
            if (positions.getLong(i) <= upto && test.passes(positions.getLong(i), ids.getInt(i))) {
                return true;
            }
        }
        return false;
    }

    /** See {@link RecentLog#lastWithin}. */
    OptionalLong lastWithin(Predicate<Cursor> hasAll, RecentLog.CommitTest has) {
        for (Stop stop : stops.reversed()) {
            if (stop.position() >= knownAfter && hasAll.test(stop.cursor())) {
                int found = Arrays.binarySearch(positions.elements(), 0, positions.size(), stop.position());
                long last = stop.position();
                for (int i = Math.abs(found + 1);
                        i < positions.size() && has.passes(positions.getLong(i), ids.getInt(i));
                        i++) {
                    last = positions.getLong(i);
                }
                return OptionalLong.of(last);
            }
        }
        return OptionalLong.empty();
    }
}
