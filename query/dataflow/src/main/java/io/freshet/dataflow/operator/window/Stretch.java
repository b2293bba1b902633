package io.freshet.dataflow.operator.window;

import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.WorkingMemory;
import io.freshet.dataflow.state.SortedBag;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive rows of a partition, with their counts.
 *
 * @param cut whether the partition goes on beyond them, away from the change
 */
record Stretch(RowBatch rows, boolean cut) {
    Stretch followedBy(Stretch next) {
        return new Stretch(RowBatch.concat(List.of(rows, next.rows)), false);
    }

    /** The number of its rows, counting every copy. */
    long copies() {
        long copies = 0;
        for (RowBatch.Cursor cursor = rows.cursor(); cursor.next(); ) {
            copies += cursor.diff();
        }
        return copies;
    }

    /** The least key after this one. */
    static ByteArrayList successorOf(ByteArrayList key) {
        ByteArrayList successor = new ByteArrayList(key);
        successor.add((byte) 0);
        return successor;
    }

    /** The entries from one key to another, both included. */
    static Stretch between(SortedBag.Cursor cursor, ByteArrayList from, ByteArrayList to, WorkingMemory memory) {
        RowBatch.Builder rows = RowBatch.builder();
        ByteArrayList key = new ByteArrayList();
        for (boolean more = cursor.seek(from); more; more = cursor.next()) {
            cursor.copyKey(key);
            if (compare(key, to) > 0) {
                break;
            }
            memory.addToBuffer(TreeKeys.rowLength(key) + (long) Integer.BYTES);
            TreeKeys.addRow(key, cursor.count(), rows);
        }
        return new Stretch(rows.build(), false);
    }

    /** At most {@code limit} of the partition's entries that come just before a key. The first one's key, if there is any, is left in {@code first}. */
    static Stretch before(
            SortedBag.Cursor cursor,
            int partition,
            ByteArrayList end,
            int limit,
            ByteArrayList first,
            WorkingMemory memory) {
        first.clear();
        int count = 0;
        boolean more = cursor.seekBefore(end) && cursor.prefix() == partition;
        for (; more && count < limit; more = cursor.previous() && cursor.prefix() == partition) {
            cursor.copyKey(first);
            count++;
        }
        return new Stretch(from(cursor, partition, first, count, memory).rows, more);
    }

    /** At most {@code limit} of the partition's entries that come just after a key. */
    static Stretch after(SortedBag.Cursor cursor, int partition, ByteArrayList start, int limit, WorkingMemory memory) {
        return from(cursor, partition, successorOf(start), limit, memory);
    }

    static int compare(ByteArrayList first, ByteArrayList second) {
        return Arrays.compareUnsigned(first.elements(), 0, first.size(), second.elements(), 0, second.size());
    }

    private static Stretch from(
            SortedBag.Cursor cursor, int partition, ByteArrayList start, int limit, WorkingMemory memory) {
        RowBatch.Builder rows = RowBatch.builder();
        ByteArrayList key = new ByteArrayList();
        boolean more = cursor.seek(start) && cursor.prefix() == partition;
        for (; more && rows.size() < limit; more = cursor.next() && cursor.prefix() == partition) {
            cursor.copyKey(key);
            memory.addToBuffer(TreeKeys.rowLength(key) + (long) Integer.BYTES);
            TreeKeys.addRow(key, cursor.count(), rows);
        }
        return new Stretch(rows.build(), more);
    }
}
