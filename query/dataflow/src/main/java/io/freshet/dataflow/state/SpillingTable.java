package io.freshet.dataflow.state;

import io.freshet.core.Hashing;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A table whose entries can all be moved into a bag. There an entry is a row of its key, id, words and blobs. A search takes it
 * back, and retracts that row, so the entries that are in use gather in memory again.
 */
final class SpillingTable extends PagedTable implements Spiller.Hashed {
    private static final int CALLS_BETWEEN_LOOKS = Sizes.of(256, 2);
    private static final int TIMES_USUAL_LIMIT = 4;

    private final HeapStore memory;
    private final Spiller spiller;
    private final SpillingBag bag;
    private final KeySearch search;
    private final Use use;

    /** For each slot, the blobs that it refers to, if any. */
    private final @Nullable Blobs[] blobsOfSlot;

    private final List<Runnable> beforeMoves = new ArrayList<>();
    private final List<IntUnaryOperator> beforeEachMove = new ArrayList<>();
    private final IntArrayList freeIds = new IntArrayList(0);
    private final LongArrayList absent = new LongArrayList(0);
    private final RowBuilder row = new RowBuilder();
    private final ByteArrayList string = new ByteArrayList(0);
    private int calls;
    private int sizeAfterMove;
    private int lastId;
    private long inBag;
    private boolean moving;

    /** @param memory a part of {@code store} for this table alone */
    SpillingTable(HeapStore store, HeapStore memory, int words, Spiller spiller) {
        super(memory, words, true);
        this.memory = memory;
        this.spiller = spiller;
        this.bag = new SpillingBag(store, spiller, BagKind.HASHED);
        this.search = new KeySearch(bag);
        this.use = spiller.newUse(Use.STRUCTURE_SPAN_NANOS);
        this.blobsOfSlot = new Blobs[words];
        spiller.add(this);
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        super.prefetch(hashes, count);
        use.add(count, Use.SEARCH_NANOS + 2 * Use.CHANGE_NANOS);
        if (inBag > 0) {
            absent.clear();
            for (int i = 0; i < count; i++) {
                if (!hasHash((int) hashes[i])) {
                    absent.add(hashes[i]);
                }
            }
            bag.prefetch(absent.elements(), absent.size(), true);
        }
    }

    @Override
    public int find(byte[] key, int offset, int length, int hash) {
        int entry = super.find(key, offset, length, hash);
        return entry == StateStore.NONE && inBag > 0 && search.begin(key, offset, length, hash)
                ? takeBack(search.found(), length, hash)
                : entry;
    }

    @Override
    public void remove(int entry) {
        if (storedId(entry) != StateStore.NONE) {
            freeIds.add(storedId(entry));
        }
        super.remove(entry);
    }

    @Override
    public int id(int entry) {
        if (storedId(entry) == StateStore.NONE) {
            setStoredId(entry, freeIds.isEmpty() ? newId() : freeIds.popInt());
        }
        return storedId(entry);
    }

    @Override
    public Blobs blobs(int... slots) {
        Blobs blobs = super.blobs(slots);
        for (int slot : slots) {
            blobsOfSlot[slot] = blobs;
        }
        return blobs;
    }

    @Override
    public void beforeMoves(Runnable listener) {
        beforeMoves.add(listener);
    }

    @Override
    public void beforeEachMove(IntUnaryOperator listener) {
        beforeEachMove.add(listener);
    }

    @Override
    public void makeRoom() {
        // An operator may add entries for a long time without giving a row, and so without passing a checkpoint.
        if (++calls % CALLS_BETWEEN_LOOKS == 0) {
            spiller.relieve();
        }
        // Moving within a step makes its flush search for every entry, so a small step leaves it to the pause that
        // follows.
        if (moving && (size() - sizeAfterMove > ROWS_MOVED_AT_ONCE || spiller.isUrgent())) {
            move(ROWS_MOVED_PER_ROW * ROWS_MOVED_AT_ONCE);
        }
    }

    @Override
    public long hashedBytes() {
        return isEmpty() ? 0 : memory.bytes();
    }

    @Override
    public boolean isMoving() {
        return moving;
    }

    @Override
    public void startMoving() {
        moving = true;
        sizeAfterMove = size();
    }

    @Override
    public boolean moveSome() {
        move(ROWS_MOVED_BETWEEN_PASSES);
        return true;
    }

