package io.freshet.dataflow.operator;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Sums the counts of equal rows during a step, and then gives out those that didn't cancel, oldest first. */
public final class Tally {
    private static final int COUNT = 0;
    private static final int LISTED = 1;
    private static final int KEPT_CAPACITY = 1 << 14;

    private final KeyedTable rows;
    private final IntArrayList order = new IntArrayList();
    private int taken;

    public Tally(StateStore store) {
        this.rows = store.table(2);
    }

    boolean isEmpty() {
        return order.isEmpty();
    }

    public void add(RowBuilder row, long diff) {
        add(row.data(), 0, row.length(), (int) Hashing.hash(row.data(), 0, row.length()), diff);
    }

    void add(byte[] row, int offset, int length, int hash, long diff) {
        int entry = rows.findOrAdd(row, offset, length, hash);
        rows.addWord(entry, COUNT, diff);
        if (rows.word(entry, LISTED) == 0) {
            rows.setWord(entry, LISTED, 1);
            order.add(entry);
        }
    }

    long count(byte[] row, int offset, int length, int hash) {
        int entry = isEmpty() ? StateStore.NONE : rows.find(row, offset, length, hash);
        return entry == StateStore.NONE ? 0 : rows.word(entry, COUNT);
    }

    /**
     * Takes the next row into {@code row} and returns its count, or returns 0 when the tally is empty again. Nothing may
     * be added in between.
     */
    public long take(RowBuilder row) {
        while (taken < order.size()) {
            int entry = order.getInt(taken++);
            long count = rows.word(entry, COUNT);
            if (count != 0) {
                rows.appendKey(entry, row.clear());
                return count;
            }
        }
        if (taken > 0) {
            rows.clear();
            order.clear();
            order.trim(KEPT_CAPACITY);
            taken = 0;
        }
        return 0;
    }
}
