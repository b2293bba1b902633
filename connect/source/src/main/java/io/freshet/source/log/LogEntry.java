package io.freshet.source.log;

import io.freshet.consensus.write.TransactionId;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.expr.SqlType;
import io.freshet.plan.KeyEncoder;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import io.freshet.source.Lives;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One command of a source's replicated group. Only whole transactions and seals take positions. */
public sealed interface LogEntry {
    /**
     * Whole transactions, which take the next positions.
     *
     * @param ends where each transaction's changes end
     * @param changes in the format of {@link Changes}; a transaction changes a key once, unless it empties the table
     * @param completes if given, the entry has only a joint transaction's staged rows, and its others are at this position
     * @param joint if given, the entry has only the staged rows of the joint transaction of this number
     */
    @Tag(1)
    record Commits(
            int[] ends,
            byte[] changes,
            List<Receipt> receipts,
            @Nullable Long completes,
            @Nullable Long joint) implements LogEntry {}

    /** Begins a big transaction, which its later entries name by this one's sequence number. Several may be open. */
    @Tag(150)
    record Begin() implements LogEntry {}

    /**
     * Part of a big transaction, which has no effect until its {@link Seal}. Until the transaction ends, no other changes a row that it has.
     *
     * @param emptiedTables tables that the transaction empties; their rows follow as deletes, for readers of the log
     * @param start that of its {@link Begin}. If there was none, no other big transaction is open.
     */
    @Tag(2)
    record Piece(
            long[] emptiedTables, byte[] changes, @Nullable Long start) implements LogEntry {
        public Piece(long[] emptiedTables, byte[] changes) {
            this(emptiedTables, changes, null);
        }

        /** Whether it is part of a transaction that has this first entry, and was open when the piece was logged. */
        public boolean isOf(long transaction) {
            return start == null || start == transaction;
        }
    }

    /** The big transaction has no more pieces. */
    @Tag(151)
    record Logged(long start) implements LogEntry {}

    /** Forgets one big transaction's pieces. */
    @Tag(152)
    record Abort(long start) implements LogEntry {}

    /** Commits a big transaction's pieces, at one position. */
    interface Sealing {
        /** The sequence number of the transaction's first entry. */
        long firstPiece();

        /** Whether the pieces may change such a table. */
        default boolean mayChange(LongPredicate table) {
            return true;
        }
    }

    /**
     * The seal of a built-in source.
     *
     * @param tables if given, the pieces change no others
     */
    @Tag(3)
    record Seal(
            long firstPiece,
            List<Receipt> receipts,
            @Nullable List<Long> tables) implements LogEntry, Sealing {
        @Override
        public boolean mayChange(LongPredicate table) {
            return tables == null || tables.stream().anyMatch(table::test);
        }
    }

    /**
     * Whole transactions of a source whose positions are sparse. With none, it takes a built-in source to a fresh range.
     *
     * @param positions one for each transaction, ascending
     * @param head there is no other transaction up to this position
     * @param spoilsPieces true if they change a row of the big transaction that is open, which then can't commit as it was logged
     */
    @Tag(4)
    record SparseCommits(
            long[] positions,
            int[] ends,
            byte[] changes,
            long head,
            @Nullable Boolean spoilsPieces) implements LogEntry {
        public SparseCommits(long[] positions, int[] ends, byte[] changes, long head) {
            this(positions, ends, changes, head, null);
        }

        public SparseCommits spoilingPieces() {
            return new SparseCommits(positions, ends, changes, head, true);
        }
    }

    /** A {@link Seal} of a source whose positions are sparse. */
    @Tag(5)
    record SparseSeal(long firstPiece, long position) implements LogEntry, Sealing {}

    /** Forgets the pieces of every big transaction that is open. */
    @Tag(6)
    record Discard() implements LogEntry {}

    /** Comes before a table's first change, and again for each later revision that the source hears of. */
    @Tag(7)
    record Define(TableDef table) implements LogEntry {}

    /** The table takes no more writes. */
    @Tag(8)
    record Retire(long tableId) implements LogEntry {}

    /** Frees the rows of a retired table, where deleting them would take too much log or has been interrupted. */
    @Tag(9)
    record Purge(long tableId) implements LogEntry {}

