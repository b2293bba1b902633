package io.freshet.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Joins a {@link PartCopy}'s chunks with its stream. A chunk comes only once the log has every commit that it saw, so the stream
 * is never the older of the two, and wins wherever it has touched a row.
 *
 * <p>Counted rows can't be told apart that way. All their chunks see one snapshot and the stream has exactly the commits that
 * it doesn't see, so the two only have to be added up.
 */
record Confluence(PartCopy copy, Rows rows) {
    private static final Slice OWED = Slice.of(new RowBuilder().addNull());

    /** What is known of a row, which may lack some values. */
    @Nullable
    Slice known(Slice key) {
        Slice whole = rows.get(copy.target(), key);
        return whole != null ? whole : rows.get(copy.partial(), key);
    }

    /**
     * Takes a change from the stream.
     *
     * @param row completed from what was {@link #known}
     * @param head the log's, before the change's transaction
     */
    void change(@Nullable Slice oldKey, Slice key, @Nullable Slice row, long head) {
        if (oldKey != null && (row == null || !key.equals(oldKey))) {
            rows.replace(copy.target(), oldKey, null);
            rows.replace(copy.partial(), oldKey, null);
            rows.replace(copy.gone(), oldKey, Slice.of(new RowBuilder().addWord(head)));
        }
        if (row != null) {
            boolean whole = Edits.canComplete(row, null);
            rows.replace(copy.target(), key, whole ? row : null);
            rows.replace(copy.partial(), key, whole ? null : row);
        }
    }

    void changeCounted(@Nullable Slice oldDigest, Slice digest, @Nullable Slice row) {
        if (oldDigest != null && !takeOne(copy.target(), oldDigest)) {
            addOne(copy.gone(), oldDigest, OWED);
        }
        if (row != null) {
            addOne(copy.target(), digest, row);
        }
    }

    /**
     * Takes a row from a chunk that sees every change up to a position.
     *
     * @param complete gives a partial row its values from another
     */
    void fill(Slice key, Slice row, long after, BinaryOperator<Slice> complete) {
        if (copy.part().counted()) {
            if (!takeOne(copy.gone(), key)) {
                addOne(copy.target(), key, row);
            }
        } else if (rows.get(copy.target(), key) == null && !wasDeletedAfter(after, key)) {
            Slice partial = rows.replace(copy.partial(), key, null);
            rows.write(copy.target(), key, null, partial == null ? row : complete.apply(partial, row));
        }
    }

    private boolean wasDeletedAfter(long position, Slice key) {
        Slice head = rows.get(copy.gone(), key);
        return head != null && RowFormat.word(head.data(), head.offset()) >= position;
    }

    private boolean takeOne(long tableId, Slice digest) {
        return rows.replace(tableId, Duplicates.last(digest, key -> rows.get(tableId, key) != null), null) != null;
    }

    private void addOne(long tableId, Slice digest, Slice row) {
        rows.write(tableId, Duplicates.next(digest, key -> rows.get(tableId, key) != null), null, row);
    }
}
