package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowFormat;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way back for an index that has been set aside in a file, though it would fit on the heap. Once it proves {@linkplain Use busy}, its files are
 * copied into a hashed index, a few rows between passes. The bag goes on serving meanwhile, so the copy can be dropped at any time. The
 * bag's latest changes are added last.
 */
final class Rehashing implements Tape.Part {
    /** Hashing so many rows costs about what one search or change loses by going to the bag. */
    private static final int ROWS_A_USE = 16;

    /** A pass with many searches is long anyway, and is likely to be followed by more. */
    private static final int ROWS_COPIED_PER_SEARCH = 4;

    /** A minute or two under load. */
    private static final int PASSES_TO_HALVE_USES = 4096;

    /** The bag's latest changes are hashed all at once. If they have over this share of a big structure's size, they go to a file first. */
    private static final int MOST_DRAINED_SHARE = 4;

    private final HeapStore store;
    private final Spiller spiller;
    private final SpillingBag bag;
    private final int keyColumns;
    private final Use use;

    private boolean isSetAside;

    /** What it took on the heap, or would have, when it was set aside. */
    private long leftBytes;

    private long uses;
    private long searchesOfPass;
    private int passes;
    private @Nullable Copy copy;

    Rehashing(HeapStore store, Spiller spiller, SpillingBag bag, int keyColumns) {
        this.store = store;
        this.spiller = spiller;
        this.bag = bag;
        this.keyColumns = keyColumns;
        this.use = spiller.newUse(Use.STRUCTURE_SPAN_NANOS);
    }

    /** Says that all the index's rows are now in the bag, and what they take if they are hashed. */
    void begin(long hashedBytes) {
        isSetAside = !spiller.isBig(hashedBytes);
        leftBytes = hashedBytes;
        uses = 0;
        searchesOfPass = 0;
    }

    boolean isSetAside() {
        return isSetAside;
    }

    /** What the index gains by being hashed, whether it is or not. */
    Use use() {
        return use;
    }

    void countSearches(int count) {
        use.add(count, Use.SEARCH_NANOS);
        uses += count;
        searchesOfPass += count;
    }

    void countChanges(int count) {
        use.add(count, Use.CHANGE_NANOS);
        uses += count;
    }

    /**
     * Copies some rows if that is due, while no operator is at work, and says whether it did.
     *
     * @param whenWhole takes the copy once it has all the rows, and the bag none
     */
    boolean advance(Consumer<PagedIndex> whenWhole) {
        long rows = Math.max(Spiller.Hashed.ROWS_MOVED_BETWEEN_PASSES, ROWS_COPIED_PER_SEARCH * searchesOfPass);
        searchesOfPass = 0;
        uses /= ++passes % PASSES_TO_HALVE_USES == 0 ? 2 : 1;
        Copy going = dueCopy();
        if (going == null || !spiller.takeTurnToRehash()) {
            return false;
        }
        going.takeFromFiles(rows);
        if (spiller.isBig(going.memory.bytes())) {
            discard();
        } else if (going.unread == null) {
            bag.drainChanges((string, count) -> going.add(string.elements(), string.size(), count));
            isSetAside = false;
            copy = null;
            whenWhole.accept(going.rows);
        }
        return true;
    }

    /** The index stays in its bag for good. */
    @Override
    public void discard() {
        isSetAside = false;
        dropCopy();
    }

    /** An unfinished copy is not saved. */
    @Override
    public void transfer(Tape tape) {
        isSetAside = tape.flag(isSetAside);
        uses = tape.word(uses);
        leftBytes = tape.word(leftBytes);
        use.transfer(tape);
    }

    private @Nullable Copy dueCopy() {
        boolean hasManyChanges = spiller.isBig(MOST_DRAINED_SHARE * bag.changedBytes());
        if (copy != null && (copy.shape != bag.shape() || hasManyChanges)) {
            dropCopy();
        }
        long entries = bag.files().entries();
        if (copy == null && (uses * ROWS_A_USE <= entries || bag.isWritingChanges() || hasManyChanges)) {
            return null;
        }
        long expectedBytes = FileSet.sum(bag.files().all(), CachedFile::bytes) + entries * PagedIndex.BYTES_A_ROW;
        if (copy == null && Math.max(expectedBytes, leftBytes) > spiller.limitToReturn(use)) {
            return null;
        }
        if (!spiller.hasRoomFor(copy == null ? expectedBytes : 0)) {
            dropCopy();
            uses = 0;
        } else if (copy == null) {
            copy = new Copy();
        }
        return copy;
    }

    private void dropCopy() {
        if (copy != null) {
            copy.memory.account(-copy.memory.bytes());
            copy = null;
        }
    }

    private final class Copy {
        final HeapStore memory = store.subtotal();
        final PagedIndex rows = new PagedIndex(memory);
        final int shape = bag.shape();

        /** At the files' next entry, if they have any more. */
        @Nullable
        LayerCursor unread;

        Copy() {
            LayerCursor files = bag.files().all().isEmpty() ? null : bag.sumOfFiles();
            unread = files != null && files.seek(new ByteArrayList()) ? files : null;
        }

        void takeFromFiles(long count) {
            for (long left = count; left > 0 && unread != null; left--) {
                add(unread.key, unread.length, unread.count);
                unread = unread.next() ? unread : null;
            }
        }

        /** Takes a string of {@link KeySearch}'s. */
        void add(byte[] string, int length, long count) {
            int keyLength = RowFormat.skip(string, KeySearch.ROW_AT, keyColumns) - KeySearch.ROW_AT;
            int hash = LayerCursor.prefixOf(string, length);
            Check.that(hash == (int) Hashing.hash(string, KeySearch.ROW_AT, keyLength), "a row has lost its key");
            rows.addBlindly(string, KeySearch.ROW_AT, keyLength, length - KeySearch.ROW_AT, hash, count);
        }
    }
}
