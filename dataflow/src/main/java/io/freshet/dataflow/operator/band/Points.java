package io.freshet.dataflow.operator.band;

import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.function.ObjLongConsumer;

/** Rows in order of their join key and a value. */
final class Points {
    /** The sort key of an open lower bound. Those of values start with 1. */
    static final byte LEAST = 0;

    /** The sort key of an open upper bound. */
    static final byte GREATEST = 2;

    /** The sort key of an ERROR, which lies in every interval, so that the filter above can raise it. */
    static final byte ANYWHERE = 3;

    private final SortedBag bag;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList anywhere = ByteArrayList.of(ANYWHERE);
    private final ByteArrayList key = new ByteArrayList();
    private boolean everFailed;

    Points(StateStore store) {
        this.bag = store.sortedBag();
        this.cursor = bag.cursor();
    }

    void add(ByteArrayList group, ByteArrayList value, byte[] row, int offset, int length, long diff) {
        everFailed |= value.getByte(0) == ANYWHERE;
        TreeKeys.appendRow(start(group, value), row, offset, length);
        bag.add(key, diff);
    }

    /** Gives each entry, which ends with its row, and its count. */
    void between(ByteArrayList group, ByteArrayList low, ByteArrayList high, ObjLongConsumer<ByteArrayList> match) {
        scan(group, low, high, match);
        if (everFailed) {
            scan(group, anywhere, anywhere, match);
        }
    }

    private void scan(
            ByteArrayList group, ByteArrayList low, ByteArrayList high, ObjLongConsumer<ByteArrayList> match) {
        for (boolean more = cursor.seek(start(group, low)); more; more = cursor.next()) {
            cursor.copyKey(key);
            if (TreeKeys.compareStarts(key, 0, group) != 0 || TreeKeys.compareStarts(key, group.size(), high) > 0) {
                return;
            }
            match.accept(key, cursor.count());
        }
    }

    private ByteArrayList start(ByteArrayList group, ByteArrayList value) {
        key.clear();
        key.addElements(0, group.elements(), 0, group.size());
        key.addElements(key.size(), value.elements(), 0, value.size());
        return key;
    }
}
