package io.freshet.source.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of an append table that are stored as one. Logs, maps, spills and checkpoints then do their work once for a hundred records, and only a
 * {@link Projector} and expiry look inside. A bundle is its header, a byte that counts its rows, and each row as a value of bytes. It is kept
 * under the key of its first row, and can lose rows but gain none. See journal/append-tables.md.
 */
public final class Bundles {
    private static final int MOST_ROWS = 127;
    private static final int MOST_BYTES = 4 << 10;

    /** A reader gets all of a bundle, so a long row is left by itself, where its unread values can be dropped. */
    private static final int MOST_ROW_BYTES = 512;

    private static final int COUNT_AT = 1 + Integer.BYTES;

    /** Sees rows that stay valid for as long as the stored one does. */
    public interface Visitor {
        void visit(byte[] data, int offset, int length);
    }

    private Bundles() {}

    public static boolean isOne(Slice stored) {
        return !stored.isEmpty() && stored.data()[stored.offset()] == RowFormat.BUNDLE_HEADER;
    }

    /** How many rows a stored one stands for. */
    public static int count(@Nullable Slice stored) {
        return stored == null ? 0 : isOne(stored) ? stored.data()[stored.offset() + COUNT_AT] : 1;
    }

    /** Visits the rows that a stored one stands for. */
    public static void forEach(Slice stored, Visitor visitor) {
        byte[] data = stored.data();
        if (!isOne(stored)) {
            visitor.visit(data, stored.offset(), stored.length());
            return;
        }
        for (int at = stored.offset() + COUNT_AT + 1;
                at < stored.offset() + stored.length();
                at = RowFormat.skip(data, at)) {
            visitor.visit(data, RowFormat.payloadOffset(data, at), RowFormat.payloadLength(data, at));
        }
    }

    public static List<Slice> rowsOf(@Nullable Slice stored) {
        List<Slice> rows = new ArrayList<>(count(stored));
        if (stored != null) {
            forEach(stored, (data, offset, length) -> rows.add(new Slice(data, offset, length)));
        }
        return rows;
    }

    /** What is stored for these rows, which fit one bundle: nothing, a plain row or a bundle. */
    public static @Nullable Slice of(List<Slice> rows) {
        if (rows.size() <= 1) {
            return rows.isEmpty() ? null : rows.getFirst();
        }
        RowBuilder bundle =
                new RowBuilder(MOST_BYTES + MOST_ROW_BYTES).addEncoded(new byte[COUNT_AT + 1], 0, COUNT_AT + 1);
        rows.forEach(row -> bundle.addBytes(row.data(), row.offset(), row.length()));
        ByteBuffer.wrap(bundle.data())
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(RowFormat.BUNDLE_HEADER)
                .putInt(bundle.length() - COUNT_AT)
                .put((byte) rows.size());
        return Slice.of(bundle);
    }

    /** Copies changes, with those of one table as bundles. Those must be inserts, under keys that nobody looks up. */
    public static void pack(Changes changes, long tableId, RowBuilder out) {
        List<Slice> rows = new ArrayList<>(MOST_ROWS);
        Slice key = Slice.EMPTY;
        int bytes = 0;
        while (changes.next()) {
            Slice row = changes.newRow();
            if (changes.tableId() != tableId || row == null || row.length() > MOST_ROW_BYTES) {
                Changes.append(out, changes.tableId(), changes.key(), changes.oldRow(), row);
                continue;
            }
            key = rows.isEmpty() ? changes.key() : key;
            rows.add(row);
            bytes += row.length() + 1;
            if (rows.size() == MOST_ROWS || bytes >= MOST_BYTES) {
                Changes.append(out, tableId, key, null, of(rows));
                rows.clear();
                bytes = 0;
            }
        }
        if (!rows.isEmpty()) {
            Changes.append(out, tableId, key, null, of(rows));
        }
    }
}
