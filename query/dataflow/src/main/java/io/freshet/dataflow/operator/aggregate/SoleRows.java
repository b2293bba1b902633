package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One row, or none, in each entry of a table. Within a step its changes may come in any order, so the entry holds their sum, byte by byte. Once all
 * have come, that is the row. Its first bytes lie in the entry, and any others in a blob.
 */
final class SoleRows {
    static final int WORDS = 3;

    private static final int INLINE_BYTES = 2 * Long.BYTES;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final KeyedTable table;
    private final int columns;

    /** Its low half is the blob, and its high half the sum of the counts. The first bytes are in the next two. */
    private final int slot;

    private final Blobs blobs;
    private byte[] buffer = new byte[INLINE_BYTES + RowFormat.SLACK];

    SoleRows(KeyedTable table, int firstSlot, int columns) {
        this.table = table;
        this.columns = columns;
        this.slot = firstSlot;
        this.blobs = table.blobs(firstSlot);
    }

    /** Adds what follows the key of a packed row. */
    void add(int entry, PackedRows rows, int row, long diff) {
        int start = rows.start(row) + rows.keyLength(row);
        int length = rows.length(row) - rows.keyLength(row);
        for (int word = 0; word < 2 && length > word * Long.BYTES; word++) {
            // Packed rows have room after them.
            long bytes = (long) LONGS.get(rows.data(), start + word * Long.BYTES);
            int unused = Byte.SIZE * Math.max(0, (word + 1) * Long.BYTES - length);
            table.setWord(
                    entry, slot + 1 + word, table.word(entry, slot + 1 + word) + diff * (bytes << unused >>> unused));
        }
        if (length > INLINE_BYTES) {
            addRest(entry, rows.data(), start + INLINE_BYTES, length - INLINE_BYTES, diff);
        }
        table.setWord(entry, slot, table.word(entry, slot) + (diff << Integer.SIZE));
    }

    /** This and the rest are for entries whose changes have all come. */
    boolean has(int entry) {
        long count = table.word(entry, slot) >> Integer.SIZE;
        if (count >>> 1 != 0) {
            throw new IllegalStateException("a unique key has " + count + " rows");
        }
        return count == 1;
    }

    void append(int entry, RowBuilder out) {
        int blob = blobOf(entry);
        if (blob != StateStore.NONE) {
            buffer = ByteArrays.grow(buffer, INLINE_BYTES + blobs.length(blob));
            System.arraycopy(blobs.page(blob), blobs.start(blob), buffer, INLINE_BYTES, blobs.length(blob));
        }
        LONGS.set(buffer, 0, table.word(entry, slot + 1));
        LONGS.set(buffer, Long.BYTES, table.word(entry, slot + 2));
        out.addEncoded(buffer, 0, RowFormat.skip(buffer, 0, columns));
    }

    /** Frees the blob of an entry that has no row. */
    void release(int entry) {
        if (blobOf(entry) != StateStore.NONE) {
            blobs.remove(blobOf(entry));
            table.setWord(entry, slot, 0);
        }
    }

    private void addRest(int entry, byte[] bytes, int start, int length, long diff) {
        int blob = blobOf(entry);
        if (blob == StateStore.NONE || blobs.length(blob) < length) {
            byte[] longer = blob == StateStore.NONE ? new byte[length] : Arrays.copyOf(blobs.get(blob), length);
            int next = blobs.add(longer, 0, length);
            if (blob != StateStore.NONE) {
                blobs.remove(blob);
            }
            table.setWord(entry, slot, table.word(entry, slot) - blob + next);
            blob = next;
        }
        byte[] sums = blobs.page(blob);
        for (int i = 0, at = blobs.start(blob); i < length; i++) {
            sums[at + i] = (byte) (sums[at + i] + (int) diff * bytes[start + i]);
        }
    }

    private int blobOf(int entry) {
        return (int) table.word(entry, slot);
    }
}