    /** Writes rows, with no position, into a captured table that nobody reads yet. */
    @Tag(10)
    record Fill(byte[] changes) implements LogEntry {}

    /** Removes a captured table. Its id may be defined again. */
    @Tag(11)
    record Forget(long tableId) implements LogEntry {}

    /** Every voter keeps this index from now on, so that the next primary has it too. */
    @Tag(12)
    record Index(long tableId, IndexedColumn column) implements LogEntry {}

    /** Commits a transaction that has an id and changed nothing, so it takes no position. */
    @Tag(13)
    record EmptyCommit(Receipt receipt) implements LogEntry {}

    /** The transaction with this id can't commit from now on, unless it has. */
    @Tag(14)
    record Bar(TransactionId transaction) implements LogEntry {}

    /** The transaction with this id can commit at no other source. */
    @Tag(31)
    record Tie(TransactionId transaction) implements LogEntry {}

    /** The writer needs no receipt for a request below {@code below}, except for the {@code open} ones. */
    @Tag(15)
    record Answered(long writer, long below, long[] open) implements LogEntry {}

    /**
     * From now on the source is this sure of its past. See {@link Doubt}.
     *
     * @param lives null if they stay as they are
     */
    @Tag(16)
    record Doubting(
            Doubt doubt, @Since(Lives.SINCE) @Nullable Lives lives) implements LogEntry {
        public Doubting(Doubt doubt) {
            this(doubt, null);
        }
    }

    /** A retired table has no rows, and no change to it is on its way. It leaves the heap. */
    @Tag(17)
    record Archive(long tableId) implements LogEntry {}

    /** A replica has synced the entries up to this sequence number, so the voters need not keep them. */
    @Tag(18)
    record Delivered(long sequence) implements LogEntry {}

    /**
     * A {@link Fill} of many new rows.
     *
     * @param expected about how many the table is yet to get, with these, or 0 if that is not known
     * @param skipped ascending, the numbers of the rows that are not to be added
     * @param changes to be made afterwards
     */
    @Tag(30)
    record Load(long tableId, List<RowBlock> blocks, long expected, int[] skipped, byte[] changes)
            implements LogEntry {}

    /** A column that has an index. */
    record IndexedColumn(int column, SqlType type, Padding padding) {
        public KeyEncoder encoder() {
            return KeyEncoder.ofColumn(column(), type(), padding());
        }
    }

    /** Whether it means that the open big transaction which has this first entry will never commit. */
    default boolean discards(long start) {
        return this instanceof Discard
                || (this instanceof Abort abort && abort.start() == start)
                || (this instanceof SparseCommits commits && commits.spoilsPieces() != null);
    }

    /** The entry as replicas need it. */
    default LogEntry withoutReceipts() {
        return switch (this) {
            case Commits commits ->
                new Commits(commits.ends(), commits.changes(), List.of(), commits.completes(), null);
            case Seal seal -> new Seal(seal.firstPiece(), List.of(), seal.tables());
            case Begin _,
                    Logged _,
                    Abort _,
                    Piece _,
                    Discard _,
                    Define _,
                    Retire _,
                    Purge _,
                    Fill _,
                    Load _,
                    Forget _,
                    Index _,
                    SparseCommits _,
                    SparseSeal _,
                    EmptyCommit _,
                    Bar _,
                    Tie _,
                    Answered _,
                    Doubting _,
                    Archive _,
                    Delivered _ -> this;
        };
    }

    /** The log's head after this entry. */
    default long headAfter(long before) {
        return switch (this) {
            case Commits commits -> before + commits.ends().length;
            case Seal _ -> before + 1;
            case SparseCommits commits -> commits.head();
            case SparseSeal seal -> seal.position();
            case Begin _,
                    Logged _,
                    Abort _,
                    Piece _,
                    Discard _,
                    Define _,
                    Retire _,
                    Purge _,
                    Fill _,
                    Load _,
                    Forget _,
                    Index _,
                    EmptyCommit _,
                    Bar _,
                    Tie _,
                    Answered _,
                    Doubting _,
                    Archive _,
                    Delivered _ -> before;
        };
    }
}
