package io.freshet.postgres.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import org.jspecify.annotations.Nullable;

/**
 * Changes as logical decoding gives them, which is without old rows. They are packed like {@link Changes}, but where
 * the old row would be there is the old key, or nothing for an insert. The new row may have {@link #UNCHANGED} values.
 */
public final class Edits {
    /** Stands for a value that PostgreSQL keeps out of line, and did not send because the update left it alone. */
    private static final byte[] UNCHANGED = {11, 0, 0, 0, 0};

    private Edits() {}

    public static void insert(RowBuilder out, long tableId, Slice key, Slice row) {
        Changes.append(out, tableId, key, null, row);
    }

    public static void update(RowBuilder out, long tableId, Slice oldKey, Slice key, Slice row) {
        Changes.append(out, tableId, key, oldKey, row);
    }

    public static void delete(RowBuilder out, long tableId, Slice key) {
        Changes.append(out, tableId, key, key, null);
    }

    /** Adds the mark of an unchanged value to a row. It is an error value with no bytes, which no real one is. */
    public static void addUnchanged(RowBuilder row) {
        row.addEncoded(UNCHANGED, 0, UNCHANGED.length);
    }

    /** The row with its unchanged values taken from the old one: itself, or a copy in {@code scratch}. */
    static Slice complete(Slice row, Slice oldRow, RowBuilder scratch) {
        byte[] data = row.data();
        int copied = row.offset();
        int end = row.offset() + row.length();
        scratch.clear();
        for (int at = row.offset(), column = 0; at < end; at = RowFormat.skip(data, at), column++) {
            if (RowFormat.tag(data, at) == RowFormat.ERROR && RowFormat.payloadLength(data, at) == 0) {
                int old = RowFormat.skip(oldRow.data(), oldRow.offset(), column);
                scratch.addEncoded(data, copied, at - copied);
                scratch.addEncoded(oldRow.data(), old, RowFormat.skip(oldRow.data(), old) - old);
                copied = at + UNCHANGED.length;
            }
        }
        return copied == row.offset() ? row : Slice.of(scratch.addEncoded(data, copied, end - copied));
    }

    /** Whether {@link #complete} can be called with this old row, or null for none. */
    static boolean canComplete(Slice row, @Nullable Slice oldRow) {
        byte[] data = row.data();
        int oldAt = oldRow == null ? 0 : oldRow.offset();
        for (int at = row.offset(); at < row.offset() + row.length(); at = RowFormat.skip(data, at)) {
            if (oldRow != null && oldAt < oldRow.offset() + oldRow.length()) {
                oldAt = RowFormat.skip(oldRow.data(), oldAt);
            } else if (RowFormat.tag(data, at) == RowFormat.ERROR && RowFormat.payloadLength(data, at) == 0) {
                return false;
            }
        }
        return true;
    }
}
