package io.freshet.dataflow.operator.band;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.RowIndex;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tally;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.function.ObjLongConsumer;

/**
 * Rows in order of their join key and a value. Sorting costs several times what hashing does, so a key's rows are only
 * hashed until they are first searched.
 */
final class Points {
    /** The sort key of an open lower bound. Those of values start with 1. */
    static final byte LEAST = 0;

    /** The sort key of an open upper bound. */
    static final byte GREATEST = 2;

    /** The sort key of an ERROR, which lies in every interval, so that the filter above can raise it. */
    static final byte ANYWHERE = 3;

    private final ValueOrder order;

    /** Each entry is a join key, a value and a row. */
    private final RowIndex unsorted;

    /** The keys whose rows are in {@link #sorted} instead. Every key that has an interval is here. */
    private final KeyedTable sortedKeys;

    /** Entries on their way from the one to the other. */
    private final Tally leaving;

    private final SortedBag sorted;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList anywhere = ByteArrayList.of(ANYWHERE);
    private final ByteArrayList key = new ByteArrayList();
    private final ByteArrayList value = new ByteArrayList();
    private final RowBuilder entry = new RowBuilder();
    private boolean everFailed;

    Points(int keyColumns, ValueOrder order, StateStore store) {
        this.order = order;
        this.unsorted = store.index(keyColumns);
        this.sortedKeys = store.table(0);
        this.leaving = store.tally();
        this.sorted = store.sortedBag();
        store.keep(tape -> everFailed = tape.flag(everFailed));
        this.cursor = sorted.cursor();
    }

    /** Replaces the contents of {@code out}, and says whether the value can match, as all but NULL can. */
    boolean sortKey(Vector values, int row, byte forError, ByteArrayList out) {
        out.clear();
        if (values.isError(row)) {
            out.add(forError);
        } else {
            order.appendSortKey(values, row, out);
        }
        return !values.isNull(row);
    }

    /** Hints that these entries are about to be added. */
    void prefetch(PackedRows entries, int count) {
        sortedKeys.makeRoom();
        unsorted.prefetchRows(entries.hashes(), entries.data(), entries.starts(), entries.ends(), count);
    }

    /** Adds an entry unless it has no key or that may have intervals, and says whether it did. */
    boolean addUnsorted(PackedRows entries, int row, long diff) {
        if (entries.keyLength(row) == 0
                || sortedKeys.find(entries.data(), entries.start(row), entries.keyLength(row), entries.hash(row))
                        != StateStore.NONE) {
            return false;
        }
        unsorted.addBlindly(
                entries.data(),
                entries.start(row),
                entries.keyLength(row),
                entries.length(row),
                entries.hash(row),
                diff);
        return true;
    }

    void addSorted(ByteArrayList group, ByteArrayList sortKey, byte[] row, int offset, int length, long diff) {
        everFailed |= sortKey.getByte(0) == ANYWHERE;
        TreeKeys.appendRow(start(group, sortKey), row, offset, length);
        sorted.add(key, diff);
    }

    /** Gives each entry, which ends with its row, and its count. */
    void between(
            ByteArrayList group,
            int hash,
            ByteArrayList low,
            ByteArrayList high,
            ObjLongConsumer<ByteArrayList> match) {
        sort(group, hash);
        scan(group, low, high, match);
        if (everFailed) {
            scan(group, anywhere, anywhere, match);
        }
    }

    /** Forgets a key that has no interval, if it has no sorted row either. */
    void release(ByteArrayList group, int hash) {
        int known = sortedKeys.find(group.elements(), 0, group.size(), hash);
        if (known != StateStore.NONE && !TreeKeys.hasStart(cursor, group, key)) {
            sortedKeys.remove(known);
        }
    }

    private void sort(ByteArrayList group, int hash) {
        sortedKeys.makeRoom();
        sortedKeys.findOrAdd(group.elements(), 0, group.size(), hash);
        for (int each = unsorted.first(group.elements(), 0, group.size(), hash);
                each != StateStore.NONE;
                each = unsorted.next(each)) {
            unsorted.appendRow(each, entry.clear());
            leaving.add(entry, unsorted.count(each));
        }
        for (long count = leaving.take(entry); count != 0; count = leaving.take(entry)) {
            unsorted.addBlindly(entry.data(), 0, group.size(), entry.length(), hash, -count);
            Vector point = Vector.over(entry.data(), 1);
            int rowAt = point.setEncoded(0, entry.data(), group.size());
            sortKey(point, 0, ANYWHERE, value);
            addSorted(group, value, entry.data(), rowAt, entry.length() - rowAt, count);
        }
    }

    private void scan(
            ByteArrayList group, ByteArrayList low, ByteArrayList high, ObjLongConsumer<ByteArrayList> match) {
        for (boolean more = cursor.seek(start(group, low)); more; more = cursor.next()) {
            cursor.copyKey(key);
            if (TreeKeys.compareStarts(key, 0, group) != 0 || TreeKeys.compareStarts(key, group.size(), high) > 0) {
                return;
            }
            match.accept(key, cursor.count());
        }
    }

    private ByteArrayList start(ByteArrayList group, ByteArrayList sortKey) {
        key.clear();
        key.addElements(0, group.elements(), 0, group.size());
        key.addElements(key.size(), sortKey.elements(), 0, sortKey.size());
        return key;
    }
}
