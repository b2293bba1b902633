package io.freshet.source.replica;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Padding;
import io.freshet.source.state.Overlay;
import io.freshet.storage.Spilled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows in a stretch of a table's places, as <i>parts</i> that each have one encoded value for every row: the keys, the tails,
 * and then each column that all the rows have. A tail is the rest of a row that was written after columns had been added.
 */
final class Stripe {
    private static final int KEYS = 0;
    private static final int TAILS = 1;
    private static final int FIRST_COLUMN = 2;

    /** @param starts where each value starts, and then where the last one ends */
    record Values(byte[] data, int[] starts, int longest) {
        static Values of(byte[] data, int count) {
            int[] starts = new int[count + 1];
            int at = 0;
            int longest = 0;
            for (int row = 1; row <= count; row++) {
                at = RowFormat.skip(data, at);
                starts[row] = at;
                longest = Math.max(longest, at - starts[row - 1]);
            }
            return new Values(data, starts, longest);
        }

        int mostBytesOf(int count) {
            return (int) Math.min(data.length, (long) count * longest);
        }

        Vector at(int[] rows, int count) {
            int[] chosen = new int[count];
            for (int i = 0; i < count; i++) {
                chosen[i] = starts[rows[i]];
            }
            Vector values = Vector.over(data, count);
            values.decode(chosen, count);
            return values;
        }

        Slice bytes(int row) {
            int start = RowFormat.payloadOffset(data, starts[row]);
            return new Slice(data, start, starts[row + 1] - start);
        }
    }

    private final int rows;
    private final IntFunction<byte[]> parts;
    private final @Nullable Values[] read;

    Stripe(int rows, int partCount, IntFunction<byte[]> parts) {
        this.rows = rows;
        this.parts = parts;
        this.read = new Values[partCount];
    }

    /** Reads rows and takes them apart. */
    static Stripe of(Spilled table, long from, long to) {
        RowBuilder part = new RowBuilder();
        List<Slice> rows = new ArrayList<>();
        table.scan(from, to, (key, row) -> {
            if (Overlay.rowOf(row) != null) {
                part.addBytes(key.data(), key.offset(), key.length());
                rows.add(row);
            }
        });
        List<byte[]> parts = new ArrayList<>(List.of(part.toBytes()));
        int[] taken = new int[rows.size()];
        for (boolean allGoOn = !rows.isEmpty(); allGoOn; ) {
            allGoOn = takeColumn(rows, taken, part.clear());
            parts.add(part.toBytes());
        }
        part.clear();
        for (int i = 0; i < taken.length; i++) {
            Slice row = rows.get(i);
            part.addBytes(row.data(), row.offset() + taken[i], row.length() - taken[i]);
        }
        parts.add(TAILS, part.toBytes());
        return new Stripe(taken.length, parts.size(), parts::get);
    }

    /** Says whether every row has another value. */
    private static boolean takeColumn(List<Slice> rows, int[] taken, RowBuilder column) {
        boolean allGoOn = true;
        for (int i = 0; i < taken.length; i++) {
            Slice row = rows.get(i);
            int at = row.offset() + taken[i];
            int length = RowFormat.skip(row.data(), at) - at;
            column.addEncoded(row.data(), at, length);
            taken[i] += length;
            allGoOn &= taken[i] < row.length();
        }
        return allGoOn;
    }

    int rows() {
        return rows;
    }

    List<byte[]> parts() {
        return IntStream.range(0, read.length).mapToObj(parts).toList();
    }

    Values keys() {
        return part(KEYS);
    }

    /** @param padding what the rows that lack the column have there */
    Values column(int column, Padding padding) {
        int width = read.length - FIRST_COLUMN;
        if (column < width) {
            return part(FIRST_COLUMN + column);
        }
        Values tails = part(TAILS);
        RowReader backfill = new RowReader().wrap(padding.backfill());
        RowReader tail = new RowReader();
        int[] inTail = {column - width};
        int[] inBackfill = {column - padding.firstWidth()};
        RowBuilder values = new RowBuilder();
        for (int row = 0; row < rows; row++) {
            Slice rest = tails.bytes(row);
            if (tail.wrap(rest.data(), rest.offset(), rest.length()).columns() > inTail[0]) {
                tail.project(inTail, values);
            } else {
                backfill.project(inBackfill, values);
            }
        }
        return Values.of(values.data(), rows);
    }

    private Values part(int index) {
        Values values = read[index];
        if (values == null) {
            values = Values.of(parts.apply(index), rows);
            read[index] = values;
        }
        return values;
    }
}
