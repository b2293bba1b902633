package io.freshet.dataflow.state;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * An index that is hashed while it is small. After that its keys move, a few at a time, into a bag in which each row
 * comes after its key's hash. All the rows of a key are in one of the two.
 *
 * <p>A fill seldom searches the tables that it reads last. So its rows wait in a log until there is a search, and a big log that
 * has had none is sorted straight into a file. So are the rows of all but the smallest indexes when the fill ends: a file is a
 * quarter of the size, and many indexes are hardly used again. Those that are {@linkplain Rehashing come back}.
 */
final class SpillingIndex implements RowIndex, Spiller.Hashed, Tape.Part {
    private final HeapStore memory;
    private final Spiller spiller;
    private final SpillingBag bag;
    private final Rehashing rehashing;
    private final RowLog log;
    private final ByteArrayList entry = new ByteArrayList();

    /** The entry of a search of the bag is the complement of its place here. Joins that feed each other nest theirs. */
    private final List<KeySearch> searches = new ArrayList<>();

    private final FoundRows found;
    private PagedIndex hashed;
    private boolean keepsFound;
    private int openSearches;
    private boolean moving;

    /** Its size when it began to move, if that was not for lack of room, and the move has not ended. */
    private long idleBytes;

    /** False once it has shown that it is searched for each change. */
    private boolean gainsByLog = true;

    SpillingIndex(HeapStore store, Spiller spiller, int keyColumns) {
        this.memory = store.subtotal();
        this.spiller = spiller;
        this.hashed = new PagedIndex(memory);
        this.bag = new SpillingBag(store, spiller, BagKind.HASHED);
        this.rehashing = new Rehashing(memory, spiller, bag, keyColumns);
        this.log = new RowLog(memory);
        this.found = new FoundRows(store);
        spiller.add(this);
    }

    @Override
    public void expectRepeatedSearches() {
        keepsFound = true;
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        if (count == 0) {
            return;
        }
        replayLog();
        rehashing.countSearches(count);
        hashed.prefetch(hashes, count);
        if (moving && keepsFound) {
            LongArrayList unknown = found.unknownAmong(hashes, count);
            bag.prefetch(unknown.elements(), unknown.size(), true);
        } else if (moving) {
            bag.prefetch(hashes, count, true);
        }
    }

    @Override
    public void prefetchRows(long[] keyHashes, byte[] rows, int[] starts, int[] ends, int count) {
        if (isLogging()) {
            return;
        }
        // It comes before each batch of changes, when nobody holds an entry.
        endLog();
        rehashing.countChanges(count);
        if (moving) {
            move(ROWS_MOVED_PER_ROW * count);
            bag.prefetch(keyHashes, count, false);
        }
        hashed.prefetchRows(keyHashes, rows, starts, ends, count);
    }

