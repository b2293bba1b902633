package io.freshet.source.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over changes of rows, which are packed end to end. A change is four {@link RowFormat} values: the table's id,
 * the canonical key, the old row or NULL, and the new row or NULL. It takes no schema to apply, undo or filter one.
 */
public final class Changes {
    private final byte[] data;
    private final int end;
    private int tableAt;
    private int keyAt;
    private int oldAt;
    private int newAt;
    private int nextAt;

    /** Takes one change. The slices are valid only during the call. */
    @FunctionalInterface
    public interface Visitor {
        void visit(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow);
    }

    /** A cursor that stands before the change at {@code start}. */
    public Changes(byte[] data, int start, int end) {
        this.data = data;
        this.nextAt = start;
        this.end = end;
    }

    public static Changes of(byte[] data) {
        return new Changes(data, 0, data.length);
    }

    /** Adds a change to those in {@code out}. */
    public static void append(RowBuilder out, long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        out.addWord(tableId);
        append(out, key);
        append(out, oldRow);
        append(out, newRow);
    }

    /** Moves to the next change, if there is one. */
    public boolean next() {
        if (nextAt >= end) {
            return false;
        }
        tableAt = nextAt;
        keyAt = RowFormat.skip(data, tableAt);
        oldAt = RowFormat.skip(data, keyAt);
        newAt = RowFormat.skip(data, oldAt);
        nextAt = RowFormat.skip(data, newAt);
        return true;
    }

    /** Where the change begins in its array. */
    public int start() {
        return tableAt;
    }

    public int length() {
        return nextAt - tableAt;
    }

    public long tableId() {
        return RowFormat.word(data, tableAt);
    }

    public Slice key() {
        return bytesAt(keyAt);
    }

    public @Nullable Slice oldRow() {
        return data[oldAt] == RowFormat.NULL ? null : bytesAt(oldAt);
    }

    public @Nullable Slice newRow() {
        return data[newAt] == RowFormat.NULL ? null : bytesAt(newAt);
    }

    /** Visits the remaining changes. */
    public void forEach(Visitor visitor) {
        while (next()) {
            visitor.visit(tableId(), key(), oldRow(), newRow());
        }
    }

    /** Visits the changes that undo the remaining ones: last first, with the old and new rows swapped. */
    public void forEachInverse(Visitor visitor) {
        IntArrayList starts = new IntArrayList();
        while (next()) {
            starts.add(tableAt);
        }
        while (!starts.isEmpty()) {
            nextAt = starts.popInt();
            next();
            visitor.visit(tableId(), key(), newRow(), oldRow());
        }
    }

    private Slice bytesAt(int at) {
        return new Slice(data, RowFormat.payloadOffset(data, at), RowFormat.payloadLength(data, at));
    }

    private static void append(RowBuilder out, @Nullable Slice bytes) {
        if (bytes == null) {
            out.addNull();
        } else {
            out.addBytes(bytes.data(), bytes.offset(), bytes.length());
        }
    }
}
