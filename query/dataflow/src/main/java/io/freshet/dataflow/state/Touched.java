package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The entries of a table that a step has changed, each with a note of encoded values. When entries are about to leave memory,
 * those listed are put in a tally by their keys, so a step may touch more of them than memory holds.
 */
public final class Touched {
    private static final int KEPT_CAPACITY = 1 << 14;
    private static final int FETCHED_TOGETHER = Sizes.of(64, 2);

    private final KeyedTable table;
    private final int slot;
    private final IntArrayList entries = new IntArrayList();
    private final IntArrayList noteEnds = new IntArrayList();
    private RowBuilder notes = new RowBuilder();
    private int taken;

    /** Each is a key's hash, so that they come back in the order of the table's files, the key as one value, and a note. */
    private final Tally deferred;

    private final RowBuilder key = new RowBuilder();
    private final RowBuilder row = new RowBuilder();

    /** What the slot of a touched entry holds. Deferred ones keep it, which spares rewriting them, and then it is changed. */
    private long mark = 1;

    // The note of the entry that was taken last.
    private byte[] noteData = row.data();
    private int noteStart;
    private int noteEnd;

    /** Keeps the compiler from dropping the loads of {@link #fetchAhead}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** @param slot a word of each entry that is for this alone */
    public Touched(KeyedTable table, int slot, StateStore store) {
        this.table = table;
        this.slot = slot;
        this.deferred = store.tally();
        table.beforeMoves(this::defer);
        store.keep(tape -> mark = tape.word(mark));
    }

    public boolean isEmpty() {
        return entries.isEmpty() && deferred.isEmpty();
    }

    public boolean has(int entry) {
        return table.word(entry, slot) == mark;
    }

    /** Takes the note of the entry that is added next. */
    public RowBuilder notes() {
        return notes;
    }

    /** Adds an entry that it doesn't have. */
    public void add(int entry) {
        table.setWord(entry, slot, mark);
        entries.add(entry);
        noteEnds.add(notes.length());
    }

    /** Takes the next entry, or gives {@link StateStore#NONE} when it is empty again. No other entry may be held or added meanwhile. */
    public int take() {
        if (taken < entries.size()) {
            fetchAhead();
            int entry = takeListed();
            table.setWord(entry, slot, 0);
            return entry;
        }
        clearList();
        if (deferred.isEmpty()) {
            return StateStore.NONE;
        }
        if (deferred.take(row) == 0) {
            mark++;
            return StateStore.NONE;
        }
        table.makeRoom();
        noteData = row.data();
        noteStart = RowFormat.skip(noteData, Integer.BYTES);
        noteEnd = row.length();
        int keyAt = RowFormat.payloadOffset(noteData, Integer.BYTES);
        int entry = table.find(noteData, keyAt, noteStart - keyAt, LayerCursor.prefixOf(noteData, noteEnd));
        Check.that(entry != StateStore.NONE, "a touched entry has left its table");
        return entry;
    }

    public byte[] noteData() {
        return noteData;
    }

    public int noteStart() {
        return noteStart;
    }

    public int noteEnd() {
        return noteEnd;
    }

    /** A big step's entries have left the cache by its flush, so their misses are made to overlap. */
    private void fetchAhead() {
        if (taken % FETCHED_TOGETHER == 0) {
            long sum = 0;
            for (int i = taken; i < Math.min(taken + FETCHED_TOGETHER, entries.size()); i++) {
                sum += table.word(entries.getInt(i), slot);
            }
            fetched = sum;
        }
    }

    private int takeListed() {
        noteData = notes.data();
        noteStart = taken == 0 ? 0 : noteEnds.getInt(taken - 1);
        noteEnd = noteEnds.getInt(taken);
        return entries.getInt(taken++);
    }

    private void defer() {
        while (taken < entries.size()) {
            table.appendKey(takeListed(), key.clear());
            byte[] hash = RankSearch.startOf((int) Hashing.hash(key.data(), 0, key.length()))
                    .elements();
            row.clear()
                    .addEncoded(hash, 0, Integer.BYTES)
                    .addBytes(key.data(), 0, key.length())
                    .addEncoded(noteData, noteStart, noteEnd - noteStart);
            deferred.add(row, 1);
        }
        clearList();
    }

    private void clearList() {
        if (taken > 0) {
            notes = taken > KEPT_CAPACITY ? new RowBuilder() : notes.clear();
            entries.clear();
            entries.trim(KEPT_CAPACITY);
            noteEnds.clear();
            noteEnds.trim(KEPT_CAPACITY);
            taken = 0;
        }
    }
}
