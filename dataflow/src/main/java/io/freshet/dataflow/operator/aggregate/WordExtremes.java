package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.expr.aggregate.AggregateKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/**
 * {@code min} and {@code max} of integers, dates and times. Their keys fit in a tree's pages, and each group remembers
 * its ends, so that a change between them needs no search for the result.
 */
final class WordExtremes implements Accumulator {
    static final int WORDS = 3;

    private static final int KNOWS_MIN = 1;
    private static final int KNOWS_MAX = 2;

    private final KeyedTable table;
    private final int knownSlot;
    private final int minSlot;
    private final int maxSlot;
    private final SortedBag bag;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();

    WordExtremes(KeyedTable table, int firstSlot, SortedBag bag) {
        this.table = table;
        this.knownSlot = firstSlot;
        this.minSlot = firstSlot + 1;
        this.maxSlot = firstSlot + 2;
        this.bag = bag;
        this.cursor = bag.cursor();
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            if (values.tag(row) == RowFormat.WORD) {
                int group = groups[row];
                long value = values.word(row);
                TreeKeys.appendLong(TreeKeys.start(key, group), value);
                bag.add(key, diffs[row]);
                int stale = (value <= table.word(group, minSlot) ? KNOWS_MIN : 0)
                        | (value >= table.word(group, maxSlot) ? KNOWS_MAX : 0);
                table.setWord(group, knownSlot, table.word(group, knownSlot) & ~stale);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        boolean least = fold.kind() == AggregateKind.MIN;
        int flag = least ? KNOWS_MIN : KNOWS_MAX;
        int slot = least ? minSlot : maxSlot;
        long known = table.word(group, knownSlot);
        if ((known & flag) == 0) {
            if (!(least ? TreeKeys.seekFirst(cursor, group, key) : TreeKeys.seekLast(cursor, group, key))) {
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
