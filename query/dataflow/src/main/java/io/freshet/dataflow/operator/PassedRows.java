package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lets go of a threshold's rows once a rising bound has left them well behind, since their verdicts will not change again. The entries
 * before a <em>horizon</em> are neither stored nor retracted.
 */
final class PassedRows {
    /** So many more entries than have been added may be removed at a time. Rows that passed all at once leave over many steps. */
    private static final int REMOVED_AT_ONCE = Sizes.of(2000, 2);

    private final SortedBag rows;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList horizon = new ByteArrayList();

    /** How far the horizon may move. */
    private final ByteArrayList limit = new ByteArrayList();

    /** The greatest entry that has been let go, if any. */
    private final ByteArrayList lost = new ByteArrayList();

    private long added;

    PassedRows(SortedBag rows, StateStore store) {
        this.rows = rows;
        this.cursor = rows.cursor();
        store.keep(tape -> {
            for (ByteArrayList key : List.of(horizon, limit, lost)) {
                set(key, ByteArrayList.wrap(tape.bytes(key.toByteArray())));
            }
        });
    }

    /** Whether an entry is to be stored. */
    boolean keeps(ByteArrayList entry) {
        if (compare(entry, horizon) < 0) {
            lose(entry);
            return false;
        }
        added++;
        return true;
    }

    /** Throws unless it has every row that a move to this bound changes. An empty sort key is that of NULL or an ERROR. */
    void requireRowsFrom(ByteArrayList bound) {
        if (!lost.isEmpty() && TreeKeys.compareStarts(lost, 0, bound) >= 0) {
            throw new TimeWentBack();
        }
    }

    /** From now on, the entries before this sort key may go. It is not beyond the bound. */
    void setLimit(ByteArrayList sortKey) {
        if (compare(sortKey, horizon) < 0) {
            set(horizon, lost);
            if (!lost.isEmpty()) {
                horizon.add((byte) 0);
            }
        }
        set(limit, sortKey);
    }

    void removeSome() {
        for (long left = REMOVED_AT_ONCE + 2 * added; compare(horizon, limit) < 0; left--) {
            if (cursor.seek(horizon)) {
                cursor.copyKey(horizon);
            } else {
                set(horizon, limit);
            }
            if (compare(horizon, limit) >= 0) {
                set(horizon, limit);
            } else if (left == 0) {
                break;
            } else {
                rows.add(horizon, -cursor.count());
                lose(horizon);
            }
        }
        added = 0;
    }

    private void lose(ByteArrayList entry) {
        if (compare(entry, lost) > 0) {
            set(lost, entry);
        }
    }

    private static void set(ByteArrayList key, ByteArrayList to) {
        key.clear();
        key.addElements(0, to.elements(), 0, to.size());
    }

    private static int compare(ByteArrayList first, ByteArrayList second) {
        return Arrays.compareUnsigned(first.elements(), 0, first.size(), second.elements(), 0, second.size());
    }
}
