package io.freshet.dataflow.operator.recursion;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tally;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counted rows that wait for their rounds. Nearly all of a big change's are due in the next round or two, so a few rounds have a hash table each. The
 * others' rows are sorted. It is empty between steps.
 */
final class Agenda {
    static final long NO_ROUND = -1;

    private static final int HASHED_ROUNDS = Sizes.of(4, 2);

    private final Tally[] hashed = new Tally[HASHED_ROUNDS];
    private final long[] rounds = new long[HASHED_ROUNDS];

    /** Each key is a round and a row. */
    private final SortedBag sorted;

    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();

    /** The round that is being taken, and its table if it has one. */
    private long current = NO_ROUND;

    private @Nullable Tally taking;

    Agenda(StateStore store) {
        Arrays.setAll(hashed, _ -> store.tally());
        Arrays.fill(rounds, NO_ROUND);
        this.sorted = store.sortedBag();
        this.cursor = sorted.cursor();
    }

    void add(long round, byte[] row, int offset, int length, long count) {
        int place = placeOf(round);
        if (place < 0 && round != current) {
            place = placeOf(NO_ROUND);
        }
        if (place < 0 || round == current) {
            key.clear();
            TreeKeys.appendLong(key, round);
            key.addElements(Long.BYTES, row, offset, length);
            sorted.add(key, count);
        } else {
            rounds[place] = round;
            hashed[place].add(row, offset, length, (int) Hashing.hash(row, offset, length), count);
        }
    }

    /** Begins the earliest round that may have rows, and gives it, or {@link #NO_ROUND}. The last must have been taken to its end. */
    long beginRound() {
        current = seek(0) ? TreeKeys.readLong(key, 0) : NO_ROUND;
        for (long round : rounds) {
            current = round != NO_ROUND && (current == NO_ROUND || round < current) ? round : current;
        }
        int place = current == NO_ROUND ? -1 : placeOf(current);
        taking = place < 0 ? null : hashed[place];
        // A row may be in both, and its counts must meet.
        for (long count; taking != null && (count = takeSorted()) != 0; ) {
            int length = key.size() - Long.BYTES;
            taking.add(
                    key.elements(), Long.BYTES, length, (int) Hashing.hash(key.elements(), Long.BYTES, length), count);
        }
        return current;
    }

    /** Takes the round's next row and gives its count, or 0 at the round's end. Rows may be added meanwhile. */
    long take(RowBuilder row) {
        if (taking != null) {
            long count = taking.take(row);
            if (count != 0) {
                return count;
            }
            rounds[placeOf(current)] = NO_ROUND;
            taking = null;
        }
        long count = takeSorted();
        if (count == 0) {
            current = NO_ROUND;
        } else {
            row.clear().addEncoded(key.elements(), Long.BYTES, key.size() - Long.BYTES);
        }
        return count;
    }

    private long takeSorted() {
        if (!seek(current) || TreeKeys.readLong(key, 0) != current) {
            return 0;
        }
        long count = cursor.count();
        sorted.add(key, -count);
        return count;
    }

    /** Reads the first sorted key of this round or a later one, if there is any. */
    private boolean seek(long round) {
        key.clear();
        TreeKeys.appendLong(key, round);
        boolean found = cursor.seek(key);
        if (found) {
            cursor.copyKey(key);
        }
        return found;
    }

    private int placeOf(long round) {
        for (int place = 0; place < rounds.length; place++) {
            if (rounds[place] == round) {
                return place;
            }
        }
        return -1;
    }
}
