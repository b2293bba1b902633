package io.freshet.connect.capture.log;

import io.freshet.connect.api.Visibility;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The positions and transaction ids of the latest commits, in the order of the log. */
final class RecentCommits {
    /** Questions come before the commits that they are about, or just after. */
    private static final int KEPT = 1 << 16;

    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList xids = new IntArrayList();

    /** Where the tables are not as the server had them: each stretch's last position, and the one before its first. */
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    private long knownAfter;

    RecentCommits(long head) {
        this.knownAfter = head;
    }

    /** Every commit after this position is here, and every position from it on is a state that the tables had, or in a gap. */
    long knownAfter() {
        return knownAfter;
    }

    void add(long position, int xid) {
        positions.add(position);
        xids.add(xid);
        if (positions.size() == 2 * KEPT) {
            knownAfter = positions.getLong(KEPT - 1);
            positions.removeElements(0, KEPT);
            xids.removeElements(0, KEPT);
            gaps.headMap(knownAfter).clear();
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

    /** Whether a commit in {@code (after, upto]} had ended, or is at or before {@code shared}. */
    boolean anyCounts(long after, long upto, long shared, Visibility visibility) {
        for (int i = positions.size() - 1; i >= 0 && positions.getLong(i) > after; i--) {
            if (positions.getLong(i) <= upto
                    && (positions.getLong(i) <= shared || visibility.hadEnded(xids.getInt(i)))) {
                return true;
            }
        }
        return false;
    }
}
