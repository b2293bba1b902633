package io.freshet.connect.api;

import io.freshet.catalog.Catalog;
import io.freshet.plan.TableDef;
import java.util.concurrent.CompletableFuture;

/**
 * One try at following one server: capture's commands. They are given on the loop and never block. Any of them may be answered
 * with {@link Observation.Ended}, which is the last that is heard.
 */
public interface Connection {
    /**
     * After {@link Observation.Lost}: starts a new stream at the upstream's present, and describes its tables. The answer is
     * {@link Observation.Restarted}.
     *
     * @param after the stream must start beyond this position
     * @param forgotten whether views may hold rows that the log's tables never had, so that no table may keep its id
     */
    void restart(Catalog catalog, long after, boolean forgotten);

    /**
     * Asks for the next {@link Observation.Batch}, which comes within about 100 ms even if it is empty.
     *
     * @param origin the log's, which capture changes only while no batch is asked for
     */
    void stream(Origin origin);

    /** Answers a {@link Change.Adoption}. If the drafts don't count as the transaction's first pieces, all its edits must come again. */
    void adopted(boolean counted);

    /** Has a batch come as soon as the stream has reached a position, and makes an idle upstream get there. */
    void expedite(long position);

    /**
     * Before a part's copy begins: waits out the transactions that may have changed its rows before it was last described, where the
     * stream would carry those changes in another form or not at all. The answer is {@link Observation.Outlasted}.
     * Each failure to look is {@link Observation.Refused} before that, and the wait goes on.
     *
     * @return false if there can be none, and then no answer comes
     */
    default boolean outlastWriters(long request, Part part) {
        return false;
    }

    /**
     * Completes once the batches that capture has taken hold every change to a table that is older than one which it has now. Until
     * then, a row that expired could come back as it was before. An upstream with one order is never behind in this way.
     */
    default CompletableFuture<?> whenCaughtUp(TableDef table) {
        return CompletableFuture.completedFuture(true);
    }

    /** Reads a chunk, beside the stream and other chunks. The last answer is {@link Observation.Read} or {@link Observation.Refused}. */
    void snapshot(Chunk chunk);

    /**
     * Takes a snapshot that lasts, for the chunks of a {@linkplain Part#counted counted} part. The answer is
     * {@link Observation.Pinned} or {@link Observation.Refused}.
     *
     * @param after it must see every change to the part up to here
     */
    void pin(long request, Part part, long after);

    /** Lets that snapshot go, whether or not it has been taken. */
    void unpin(long request);

    void close();
}
