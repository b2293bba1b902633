package io.freshet.connect.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a stream carries, in the order of the commits. Where one has {@code committed}, that is just before its commit's position. */
@SuppressWarnings("ArrayRecordComponent") // None is compared.
public sealed interface Change {
    /**
     * Whole transactions.
     *
     * @param ids the upstream's for them, by which the connector knows them in a {@link Cut} and a {@link RecentLog}
     * @param ends where each one's {@link Edits} end
     * @param upto there is no other up to here
     * @param cursor null if it is as before
     */
    record Transactions(
            long[] positions,
            int[] ids,
            int[] ends,
            byte[] edits,
            long upto,
            @Nullable Cursor cursor) implements Change {}

    /** Part of a big transaction. No other comes before its {@link Seal}. */
    record Piece(byte[] edits, long committed) implements Change {}

    /**
     * Part of a transaction that has yet to end, so that little is left to do if it commits. Whole transactions may come between
     * the parts. It changes only rows with keys, and is never adopted if another transaction has changed one of them since.
     */
    record Draft(byte[] edits) implements Change {}

    /** The drafts so far count for nothing. This comes before any other transaction's pieces. */
    record Withdrawal() implements Change {}

    /** The drafts' transaction is the next to commit. The stream waits for {@link Connection#adopted}. */
    record Adoption() implements Change {}

    /**
     * The upstream is shutting down, and can't say whether DDL came with the changes after the one position and up to the other.
     * They are only to be kept, so that it can finish. The next connection looks for DDL before anything is shown.
     */
    record Unchecked(long after, long upto) implements Change {}

    /** The big transaction on its way deletes all the rows of a table that is one part. */
    record Truncation(long tableId, long committed) implements Change {}

    /**
     * From here on, just these new tables have yet to get what the stream held when they began. They can't be read until then.
     *
     * @param rows how many they have got, for the copy's progress
     */
    record Backlog(Set<Long> tables, long rows, int percent) implements Change {
        public static final Backlog NONE = new Backlog(Set.of(), 0, 0);
    }

    /** Commits the big transaction. */
    record Seal(long position, int id, Cursor cursor) implements Change {}

    /** The tables may not be as the upstream had them, at the positions after the one and up to the other. */
    record Gap(long after, long upto) implements Change {}
}
