package io.freshet.connect.api;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import org.jspecify.annotations.Nullable;

/**
 * Puts for a stream in which one key may come by several lanes, such as partitions, that have no common order. The lane that has the
 * key's latest time decides, by its last put. So the outcome is the same however the lanes are interleaved.
 *
 * <p>A stored row has its stamp, which is that lane and time, after its columns. A deleted key's stamp is kept in a table of its own.
 */
public final class StampedEdits {
    /** The lane of a key whose latest time two lanes have. Its row fails until a later one comes. */
    public static final long TIED = -1;

    /** Says of a {@linkplain #putPartial partial put} that every earlier one of its key in its lane has been read. */
    public static final long UNBROKEN = -1;

    /** No {@linkplain Keys key} starts with two NULLs. */
    private static final int MARK_BYTES = 2;

    private StampedEdits() {}

    /** Gives the key this row, or with null none. Values that are marked as unchanged come from the stored row. */
    public static void put(RowBuilder out, long tableId, Slice key, @Nullable Slice row, long lane, long time) {
        Changes.append(out, tableId, key, Slice.of(stamp(lane, time)), row);
    }

    /**
     * The same, from cluster version 8, for a stream that leaves unchanged values out. Such a value comes from the key's latest put that
     * has it, in whichever lane, and fails if a put that was never read may have changed it.
     *
     * @param offset its place in its lane
     * @param unbrokenFrom {@link #UNBROKEN}, or else that holds only after a put of the key at this place or a later one
     */
    public static void putPartial(
            RowBuilder out,
            long tableId,
            Slice key,
            @Nullable Slice row,
            long lane,
            long time,
            long offset,
            long unbrokenFrom) {
        Changes.append(
                out, tableId, key, Slice.of(stamp(lane, time).addWord(offset).addWord(unbrokenFrom)), row);
    }

    private static RowBuilder stamp(long lane, long time) {
        return new RowBuilder().addNull().addNull().addWord(lane).addWord(time);
    }

    /** The lane and the time of an edit with this old key, and what more a partial one has; or null if it is of another kind. */
    public static @Nullable Slice stampIn(@Nullable Slice oldKey) {
        return oldKey != null
                        && oldKey.length() > MARK_BYTES
                        && oldKey.data()[oldKey.offset()] == RowFormat.NULL
                        && oldKey.data()[oldKey.offset() + 1] == RowFormat.NULL
                ? new Slice(oldKey.data(), oldKey.offset() + MARK_BYTES, oldKey.length() - MARK_BYTES)
                : null;
    }

    /** The table that has the stamps of the deleted keys. It has no definition, but must be among the {@link Description#parts}. */
    public static long tombstonesOf(long tableId) {
        return -tableId;
    }

    /** Adds a row that fails whatever reads it. */
    public static RowBuilder addFailed(RowBuilder row, TableDef table, String reason) {
        SqlError error =
                new SqlError(SqlState.DATA_EXCEPTION, "table " + table.qualifiedName() + " has a key " + reason);
        table.columns().forEach(_ -> row.addError(error));
        return row;
    }
}
