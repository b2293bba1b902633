package io.freshet.postgres.decode;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One of the {@link Entrants}, and what the stream has done to it since it entered. */
final class Entrant {
    /** About what one takes of the heap besides its key, with its entries in collections. */
    private static final int OVERHEAD_BYTES = 400;

    enum State {
        OPEN,
        /** Each of its values is known, or known to be lost. */
        SETTLED,
        GIVEN_UP
    }

    /**
     * A row as its table had it in a snapshot.
     *
     * @param row null if none had that key
     * @param writer the transaction or savepoint that wrote it last
     * @param position every commit that the snapshot saw ends by here
     */
    record Found(Spill.@Nullable Kept row, int writer, long position) {}

    /** The number of the frame that has its insert. */
    final long frame;

    final Followed table;
    final Frame.Begun entered;
    final int heapBytes;

    /** The places of the values that were not sent, and that the row still has. */
    final BitSet kept;

    final BitSet lost = new BitSet();
    State state = State.OPEN;
    RowKey key;

    @Nullable
    Found found;

    Frame.Begun writtenBy;

    /** The transaction that lost the last of its values, or else the one in which it entered. */
    Frame.Begun lostBy;

    /** Whether the stream has yet to come to the commit of the last transaction that wrote it. */
    boolean awaitsCommit;

    Entrant(long frame, Followed table, RowKey key, BitSet unsent, Frame.Begun transaction) {
        this.frame = frame;
        this.table = table;
        this.entered = transaction;
        this.heapBytes = OVERHEAD_BYTES + key.packed().length();
        this.kept = unsent;
        this.key = key;
        this.writtenBy = transaction;
        this.lostBy = transaction;
    }

    /** The transaction has left only the values at these places alone. */
    void keepOnly(BitSet places, Frame.Begun transaction) {
        BitSet gone = (BitSet) kept.clone();
        gone.andNot(places);
        lostBy = gone.isEmpty() ? lostBy : transaction;
        lost.or(gone);
        kept.andNot(gone);
    }
}
