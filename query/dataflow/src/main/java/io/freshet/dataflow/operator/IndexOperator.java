package io.freshet.dataflow.operator;

import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.RowIndex;
import io.freshet.dataflow.state.RowIndex.KeyChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stores a relation by key, for any number of joins, and tells each of them of every change.
 *
 * <p>A chunk is stored first, and the joins hear of it from the last made to the first. So when one join's output
 * reaches another that reads this index too, that one has already seen the chunk, and no pair is counted twice.
 */
public final class IndexOperator extends Operator {
    /** Stored changes, with their encoded keys and what each did to the set of keys, if a {@link KeyWatcher} asked. */
    record Update(Chunk chunk, PackedRows keys, KeyChange[] keyChanges) {}

    @FunctionalInterface
    interface Listener {
        void changed(Update update);
    }

    /** A join that must know when some keys come and go. Finding that out takes a search. */
    @FunctionalInterface
    interface KeyWatcher {
        /** Asked before a chunk is stored. The answer must be the same for all its rows that have this key. */
        boolean watches(PackedRows keys, int row);
    }

    private final RowIndex rows;
    /** The columns of a stored row: the key, and then the others. */
    private final int[] stored;

    private final boolean isUnique;
    private final List<Boolean> nullsMatch;
    private final Sieve sieve;
    private final Packing packing;
    private final List<Listener> listeners = new ArrayList<>();
    private final List<KeyWatcher> watchers = new ArrayList<>();

    /** What each join does when no more rows will come. */
    private final List<Runnable> onEnd = new ArrayList<>(1);

    /** How many joins have had their other sides end, and how many have ended themselves. */
    private int unsearched;

    private int released;

    /** {@code isUnique} is a hint that a key has one row at most, between steps. */
    public IndexOperator(Op.Index index, boolean isUnique, Columns columns, Workspace workspace) {
        this.rows = workspace.store().index(index.keys().size());
        this.stored = IntStream.concat(
                        index.keys().stream().mapToInt(Integer::intValue),
                        columns.live().stream().filter(column -> !index.keys().contains(column)))
                .toArray();
        this.isUnique = isUnique;
        this.nullsMatch = index.nullsMatch();
        this.sieve = new Sieve(columns.input());
        this.packing = new Packing(stored, index.keys().size());
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            if (chunk.size() == 0) {
                return;
            }
            PackedRows packed = packing.pack(chunk, scratch);
            if (isSearched() || !watchers.isEmpty()) {
                rows.prefetchRows(packed.hashes(), packed.data(), packed.starts(), packed.ends(), chunk.size());
            }
            Update update = new Update(chunk, packed, store(chunk, packed, scratch));
            for (int i = listeners.size() - 1; i >= 0; i--) {
                listeners.get(i).changed(update);
            }
        }
    }

    /** Adds a join, which must not feed any that was added before. */
    void listen(Listener listener, Runnable ended) {
        listeners.add(listener);
        onEnd.add(ended);
        if (isUnique && listeners.size() > 1) {
            rows.expectRepeatedSearches();
        }
    }

    /** Says that no more rows will come. Only a one-off query knows that. */
    public void end() {
        onEnd.forEach(Runnable::run);
    }

    /** One of its joins will search it no more. Once none will, it stores only the rows whose keys are watched. */
    void stopSearching() {
        unsearched++;
    }

    /** One of its joins has ended. Returns whether it was the last. */
    boolean release() {
        return ++released == listeners.size();
    }

    private boolean isSearched() {
        return unsearched < listeners.size();
    }

    void watchKeys(KeyWatcher watcher) {
        watchers.add(watcher);
    }

    RowIndex rows() {
        return rows;
    }

    int storedColumns() {
        return stored.length;
    }

    /** Decodes a stored row's columns into a wider row, starting at {@code first}, leaving out those not live. */
    Layout layout(int first, BitSet live, int width) {
        return new Layout(
                width,
                IntStream.of(stored)
                        .map(column -> live.get(first + column) ? first + column : Layout.SKIP)
                        .toArray());
    }

    private KeyChange[] store(Chunk chunk, PackedRows packed, Scratch scratch) {
        boolean[] unmatchable = findUnmatchable(chunk);
        boolean[] watched = findWatched(packed, unmatchable, scratch.hashes);
        KeyChange[] changes = new KeyChange[chunk.size()];
        byte[] data = packed.data();
        for (int row = 0; row < chunk.size(); row++) {
            long diff = chunk.diffs()[row];
            changes[row] = KeyChange.NEITHER;
            if (watched[row]) {
                changes[row] = rows.add(
                        data, packed.start(row), packed.keyLength(row), packed.length(row), packed.hash(row), diff);
            } else if (!unmatchable[row] && isSearched()) {
                rows.addBlindly(
                        data, packed.start(row), packed.keyLength(row), packed.length(row), packed.hash(row), diff);
            }
        }
        return changes;
    }

    private boolean[] findWatched(PackedRows packed, boolean[] unmatchable, long[] hashes) {
        int size = unmatchable.length;
        boolean[] watched = new boolean[size];
        if (watchers.isEmpty()) {
            return watched;
        }
        for (KeyWatcher watcher : watchers) {
            for (int row = 0; row < size; row++) {
                watched[row] = watched[row] || (!unmatchable[row] && watcher.watches(packed, row));
            }
        }
        int count = 0;
        for (int row = 0; row < size; row++) {
            hashes[count] = packed.hashes()[row];
            count += watched[row] ? 1 : 0;
        }
        rows.prefetch(hashes, count);
        return watched;
    }

    /** A NULL that can't match is stored on neither side, so a search for it finds nothing. */
    private boolean[] findUnmatchable(Chunk chunk) {
        boolean[] unmatchable = new boolean[chunk.size()];
        for (int i = 0; i < nullsMatch.size(); i++) {
            if (!nullsMatch.get(i)) {
                byte[] tags = chunk.vector(stored[i]).tags();
                for (int row = 0; row < chunk.size(); row++) {
                    unmatchable[row] |= tags[row] == RowFormat.NULL;
                }
            }
        }
        return unmatchable;
    }
}
