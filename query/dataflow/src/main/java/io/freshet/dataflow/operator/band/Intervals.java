package io.freshet.dataflow.operator.band;

import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows with intervals, searched by a point: an interval tree whose nodes are the bit prefixes of sort keys, laid out in a
 * sorted bag.
 *
 * <p>An interval belongs to the prefix that its bounds share, whose length is its level. Past that prefix its lower bound
 * has a 0 and its upper bound a 1. So a point with the same prefix and a 1 next lies in exactly those of the node's
 * intervals whose upper bound it doesn't exceed, and with a 0 the same goes for the lower bound. Each interval is stored
 * under both bounds, the lower one inverted, so either search reads forward from the point and meets only matches.
 */
final class Intervals {
    /** {@link Segments} are made once there have been so many searches without a change, and a few for each bound. */
    private static final int LEAST_SEARCHES = Sizes.of(64, 2);

    private static final int SEARCHES_A_BOUND = 2;

    private static final byte BY_LOW = 0;
    private static final byte BY_HIGH = 1;

    /** Each key is the join key, a level, which bound follows, that bound, and the row. */
    private final SortedBag bag;

    private final SortedBag.Cursor cursor;
    private final ByteArrayList sought = new ByteArrayList();
    private final ByteArrayList entry = new ByteArrayList();

    /** The levels of the key that was searched last, which without keys is the only one. Some may have emptied since. */
    private final IntArrayList levels = new IntArrayList();

    private final ByteArrayList levelsKey = new ByteArrayList();

    private final int keyColumns;
    private final StateStore store;
    private @Nullable Segments segments;
    private long searchesSinceChange;

    Intervals(int keyColumns, StateStore store) {
        this.keyColumns = keyColumns;
        this.store = store;
        this.bag = store.sortedBag();
        this.cursor = bag.cursor();
    }

    void add(
            ByteArrayList group, ByteArrayList low, ByteArrayList high, byte[] row, int offset, int length, long diff) {
        if (segments != null) {
            segments.free();
            segments = null;
        }
        searchesSinceChange = 0;
        int level = sharedBits(low, high);
        if (!levels.contains(level)) {
            levels.clear();
        }
        TreeKeys.appendRow(start(group, level, BY_LOW, low), row, offset, length);
        bag.add(sought, diff);
        TreeKeys.appendRow(start(group, level, BY_HIGH, high), row, offset, length);
        bag.add(sought, diff);
    }

    /** Gives each entry, which ends with its row, and its count. */
    void containing(ByteArrayList group, ByteArrayList point, ObjLongConsumer<ByteArrayList> match) {
        if (point.getByte(0) == Points.ANYWHERE) {
            all(group, match);
            return;
        }
        if (segments == null && ++searchesSinceChange >= LEAST_SEARCHES && Long.bitCount(searchesSinceChange) == 1) {
            segments = Segments.of(store, bounds(), searchesSinceChange / SEARCHES_A_BOUND);
        }
        if (segments == null) {
            search(group, point, match);
            return;
        }
        sought.clear();
        sought.addElements(0, group.elements(), 0, group.size());
        sought.addElements(group.size(), point.elements(), 0, point.size());
        segments.visit(segments.segmentOf(sought), found -> search(group, point, found), match);
    }

    /** Gives each entry's join key and bound, and then null. */
    private Supplier<byte @Nullable []> bounds() {
        boolean[] more = {cursor.seek(new ByteArrayList())};
        return () -> {
            if (!read(more[0])) {
                return null;
            }
            more[0] = cursor.next();
            int keyEnd = RowFormat.skip(entry.elements(), 0, keyColumns);
            int flip = entry.getByte(keyEnd + Integer.BYTES) == BY_LOW ? -1 : 0;
            entry.size(TreeKeys.rowOffset(entry));
            entry.removeElements(keyEnd, keyEnd + Integer.BYTES + 1);
            byte[] bound = entry.toByteArray();
            for (int at = keyEnd; at < bound.length; at++) {
                bound[at] = (byte) (bound[at] ^ flip);
            }
            return bound;
        };
    }

    private void search(ByteArrayList group, ByteArrayList point, ObjLongConsumer<ByteArrayList> match) {
        int bits = Byte.SIZE * point.size();
        findLevels(group);
        for (int i = 0; i < levels.size() && levels.getInt(i) <= bits; i++) {
            int level = levels.getInt(i);
            boolean upper = level == bits || (point.getByte(level / Byte.SIZE) << (level % Byte.SIZE) & 0x80) != 0;
            start(group, level, upper ? BY_HIGH : BY_LOW, point);
            int nodeBits = Byte.SIZE * (sought.size() - point.size()) + level;
            for (boolean more = read(cursor.seek(sought));
                    more && sharedBits(entry, sought) >= nodeBits;
                    more = read(cursor.next())) {
                match.accept(entry, cursor.count());
            }
        }
    }

    boolean has(ByteArrayList group) {
        return TreeKeys.hasStart(cursor, group, entry);
    }

    private void all(ByteArrayList group, ObjLongConsumer<ByteArrayList> match) {
        for (boolean more = read(cursor.seek(group));
                more && TreeKeys.compareStarts(entry, 0, group) == 0;
                more = read(cursor.next())) {
            if (entry.getByte(group.size() + Integer.BYTES) == BY_HIGH) {
                match.accept(entry, cursor.count());
            }
        }
    }

    private void findLevels(ByteArrayList group) {
        if (!levels.isEmpty() && levelsKey.equals(group)) {
            return;
        }
        levels.clear();
        levelsKey.clear();
        levelsKey.addAll(group);
        for (int from = 0; read(cursor.seek(start(group, from))) && TreeKeys.compareStarts(entry, 0, group) == 0; ) {
            int level = TreeKeys.readInt(entry, group.size());
            levels.add(level);
            from = level + 1;
        }
    }

    private boolean read(boolean onEntry) {
        if (onEntry) {
            cursor.copyKey(entry);
        }
        return onEntry;
    }

    private ByteArrayList start(ByteArrayList group, int level) {
        sought.clear();
        sought.addElements(0, group.elements(), 0, group.size());
        TreeKeys.appendInt(sought, level);
        return sought;
    }

    private ByteArrayList start(ByteArrayList group, int level, byte by, ByteArrayList bound) {
        start(group, level).add(by);
        for (int i = 0; i < bound.size(); i++) {
            sought.add((byte) (by == BY_LOW ? ~bound.getByte(i) : bound.getByte(i)));
        }
        return sought;
    }

    private static int sharedBits(ByteArrayList first, ByteArrayList second) {
        int length = Math.min(first.size(), second.size());
        int at = Arrays.mismatch(first.elements(), 0, length, second.elements(), 0, length);
        if (at < 0) {
            return Byte.SIZE * length;
        }
        int different = (first.getByte(at) ^ second.getByte(at)) << (Integer.SIZE - Byte.SIZE);
        return Byte.SIZE * at + Integer.numberOfLeadingZeros(different);
    }
}
