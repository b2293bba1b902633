package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.WordLists;
import io.freshet.expr.aggregate.AggregateKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/**
 * {@code min} and {@code max} of integers, dates and times. Their keys fit in a tree's pages, and each group remembers
 * its ends, so that a change between them needs no search for the result.
 *
 * <p>A group that has only ever gained values needs nothing but its ends. Its other values wait in a list, and all are sorted when it
 * first loses one, or before there are so many that doing so would hold up a step.
 */
final class WordExtremes implements Accumulator {
    static final int WORDS = 4;

    private static final int MOST_UNSORTED = Sizes.of(1000, 3);

    /** In place of the list and its length, for a group whose values are in the tree. */
    private static final long SORTED = -1;

    private static final int KNOWS_MIN = 1;
    private static final int KNOWS_MAX = 2;

    private final KeyedTable table;
    private final int knownSlot;
    private final int minSlot;
    private final int maxSlot;
    /** The number of the group's values in the high half, and the list of all but its two ends in the low half. */
    private final int unsortedSlot;

    private final WordLists unsorted;
    private final SortedBag bag;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();

    WordExtremes(KeyedTable table, int firstSlot, StateStore store) {
        this.table = table;
        this.knownSlot = firstSlot;
        this.minSlot = firstSlot + 1;
        this.maxSlot = firstSlot + 2;
        this.unsortedSlot = firstSlot + 3;
        this.unsorted = table.wordLists();
        this.bag = store.sortedBag();
        this.cursor = bag.cursor();
        table.beforeEachMove(group -> sort(group, table.word(group, unsortedSlot)));
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            if (values.tag(row) == RowFormat.WORD) {
                long list = table.word(groups[row], unsortedSlot);
                if (diffs[row] == 1 && list != SORTED && list >> Integer.SIZE < MOST_UNSORTED) {
                    addUnsorted(groups[row], list, values.word(row));
                } else {
                    sort(groups[row], list);
                    addSorted(groups[row], values.word(row), diffs[row]);
                }
            }
        }
    }

    private void addUnsorted(int group, long list, long value) {
        long length = (list >> Integer.SIZE) + 1;
        long min = length == 1 ? value : table.word(group, minSlot);
        long max = length == 1 ? value : table.word(group, maxSlot);
        int between = length > 2 ? unsorted.push((int) list, Math.clamp(value, min, max)) : StateStore.NONE;
        table.setWord(group, unsortedSlot, length << Integer.SIZE | between);
        table.setWord(group, minSlot, Math.min(value, min));
        table.setWord(group, maxSlot, Math.max(value, max));
        table.setWord(group, knownSlot, KNOWS_MIN | KNOWS_MAX);
    }

    /** Returns how many values it moved to the tree. */
    private int sort(int group, long list) {
        if (list == SORTED) {
            return 0;
        }
        for (int rest = (int) list; rest != StateStore.NONE; rest = unsorted.pop(rest)) {
            addToTree(group, unsorted.first(rest), 1);
        }
        int length = (int) (list >> Integer.SIZE);
        if (length > 0) {
            addToTree(group, table.word(group, minSlot), 1);
        }
        if (length > 1) {
            addToTree(group, table.word(group, maxSlot), 1);
        }
        table.setWord(group, unsortedSlot, SORTED);
        return length;
    }

    private void addSorted(int group, long value, long diff) {
        addToTree(group, value, diff);
        if (diff > 0) {
            // While an end is known, nothing at it or beyond has been retracted, so this can't be a value that cancels.
            table.setWord(group, minSlot, Math.min(value, table.word(group, minSlot)));
            table.setWord(group, maxSlot, Math.max(value, table.word(group, maxSlot)));
            return;
        }
        int stale = (value <= table.word(group, minSlot) ? KNOWS_MIN : 0)
                | (value >= table.word(group, maxSlot) ? KNOWS_MAX : 0);
        table.setWord(group, knownSlot, table.word(group, knownSlot) & ~stale);
    }

    private void addToTree(int group, long value, long diff) {
        TreeKeys.appendLong(TreeKeys.start(key, table.id(group)), value);
        bag.add(key, diff);
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        boolean least = fold.kind() == AggregateKind.MIN;
        int flag = least ? KNOWS_MIN : KNOWS_MAX;
        int slot = least ? minSlot : maxSlot;
        long known = table.word(group, knownSlot);
        if ((known & flag) == 0) {
            int id = table.id(group);
            if (!(least ? TreeKeys.seekFirst(cursor, id, key) : TreeKeys.seekLast(cursor, id, key))) {
                out.addNull();
                return;
            }
            table.setWord(group, slot, valueAtCursor());
            table.setWord(group, knownSlot, known | flag);
        }
        out.addWord(table.word(group, slot));
    }

    private long valueAtCursor() {
        cursor.copyKey(key);
        long high = TreeKeys.readInt(key, Integer.BYTES) ^ Integer.MIN_VALUE;
        return high << Integer.SIZE | Integer.toUnsignedLong(TreeKeys.readInt(key, 2 * Integer.BYTES));
    }
}
