package io.freshet.plan;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import java.util.Arrays;

/**
 * Completes the rows that were stored before some of a table's columns were added. It is immutable.
 *
 * @param firstWidth how many values every row has
 * @param backfill the encoded values of the columns after those
 */
public record Padding(int firstWidth, byte[] backfill) {
    /** For rows that are known to be complete. */
    public static final Padding NONE = new Padding(0, new byte[0]);

    public static Padding of(TableDef table) {
        RowBuilder values = new RowBuilder();
        table.backfill().forEach(value -> value.addTo(values));
        return new Padding(table.firstWidth(), values.toBytes());
    }

    /** The row itself if it is complete, and otherwise a completed copy in {@code scratch}. */
    public Slice apply(Slice row, RowBuilder scratch) {
        if (backfill.length == 0) {
            return row;
        }
        int end = row.offset() + row.length();
        int missing = 0;
        for (int at = RowFormat.skip(row.data(), row.offset(), firstWidth); at < end && missing < backfill.length; ) {
            at = RowFormat.skip(row.data(), at);
            missing = RowFormat.skip(backfill, missing);
        }
        if (missing == backfill.length) {
            return row;
        }
        scratch.clear().addEncoded(row.data(), row.offset(), row.length());
        return Slice.of(scratch.addEncoded(backfill, missing, backfill.length - missing));
    }

    /** Complete rows, without as many of their last values as {@link #apply} would put back. */
    public RowBatch strip(RowBatch rows) {
        if (backfill.length == 0) {
            return rows;
        }
        RowBatch.Builder stripped = RowBatch.builder();
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            int at = RowFormat.skip(entry.data(), entry.offset(), firstWidth);
            int end = entry.offset() + entry.length();
            for (int from = 0; !Arrays.equals(entry.data(), at, end, backfill, from, backfill.length); ) {
                at = RowFormat.skip(entry.data(), at);
                from = RowFormat.skip(backfill, from);
            }
            stripped.add(entry.diff(), entry.data(), entry.offset(), at - entry.offset());
        }
        return stripped.build();
    }

    public RowBatch apply(RowBatch rows) {
        if (backfill.length == 0) {
            return rows;
        }
        RowBatch.Builder padded = RowBatch.builder();
        RowBuilder scratch = new RowBuilder();
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            Slice row = apply(Slice.of(entry), scratch);
            padded.add(entry.diff(), row.data(), row.offset(), row.length());
        }
        return padded.build();
    }
}