    @Override
    public KeyChange add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        gainsByLog = false;
        replayLog();
        if (!moving || hashed.has(row, offset, keyLength, keyHash)) {
            return hashed.add(row, offset, keyLength, rowLength, keyHash, diff);
        }
        openSearches = 0;
        KeyChange change = keyChange(row, offset, keyLength, rowLength, keyHash, diff);
        addToBag(row, offset, rowLength, keyHash, diff);
        return change;
    }

    @Override
    public void addBlindly(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        if (!isLogging() || !log.add(keyHash, row, offset, keyLength, rowLength, diff)) {
            endLog();
            addNow(row, offset, keyLength, rowLength, keyHash, diff);
        }
    }

    private boolean isLogging() {
        return gainsByLog && !moving && spiller.isFilling();
    }

    private void replayLog() {
        if (log.size() > 0) {
            log.forEach(hashed::prefetch, hashed::addBlindly);
            log.clear();
        }
    }

    /** Puts the log's rows where they will stay. */
    private void endLog() {
        if (log.size() > hashed.size() && (moving || isLogBig()) && spiller.hasDisk()) {
            moving = true;
            bag.addAsFile(log);
            log.clear();
            move(Integer.MAX_VALUE);
        }
        replayLog();
    }

    private boolean isLogBig() {
        return spiller.isBig(mostBytesOfLogIfHashed()) && spiller.isBig(bytesOfLogIfHashed());
    }

    private long mostBytesOfLogIfHashed() {
        return log.rowBytes() + (long) log.size() * PagedIndex.BYTES_A_ROW;
    }

    private long bytesOfLogIfHashed() {
        return (long) (mostBytesOfLogIfHashed() * log.differentShare());
    }

    @Override
    public void fillEnded() {
        long hashedPart = memory.bytes() - log.bytes();
        if (!spiller.wasLoaded()) {
            rehashing.use().forget();
        }
        if (!moving && !spiller.wasLoaded() && hashedBytes() > 0) {
            long bytes = hashedPart + bytesOfLogIfHashed();
            if (spiller.isBig(hashedPart) ? spiller.maySort(hashedPart) : spiller.isWorthAFile(bytes)) {
                sortAllIntoFile();
                rehashing.begin(bytes);
            }
        }
        endLog();
    }

    private void sortAllIntoFile() {
        moving = true;
        // The log will only be sorted, which needs no key's length.
        hashed.drain(Integer.MAX_VALUE, (hash, row, offset, length, count) -> {
            if (!log.add(hash, row, offset, 0, length, count)) {
                addToBag(row, offset, length, hash, count);
            }
        });
        bag.addAsFile(log);
        log.clear();
        hashed.release();
    }

    private void addNow(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        if (!moving || hashed.has(row, offset, keyLength, keyHash)) {
            hashed.addBlindly(row, offset, keyLength, rowLength, keyHash, diff);
        } else {
            addToBag(row, offset, rowLength, keyHash, diff);
        }
    }

    private void addToBag(byte[] row, int offset, int length, int keyHash, long diff) {
        openSearches = 0;
        found.forget();
        bag.add(KeySearch.encode(entry, keyHash, row, offset, length), diff);
    }

    @Override
    public boolean mayHave(int hash) {
        replayLog();
        return hashed.mayHave(hash) || (moving && bag.mayHave(hash));
    }

    @Override
    public boolean has(byte[] key, int offset, int length, int hash) {
        replayLog();
        return hashed.has(key, offset, length, hash)
                || (moving
                        && (found.find(key, offset, length, hash) != StateStore.NONE
                                || spareSearch().begin(key, offset, length, hash)));
    }

    @Override
    public int first(byte[] key, int offset, int length, int hash) {
        replayLog();
        int first = hashed.first(key, offset, length, hash);
        if (first == StateStore.NONE && keepsFound) {
            first = found.find(key, offset, length, hash);
        }
        return first == StateStore.NONE && moving ? firstInBag(key, offset, length, hash) : first;
    }

    private int firstInBag(byte[] key, int offset, int length, int hash) {
        KeySearch search = spareSearch();
        if (!search.begin(key, offset, length, hash)) {
            return StateStore.NONE;
        }
        if (keepsFound && found.hasRoomFor(search)) {
            int only = found.keepIfAlone(search, hash);
            if (only != StateStore.NONE) {
                return only;
            }
            search.begin(key, offset, length, hash);
        }
        return ~openSearches++;
    }

    @Override
    public int next(int entry) {
        if (entry > 0) {
            return hashed.next(entry);
        }
        if (FoundRows.isEntry(entry)) {
            return StateStore.NONE;
        }
        if (searches.get(~entry).next()) {
            return entry;
        }
        openSearches = ~entry;
        return StateStore.NONE;
    }

    @Override
    public long count(int entry) {
        if (FoundRows.isEntry(entry)) {
            return found.count(entry);
        }
        return entry > 0 ? hashed.count(entry) : searches.get(~entry).found().count;
    }

    @Override
    public void appendRow(int entry, RowBuilder out) {
        if (entry > 0) {
            hashed.appendRow(entry, out);
        } else if (FoundRows.isEntry(entry)) {
            found.appendRow(entry, out);
        } else {
            LayerCursor row = searches.get(~entry).found();
            out.addEncoded(row.key, KeySearch.ROW_AT, row.length - KeySearch.ROW_AT);
        }
    }

    @Override
    public long hashedBytes() {
        return hashed.isEmpty() && log.size() == 0 ? 0 : memory.bytes();
    }

    @Override
    public boolean isMoving() {
        return moving;
    }

    @Override
    public void startMoving() {
        idleBytes = spiller.hasRoomFor(0) && !spiller.isFilling() ? hashedBytes() : 0;
        moving = true;
    }

    @Override
    public boolean moveSome() {
        found.forget();
        if (rehashing.isSetAside()) {
            return rehashing.advance(rows -> {
                hashed = rows;
                moving = false;
            });
        }
        boolean any = hashedBytes() > 0;
        endLog();
        move(ROWS_MOVED_BETWEEN_PASSES);
        return any;
    }

    /** A key moves all at once, so one with a million rows would hold up a step. A fill ends by sorting them instead. */
    @Override
    public double limitBytes() {
        boolean mayGrow = spiller.isFilling()
                ? !spiller.wasLoaded() || !hashed.hasBigKeys()
                : spiller.isInBurst() && !hashed.hasBigKeys();
        return mayGrow ? spiller.limitOfHashed() : spiller.limitToStay(rehashing.use());
    }

    private void move(int rows) {
        boolean more = !hashed.isEmpty();
        while (more) {
            hashed.drain(
                    rows,
                    (hash, row, offset, length, count) ->
                            bag.add(KeySearch.encode(entry, hash, row, offset, length), count));
            more = !hashed.isEmpty() && spiller.isUrgent();
            if (hashed.isEmpty()) {
                endMove();
            }
        }
    }

    private void endMove() {
        hashed.release();
        if (idleBytes > 0) {
            rehashing.begin(idleBytes);
            idleBytes = 0;
        }
        if (spiller.isWorthAFile(bag.changedBytes() + bag.frozenBytes())) {
            bag.endMove();
        }
    }

    @Override
    public void discard() {
        hashed.discard();
        log.clear();
        found.forget();
        rehashing.discard();
        bag.discard();
    }

    @Override
    public void transfer(Tape tape) {
        replayLog();
        moving = tape.flag(moving);
        hashed.transfer(tape);
        bag.transfer(tape);
        rehashing.transfer(tape);
    }

    /** What a change that is about to be made to the bag will do. */
    private KeyChange keyChange(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        KeySearch search = spareSearch();
        if (!search.begin(row, offset, keyLength, keyHash)) {
            return KeyChange.APPEARED;
        }
        LayerCursor first = search.found();
        boolean cancels = first.count == -diff
                && first.length == KeySearch.ROW_AT + rowLength
                && Bytes.equal(first.key, KeySearch.ROW_AT, row, offset, rowLength);
        return cancels && !search.next() ? KeyChange.VANISHED : KeyChange.NEITHER;
    }

    private KeySearch spareSearch() {
        if (openSearches == searches.size()) {
            searches.add(new KeySearch(bag));
        }
        return searches.get(openSearches);
    }
}
