package io.freshet.bench.data;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The rows of one table, each in a numbered slot. The slots of removed rows are used again; ids are not. */
public final class Rows {
    public static final int NO_SLOT = -1;

    private final Table table;
    private final int width;
    private final PackedInts values;
    private final IntArrayList freeSlots = new IntArrayList();
    private int slots;
    private int lastId;

    Rows(Table table) {
        this.table = table;
        this.width = table.columns().size();
        this.values = new PackedInts(width);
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
        for (int column = 0; column < width; column++) {
            values.set(slot, column, mirror(row[column]));
        }
        return slot;
    }

    public void remove(int slot) {
        freeSlots.add(slot);
    }

    public int get(int slot, Column column) {
        return mirror(values.get(slot, column.index()));
    }

    public void set(int slot, Column column, int value) {
        values.set(slot, column.index(), mirror(value));
    }

    /** A copy of the row in a slot. */
    public int[] row(int slot) {
        int[] row = new int[width];
        for (int column = 0; column < width; column++) {
            row[column] = mirror(values.get(slot, column));
        }
        return row;
    }

    /** The rows in slots {@code from} (inclusive) to {@code to}, in COPY's text format. */
    public String copyText(int from, int to, Copy copy) {
        StringBuilder text = new StringBuilder();
        for (int slot = from; slot < to; slot++) {
            table.appendLine(row(slot), copy, text);
        }
        return text.toString();
    }

    /** Reverses the order of the negative numbers, so that {@link Format#NULL} is kept as -1, which takes no bits. */
    private static int mirror(int value) {
        return value < 0 ? value ^ Integer.MAX_VALUE : value;
    }
}
