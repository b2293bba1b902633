package io.freshet.bench.data;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The rows of one table, each in a numbered slot. The slots of removed rows are used again; ids are not. */
public final class Rows {
    public static final int NO_SLOT = -1;

    private static final int PAGE_ROWS = 1 << 14;

    private final Table table;
    private final int width;
    private final List<int[]> pages = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private int slots;
    private int lastId;

    Rows(Table table) {
        this.table = table;
        this.width = table.columns().size();
    }

    public Table table() {
        return table;
    }

    /** How many slots have ever been used. Until a row is removed, that is the number of rows. */
    public int slots() {
        return slots;
    }

    public int nextId() {
        lastId = Math.incrementExact(lastId);
        return lastId;
    }

    /** Adds a row and returns its slot. */
    public int add(int... row) {
        int slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
        if (slot == pages.size() * PAGE_ROWS) {
            pages.add(new int[PAGE_ROWS * width]);
        }
        System.arraycopy(row, 0, page(slot), offset(slot), width);
        return slot;
    }

    public void remove(int slot) {
        freeSlots.add(slot);
    }

    public int get(int slot, Column column) {
        return page(slot)[offset(slot) + column.index()];
    }

    public void set(int slot, Column column, int value) {
        page(slot)[offset(slot) + column.index()] = value;
    }

    /** A copy of the row in a slot. */
    public int[] row(int slot) {
        return Arrays.copyOfRange(page(slot), offset(slot), offset(slot) + width);
    }

    /** The rows in slots {@code from} (inclusive) to {@code to}, in COPY's text format. */
    public String copyText(int from, int to) {
        StringBuilder text = new StringBuilder();
        for (int slot = from; slot < to; slot++) {
            table.appendLine(row(slot), text);
        }
        return text.toString();
    }

    private int[] page(int slot) {
        return pages.get(slot / PAGE_ROWS);
    }

    private int offset(int slot) {
        return slot % PAGE_ROWS * width;
    }
}
