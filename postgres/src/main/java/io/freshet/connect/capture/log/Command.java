package io.freshet.connect.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Mark;
import io.freshet.connect.api.Origin;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.core.row.RowBuilder;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import org.jspecify.annotations.Nullable;

/** What the voters agree on. The edits are in the format of {@link Edits}. */
public sealed interface Command {
    Codec<Command> CODEC = Codec.of(Command.class);

    /**
     * Whole transactions.
     *
     * @param positions where each one's commit record ends
     * @param upto there is no other up to here
     * @param mark the last commit that has been decoded, if any has since the last command
     */
    @Tag(1)
    record Commits(
            long[] positions,
            int[] xids,
            int[] ends,
            byte[] edits,
            long upto,
            @Nullable Mark mark) implements Command {
        /** Adds what is to stand for the edits of the transaction at a position. */
        public interface Rewriter {
            void rewrite(Changes edits, long position, RowBuilder out);
        }

        public Commits rewritten(Rewriter rewriter) {
            RowBuilder out = new RowBuilder();
            int[] newEnds = new int[ends.length];
            for (int i = 0; i < ends.length; i++) {
                rewriter.rewrite(new Changes(edits, i == 0 ? 0 : ends[i - 1], ends[i]), positions[i], out);
                newEnds[i] = out.length();
            }
            return new Commits(positions, xids, newEnds, out.toBytes(), upto, mark);
        }
    }

    /** Part of a big transaction. */
    @Tag(2)
    record Piece(byte[] edits) implements Command {}

    /** Commits the pieces and sweeps since the last seal or discard. */
    @Tag(3)
    record Seal(long position, int xid, @Nullable Mark mark) implements Command {}

    /** Rows of a snapshot, as inserts. Only those that differ from the stored ones become changes. */
    @Tag(4)
    record Load(byte[] edits) implements Command {}

    /**
     * Deletes the rows whose keys' places are in {@code [from, to)}, as part of a big transaction or a snapshot.
     *
     * @param sparesLoaded whether the rows that the snapshot has loaded stay
     */
    @Tag(5)
    record Sweep(long tableId, long from, long to, boolean sparesLoaded) implements Command {}

    /** Makes the snapshot the tables' contents, in one step. */
    @Tag(6)
    record Replace(long position, Origin origin) implements Command {}

    /** Forgets a big transaction or snapshot that was never finished. */
    @Tag(7)
    record Discard() implements Command {}

    @Tag(8)
    record Define(TableDef table) implements Command {}

    /** What follows comes from this origin, which continues the last. */
    @Tag(9)
    record Follow(Origin origin) implements Command {}

    /** The changes can't say what became of the tables, so nothing more is taken until a new snapshot. */
    @Tag(10)
    record Invalidate(String reason) implements Command {}

    /** Edits of a table that is being copied. Nothing reads it yet, so they take effect at once, with no position. */
    @Tag(11)
    record Fill(long tableId, byte[] edits) implements Command {}

    /** Drops a table and its rows. */
    @Tag(12)
    record Forget(long tableId) implements Command {}

    /** A {@link Follow} of an origin that has replaced the table which stopped the log. */
    @Tag(13)
    record Resume(Origin origin) implements Command {}

    /** The server has lost what the log has. That stays so whatever it says later, until a {@link Replace}. */
    @Tag(14)
    record Stop(String reason) implements Command {}

    /** A replica has synced the entries up to this sequence number, so the voters need not keep them. */
    @Tag(20)
    record Delivered(long sequence) implements Command {}
}
