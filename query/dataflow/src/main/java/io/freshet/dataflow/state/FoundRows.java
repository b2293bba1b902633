package io.freshet.dataflow.state;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The only rows of the keys that have been sought in a bag since it last changed. Joins that share an index mostly seek the same
 * keys in a pass, and a search of the bag costs several times one of these.
 */
final class FoundRows {
    private static final long MOST_BYTES = Sizes.of(1 << 20, 2048);
    private static final int LONGEST_ROW = 256;

    /** Its entries are this and a record. So they are neither an index's own, nor the small negative ones of its searches. */
    private static final int FIRST_ENTRY = Integer.MIN_VALUE;

    private final HeapStore memory;
    private final PagedIndex rows;
    private final ByteArrayList row = new ByteArrayList(0);
    private final LongArrayList unknown = new LongArrayList(0);

    FoundRows(HeapStore store) {
        this.memory = store.subtotal();
        this.rows = new PagedIndex(memory);
    }

    static boolean isEntry(int entry) {
        return entry < FIRST_ENTRY / 2;
    }

    /** Those of the hashes that it has no row for. The list is valid until the next call. */
    LongArrayList unknownAmong(long[] hashes, int count) {
        unknown.clear();
        for (int i = 0; i < count; i++) {
            if (!rows.mayHave((int) hashes[i])) {
                unknown.add(hashes[i]);
            }
        }
        return unknown;
    }

    /** The key's entry, or {@link StateStore#NONE} if it has to be sought. */
    int find(byte[] key, int offset, int length, int hash) {
        int record = rows.first(key, offset, length, hash);
        return record == StateStore.NONE ? StateStore.NONE : FIRST_ENTRY + record;
    }

    /** Whether the row that a search has found may be given to {@link #keepIfAlone}. */
    boolean hasRoomFor(KeySearch search) {
        return search.found().length <= LONGEST_ROW && memory.bytes() < MOST_BYTES;
    }

    /** Moves a search on from its first row. Gives that row's entry if it was the key's last, or else {@link StateStore#NONE}. */
    int keepIfAlone(KeySearch search, int hash) {
        search.found().copyKey(row);
        long count = search.found().count;
        if (search.next()) {
            return StateStore.NONE;
        }
        return FIRST_ENTRY + rows.addKey(row.elements(), KeySearch.ROW_AT, row.size() - KeySearch.ROW_AT, hash, count);
    }

    long count(int entry) {
        return rows.count(entry - FIRST_ENTRY);
    }

    void appendRow(int entry, RowBuilder out) {
        rows.appendRow(entry - FIRST_ENTRY, out);
    }

    /** Nobody may hold an entry. */
    void forget() {
        if (!rows.isEmpty()) {
            rows.discard();
        }
    }
}
