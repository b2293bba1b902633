package io.freshet.gateway.query;

import io.freshet.catalog.Births;
import io.freshet.catalog.Premise;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.source.Operation;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a query needs from the transaction that it runs in. */
public interface ReadScope {
    /** What every view that is read must reflect. */
    Frontier minFrontier();

    /** The moment at which the transaction reads, or null if each statement reads the latest state. */
    @Nullable
    Snapshot snapshot();

    /** Where to note a read of a table at a replica, or null if its primary will never have to validate it. */
    @Nullable
    ReplicaReads replicaReads();

    /** Where to note a read of a table at a primary, or null if it need not agree with those at replicas. */
    default @Nullable MixedReads mixedReads() {
        return null;
    }

    /** Where to note a read at a primary that may not have held at the moment, or null if no other try could use that. */
    default @Nullable ContestedReads contestedReads() {
        return null;
    }

    /** Where to note every read, or null unless the transaction is SERIALIZABLE and may write. */
    default @Nullable SerialReads serialReads() {
        return null;
    }

    /** The earlier commits of its session, or null if a view that is read as it stands need not hold them. */
    default @Nullable OwnCommits ownCommits() {
        return null;
    }

    /** See {@link Births#least}. */
    default Frontier birthOf(List<Premise> names) {
        return Frontier.EMPTY;
    }

    /** Does what must come before its {@link #snapshot} is taken. */
    default CompletableFuture<Done> beforeMoment(Job job) {
        return Futures.done();
    }

    /** If other writers wait for the transaction, lets them go ahead once the job is itself held up. */
    default void giveWayIfHeldUp(Job job) {}

    /** Whether other writers wait for the transaction, rather than change what it has read. */
    default boolean isLocking() {
        return false;
    }

    /** Whether the statement is the whole transaction. */
    default boolean isAlone() {
        return false;
    }

    /** Whether the transaction can write. If not, it reads tables at its snapshot too. */
    boolean writable();

    /** Whether it is writing to this source, whose tables must then show its changes. */
    boolean writesTo(String source);

    /** Whether it is expected to. What its replicas answer may then be too old by the time of the write. */
    default boolean willWriteTo(String source) {
        return writesTo(source);
    }

    /** Hears that a read is about to fail with 40001 because its moment lacks this source. */
    default void noteAbsent(String source) {}

    /** Whether it could go on, if only to read, now that its answers from a source have changed. */
    default boolean mayOutdate(String source) {
        return false;
    }

    /** Gives those answers up, if it knows a position at which they held. From then on it conflicts wherever it needs them to hold still. */
    default OptionalLong outdate(String source) {
        return OptionalLong.empty();
    }

    /** Reads at the source's primary, as part of the transaction, and gives the rows of each read, which the job holds. */
    CompletableFuture<List<List<RowBatch>>> read(Job job, String source, List<Operation> reads);
}
