package io.freshet.source.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An update's new row, given by how it differs from the old one: a header, and then each changed value after its column's number. Only
 * entries on their way to a {@link Projector} have them, from cluster version 8 on. No log does.
 */
public final class Patches {
    private static final byte[] HEADER = {RowFormat.PATCH_HEADER};

    private Patches() {}

    /** The changes of these columns between two plain rows, built in {@code scratch}, or null if the rows differ in width. */
    public static @Nullable Slice between(Slice oldRow, Slice newRow, BitSet columns, RowBuilder scratch) {
        scratch.clear().addEncoded(HEADER, 0, HEADER.length);
        int oldAt = oldRow.offset();
        int newAt = newRow.offset();
        for (int column = 0; oldAt < end(oldRow) && newAt < end(newRow); column++) {
            int oldEnd = RowFormat.skip(oldRow.data(), oldAt);
            int newEnd = RowFormat.skip(newRow.data(), newAt);
            if (columns.get(column) && !Arrays.equals(oldRow.data(), oldAt, oldEnd, newRow.data(), newAt, newEnd)) {
                scratch.addWord(column).addEncoded(newRow.data(), newAt, newEnd - newAt);
            }
            oldAt = oldEnd;
            newAt = newEnd;
        }
        return oldAt == end(oldRow) && newAt == end(newRow) ? Slice.of(scratch) : null;
    }

    public static boolean changesNothing(Slice patch) {
        return patch.length() == HEADER.length;
    }

    /** The new row itself, unless it is a patch. Then it is what that makes of the old row, built in {@code scratch}. */
    static Slice apply(Slice oldRow, Slice newRow, RowBuilder scratch) {
        byte[] patch = newRow.data();
        if (newRow.isEmpty() || patch[newRow.offset()] != RowFormat.PATCH_HEADER) {
            return newRow;
        }
        scratch.clear();
        int oldAt = oldRow.offset();
        int passed = 0;
        for (int at = newRow.offset() + HEADER.length; at < end(newRow); ) {
            int column = (int) RowFormat.word(patch, at);
            int value = RowFormat.skip(patch, at);
            at = RowFormat.skip(patch, value);
            int replaced = RowFormat.skip(oldRow.data(), oldAt, column - passed);
            scratch.addEncoded(oldRow.data(), oldAt, replaced - oldAt).addEncoded(patch, value, at - value);
            oldAt = RowFormat.skip(oldRow.data(), replaced);
            passed = column + 1;
        }
        return Slice.of(scratch.addEncoded(oldRow.data(), oldAt, end(oldRow) - oldAt));
    }

    private static int end(Slice row) {
        return row.offset() + row.length();
    }
}
