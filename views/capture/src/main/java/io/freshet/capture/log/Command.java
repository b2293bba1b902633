package io.freshet.capture.log;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.KeyBound;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import io.freshet.source.log.RowBlock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the voters agree on. The edits are in the format of {@link Edits}. */
public sealed interface Command {
    Codec<Command> CODEC = Codec.of(Command.class);

    /**
     * Whole transactions.
     *
     * @param upto there is no other up to here
     * @param cursor null if it is as before
     * @param marksSpoiling true if the entry is to say so when they change a row of the draft
     */
    @Tag(1)
    record Commits(
            long[] positions,
            int[] ids,
            int[] ends,
            byte[] edits,
            long upto,
            @Nullable Cursor cursor,
            @Nullable Boolean marksSpoiling)
            implements Command {
        public Commits(long[] positions, int[] ids, int[] ends, byte[] edits, long upto, @Nullable Cursor cursor) {
            this(positions, ids, ends, edits, upto, cursor, true);
        }

        /** With more edits at {@code upto}: in the transaction that is there, or else in one of their own. */
        public Commits endingWith(byte[] more) {
            int last = positions.length - (positions.length > 0 && positions[positions.length - 1] == upto ? 1 : 0);
            long[] allPositions = Arrays.copyOf(positions, last + 1);
            int[] allEnds = Arrays.copyOf(ends, last + 1);
            allPositions[last] = upto;
            allEnds[last] = edits.length + more.length;
            byte[] all = ByteBuffer.allocate(allEnds[last]).put(edits).put(more).array();
            return new Commits(allPositions, Arrays.copyOf(ids, last + 1), allEnds, all, upto, cursor, marksSpoiling);
        }
    }

    /** Part of a big transaction. */
    @Tag(2)
    record Piece(byte[] edits) implements Command {}

    /** Part of a big transaction that may yet be discarded. If it doesn't fit the rows, only a {@link Seal} stops the log. */
    @Tag(40)
    record Draft(byte[] edits) implements Command {}

    /** Commits the pieces and sweeps since the last seal or discard. */
    @Tag(3)
    record Seal(long position, int id, @Nullable Cursor cursor) implements Command {}

    /** Up to format 4: rows of a snapshot, as inserts. Only those that differ from the stored ones become changes. */
    @Tag(4)
    record Load(byte[] edits) implements Command {}

    /**
     * Deletes the rows whose keys' places are in {@code [from, to)}, as part of a big transaction.
     *
     * @param sparesLoaded up to format 4: whether the rows that a snapshot has loaded stay
     */
    @Tag(5)
    record Sweep(long tableId, long from, long to, boolean sparesLoaded) implements Command {}

    /** Up to format 4: makes the snapshot the tables' contents, in one step. */
    @Tag(6)
    record Replace(long position, EarlierOrigin origin) implements Command {}

    /** Forgets a big transaction or snapshot that was never finished. */
    @Tag(7)
    record Discard() implements Command {}

    @Tag(8)
    record Define(TableDef table) implements Command {}

    /** Up to format 4: what follows comes from this origin, which continues the last. */
    @Tag(9)
    record Follow(EarlierOrigin origin) implements Command {}

    /** The changes can't say what became of the tables, so nothing more is taken until a new snapshot. */
    @Tag(10)
    record Invalidate(String reason) implements Command {}

    /** Edits of a part that is being copied. Nothing reads it yet, so they take effect at once, with no position. */
    @Tag(11)
    record Fill(long tableId, byte[] edits) implements Command {}

    /** Drops a table and its rows. */
    @Tag(12)
    record Forget(long tableId) implements Command {}

    /** A {@link Follow} of an origin that has replaced the table which stopped the log. */
    @Tag(13)
    record Resume(EarlierOrigin origin) implements Command {}

    /** The server has lost what the log has. That stays so whatever it says later, until a {@link Restart}. */
    @Tag(14)
    record Stop(String reason) implements Command {}

    /** A replica has synced the entries up to this sequence number, so the voters need not keep them. */
    @Tag(20)
    record Delivered(long sequence) implements Command {}

    /** A log that one table has stopped takes it only if it {@code mends} that, by replacing the table. */
    @Tag(21)
    record Revise(Revision revision, boolean mends) implements Command {}

    /** Gives up every copy, and goes on with a stream that has the commits after a position. */
    @Tag(22)
    record Restart(long position, Revision revision) implements Command {}

    /** Commits the {@link Merge}s since the last seal or discard, just after the head. */
    @Tag(23)
    record Settle(Revision revision) implements Command {}

    /** Inserts from a chunk that sees every change up to a position, and none beyond the head. */
    @Tag(24)
    record Chunk(long copy, long after, List<RowBlock> blocks) implements Command {}

    /** The log has had the rows whose addresses are in {@code [from, to)}, and there was none from {@code end} on. */
    @Tag(25)
    record Copied(long copy, long segment, long from, long to, long end, long rows) implements Command {}

    /** Deletes the rows of the parts that are {@linkplain PartCopy#isPurging purging}, at some places, with no position. */
    @Tag(26)
    record Purge(long tableId, long from, long to) implements Command {}

    /**
     * Gives a table the rows that have been copied {@linkplain PartCopy#beside beside} it, at some places.
     *
     * @param wholly whether its rows of all other parts go
     */
    @Tag(27)
    record Merge(long tableId, long from, long to, boolean wholly) implements Command {}

    /** Gives up a snapshot whose history has been lost before anything of it was shown. The log is then as if new. */
    @Tag(28)
    record Abandon() implements Command {}

    /** Starts and ends copies, as a {@link Revision} does. */
    @Tag(29)
    record Recopy(List<PartCopy> started, List<Long> ended) implements Command {}

    /** The log has had a segment's rows up to a key, or with null all of them. It counts those since the last such command. */
    @Tag(30)
    record CopiedUpto(long copy, long segment, @Nullable KeyBound upto, long rows, long rowsLeft) implements Command {}
}
