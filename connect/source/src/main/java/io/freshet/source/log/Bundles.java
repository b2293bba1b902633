package io.freshet.source.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rows of an append table that are stored as one. Logs, maps, spills and checkpoints then do their work once for a hundred records, and only a
 * {@link Projector}, expiry and readers of the log look inside. A bundle is its header, a byte that counts its rows, and each row as a value of bytes. It is kept
 * under the key of its first row, and can lose rows but gain none. See journal/append-tables.md.
 */
public final class Bundles {
    private static final int MOST_ROWS = 127;
    private static final int MOST_BYTES = 4 << 10;

    /** A reader gets all of a bundle, so a long row is left by itself, where its unread values can be dropped. */
    private static final int MOST_ROW_BYTES = 512;

    private static final int COUNT_AT = 1 + Integer.BYTES;

    /** A {@link Projector} counts on the rows that stay under a key keeping their order. */
    private static final Comparator<Slice> AS_STORED = Comparator.comparingInt(Slice::offset);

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
    static @Nullable Slice of(List<Slice> rows) {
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

    /**
     * Adds the changes that leave only these of {@link #rowsOf} a stored row, which are given in the order in which they will go. They are cut into bundles of two,
     * four, eight times as many as went, and so on. So however they trickle out, each is written again only a few times.
     */
    public static void shrink(RowBuilder changes, long tableId, Slice key, Slice stored, List<Slice> staying) {
        int size = 2 * (count(stored) - staying.size());
        int end = Math.min(size, staying.size());
        Changes.append(
                changes,
                tableId,
                key,
                stored,
                of(staying.stream().limit(end).sorted(AS_STORED).toList()));
        while (end < staying.size()) {
            int start = end;
            size *= 2;
            end = Math.min(start + size, staying.size());
            // What is left under the old key has fewer rows than any of these numbers, so it will never give the same.
            RowBuilder newKey = new RowBuilder()
                    .addEncoded(key.data(), key.offset(), key.length())
                    .addWord(end);
            Changes.append(changes, tableId, Slice.of(newKey), null, of(staying.subList(start, end)));
        }
    }

    /** Visits one transaction's changes as those of single rows, without the rows that {@link #shrink} has only moved. Their keys mean nothing. */
    public static void unpack(Changes changes, Changes.Visitor visitor) {
        record Row(long tableId, Slice values) {}
        Map<Row, Integer> leaving = new LinkedHashMap<>();
        changes.forEach((tableId, key, oldRow, newRow) -> {
            boolean wasOne = oldRow != null && isOne(oldRow);
            if (!wasOne && (oldRow != null || newRow == null)) {
                visitor.visit(tableId, key, oldRow, newRow);
                return;
            }
            rowsOf(oldRow).forEach(row -> leaving.merge(new Row(tableId, row), 1, Integer::sum));
            for (Slice row : rowsOf(newRow)) {
                if (leaving.isEmpty() || leaving.getOrDefault(new Row(tableId, row), 0) == 0) {
                    visitor.visit(tableId, key, null, row);
                } else {
                    leaving.merge(new Row(tableId, row), -1, Integer::sum);
                }
            }
        });
        leaving.forEach((row, count) -> {
            for (int i = 0; i < count; i++) {
                visitor.visit(row.tableId(), Slice.EMPTY, row.values(), null);
            }
        });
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