    /** An entry that has moved costs a search and two changes when it is next used, where an index's row costs nothing. */
    @Override
    public double limitBytes() {
        return spiller.isFilling() || spiller.isInBurst()
                ? spiller.limitOfHashed()
                : spiller.limitAtRest(use, 1, TIMES_USUAL_LIMIT);
    }

    @Override
    public void fillEnded() {
        if (spiller.wasLoaded()) {
            return;
        }
        use.forget();
        if (!moving
                && hashedBytes() > spiller.limitAtRest(use, 1, TIMES_USUAL_LIMIT)
                && spiller.maySort(hashedBytes())) {
            sortAllIntoFile();
        }
    }

    /** This is quicker than moving the entries one by one, and leaves nothing to merge. */
    private void sortAllIntoFile() {
        beforeMoves.forEach(Runnable::run);
        RowLog log = new RowLog(memory);
        forEachEntry(entry -> {
            var _ = tellOfMove(entry);
            int hash = takeRow(entry);
            if (!log.add(hash, row.data(), 0, 0, row.length(), 1)) {
                bag.add(KeySearch.encode(string, hash, row.data(), 0, row.length()), 1);
            }
        });
        inBag += size();
        clear();
        moving = false;
        bag.addAsFile(log);
        log.clear();
    }

    private void move(int rows) {
        beforeMoves.forEach(Runnable::run);
        do {
            for (int left = rows; left > 0 && !isEmpty(); left--) {
                int entry = any();
                left -= tellOfMove(entry);
                moveEntry(entry);
            }
        } while (!isEmpty() && spiller.isUrgent());
        sizeAfterMove = size();
        if (isEmpty()) {
            clear();
            moving = false;
        }
    }

    @Override
    public void discard() {
        super.discard();
        bag.discard();
        moving = false;
    }

    @Override
    public void transfer(Tape tape) {
        super.transfer(tape);
        bag.transfer(tape);
        use.transfer(tape);
        inBag = tape.word(inBag);
        lastId = tape.number(lastId);
        tape.numbers(freeIds);
    }

    private int newId() {
        if (lastId == Integer.MAX_VALUE - 1) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "one operator has over 2 billion groups in one key range");
        }
        return ++lastId;
    }

    /** Returns how many rows the listeners have moved on the entry's account. */
    private int tellOfMove(int entry) {
        int rows = 0;
        for (int i = 0; i < beforeEachMove.size(); i++) {
            rows += beforeEachMove.get(i).applyAsInt(entry);
        }
        return rows;
    }

    private void moveEntry(int entry) {
        int hash = takeRow(entry);
        super.remove(entry);
        inBag++;
        bag.add(KeySearch.encode(string, hash, row.data(), 0, row.length()), 1);
    }

    /** Puts an entry that is leaving into {@link #row}, frees its blobs, and returns its key's hash. */
    private int takeRow(int entry) {
        appendKey(entry, row.clear());
        int hash = (int) Hashing.hash(row.data(), 0, row.length());
        row.addWord(storedId(entry));
        for (int slot = 0; slot < blobsOfSlot.length; slot++) {
            long word = word(entry, slot);
            Blobs blobs = blobsOfSlot[slot];
            if (blobs == null) {
                row.addWord(word);
            } else if ((int) word == StateStore.NONE) {
                row.addWord(word >> Integer.SIZE).addNull();
            } else {
                row.addWord(word >> Integer.SIZE).addBytes(blobs.get((int) word));
                blobs.remove((int) word);
            }
        }
        return hash;
    }

    private int takeBack(LayerCursor found, int keyLength, int hash) {
        byte[] values = found.key;
        int entry = add(values, KeySearch.ROW_AT, keyLength, hash);
        int at = KeySearch.ROW_AT + keyLength;
        setStoredId(entry, (int) RowFormat.word(values, at));
        for (int slot = 0; slot < blobsOfSlot.length; slot++) {
            at = RowFormat.skip(values, at);
            long word = RowFormat.word(values, at);
            Blobs blobs = blobsOfSlot[slot];
            if (blobs != null) {
                at = RowFormat.skip(values, at);
                word <<= Integer.SIZE;
                if (RowFormat.tag(values, at) != RowFormat.NULL) {
                    word |= blobs.add(values, RowFormat.payloadOffset(values, at), RowFormat.payloadLength(values, at));
                }
            }
            setWord(entry, slot, word);
        }
        found.copyKey(string);
        inBag--;
        bag.add(string, -1);
        return entry;
    }
}
