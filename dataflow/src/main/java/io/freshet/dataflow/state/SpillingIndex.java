package io.freshet.dataflow.state;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An index that is hashed while it fits in memory. After that its keys move, a few at a time, into a bag in which each row
 * comes after its key's hash. All the rows of a key are in one of the two.
 */
final class SpillingIndex implements RowIndex, Spiller.Hashed, Tape.Part {
    /** So many take about 10 ms to move. */
    private static final int ROWS_MOVED_AT_ONCE = 16_384;

    private final HeapStore memory;
    private final Spiller spiller;
    private final PagedIndex hashed;
    private final SpillingBag bag;
    private final ByteArrayList entry = new ByteArrayList();

    /** The entry of a search of the bag is the complement of its place here. Joins that feed each other nest theirs. */
    private final List<Search> searches = new ArrayList<>();

    private int openSearches;
    private boolean moving;
    private boolean reportsKeys;

    /** The rows of one key in the bag. */
    private final class Search {
        final SortedBag.Cursor cursor = bag.cursor();
        final ByteArrayList start = new ByteArrayList();
        final ByteArrayList found = new ByteArrayList();

        boolean begin(byte[] key, int offset, int length, int hash) {
            return isOfKey(cursor.seek(encode(start, hash, key, offset, length)));
        }

        boolean isOfKey(boolean atEntry) {
            if (atEntry) {
                cursor.copyKey(found);
            }
            return atEntry
                    && found.size() >= start.size()
                    && Bytes.equal(found.elements(), 0, start.elements(), 0, start.size());
        }
    }

    SpillingIndex(HeapStore store, Spiller spiller) {
        this.memory = store.part();
        this.spiller = spiller;
        this.hashed = new PagedIndex(memory);
        this.bag = new SpillingBag(store, spiller);
        spiller.add(this);
    }

    @Override
    public void reportKeyChanges() {
        reportsKeys = true;
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        hashed.prefetch(hashes, count);
    }

    @Override
    public void prefetchRows(byte[] rows, int[] starts, int count) {
        // It comes before each batch of changes, when nobody holds an entry.
        if (moving && spiller.isUrgent()) {
            moveSome();
        }
        hashed.prefetchRows(rows, starts, count);
    }

    @Override
    public KeyChange add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        if (!moving || hashed.has(row, offset, keyLength, keyHash)) {
            return hashed.add(row, offset, keyLength, rowLength, keyHash, diff);
        }
        openSearches = 0;
        boolean had = reportsKeys && has(row, offset, keyLength, keyHash);
        bag.add(encode(entry, keyHash, row, offset, rowLength), diff);
        if (!reportsKeys) {
            return KeyChange.NEITHER;
        }
        if (!had) {
            return KeyChange.APPEARED;
        }
        return has(row, offset, keyLength, keyHash) ? KeyChange.NEITHER : KeyChange.VANISHED;
    }

    @Override
    public boolean has(byte[] key, int offset, int length, int hash) {
        return hashed.has(key, offset, length, hash) || (moving && spareSearch().begin(key, offset, length, hash));
    }

    @Override
    public int first(byte[] key, int offset, int length, int hash) {
        int first = hashed.first(key, offset, length, hash);
        return first == StateStore.NONE && moving && spareSearch().begin(key, offset, length, hash)
                ? ~openSearches++
                : first;
    }

    @Override
    public int next(int entry) {
        if (entry > 0) {
            return hashed.next(entry);
        }
        Search search = searches.get(~entry);
        if (search.isOfKey(search.cursor.next())) {
            return entry;
        }
        openSearches = ~entry;
        return StateStore.NONE;
    }

    @Override
    public long count(int entry) {
        return entry > 0 ? hashed.count(entry) : searches.get(~entry).cursor.count();
    }

    @Override
    public void appendRow(int entry, RowBuilder out) {
        if (entry > 0) {
            hashed.appendRow(entry, out);
        } else {
            ByteArrayList found = searches.get(~entry).found;
            out.addEncoded(found.elements(), Integer.BYTES, found.size() - Integer.BYTES);
        }
    }

    @Override
    public long hashedBytes() {
        return memory.bytes();
    }

    @Override
    public boolean isMoving() {
        return moving;
    }

    @Override
    public void startMoving() {
        moving = true;
    }

    @Override
    public void moveSome() {
        boolean more = !hashed.isEmpty();
        while (more) {
            hashed.drain(
                    ROWS_MOVED_AT_ONCE,
                    (hash, row, offset, length, count) -> bag.add(encode(entry, hash, row, offset, length), count));
            more = !hashed.isEmpty() && spiller.isUrgent();
        }
    }

    @Override
    public void transfer(Tape tape) {
        moving = tape.flag(moving);
        hashed.transfer(tape);
        bag.transfer(tape);
    }

    private Search spareSearch() {
        if (openSearches == searches.size()) {
            searches.add(new Search());
        }
        return searches.get(openSearches);
    }

    private static ByteArrayList encode(ByteArrayList out, int hash, byte[] bytes, int offset, int length) {
        out.size(Integer.BYTES);
        ByteBuffer.wrap(out.elements()).putInt(hash);
        out.addElements(Integer.BYTES, bytes, offset, length);
        return out;
    }
}
