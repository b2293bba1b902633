package io.freshet.gateway.transaction;

import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.Rows;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One statement's reads at a source's primary, whose rows its job then holds. They go in one request, or one at a time if
 * together they return more than a request may.
 */
record Scans(Job job, String source, List<Operation> reads) {
    /** How long commits wait for a lone statement between two of its reads. Sending a read's rows takes part of that. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Reads as a transaction of its own, which must not conflict. */
    CompletableFuture<List<List<RowBatch>>> alone(SourceWork work) {
        return work.executeAlone(job, source, reads).thenApply(this::held).exceptionallyCompose(failure -> {
            if (!maySplitHelp(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            return singlyAlone(work);
        });
    }

    /** Locking ends with a primary, so after a failover the reads may have to start again. */
    private CompletableFuture<List<List<RowBatch>>> singlyAlone(SourceWork work) {
        SourceWork own = work.another();
        own.lockFor(PATIENCE);
        List<List<RowBatch>> rows = new ArrayList<>();
        return Futures.andFinally(singly(own, rows), own::abandon).exceptionallyCompose(failure -> {
            if (!Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE)) {
                return CompletableFuture.failedFuture(failure);
            }
            job.memory().add(-byteSize(rows));
            return singlyAlone(work);
        });
    }

    /** Reads as part of a transaction whose statements each see the latest. Earlier answers matter only if it writes there. */
    CompletableFuture<List<List<RowBatch>>> latest(SourceWork work) {
        if (work.isOutdated(source)) {
            return alone(work);
        }
        return within(work)
                .exceptionallyCompose(
                        failure -> Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE) && work.mayOutdate(source)
                                ? withoutPast(work, failure)
                                : CompletableFuture.failedFuture(failure));
    }

    /** DDL may have overtaken an earlier read or these. If it is these, the conflict stands, and the earlier ones are kept. */
    private CompletableFuture<List<List<RowBatch>>> withoutPast(SourceWork work, Throwable conflict) {
        if (!work.isOvertaken()) {
            work.outdate(source);
            return alone(work);
        }
        return alone(work)
                .thenApply(rows -> {
                    work.outdate(source);
                    return rows;
                })
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.hasState(failure, SqlState.UNDEFINED_TABLE)
                                        || Futures.hasState(failure, SqlState.UNDEFINED_COLUMN)
                                ? conflict
                                : failure));
    }

    /** Reads as part of an open transaction. */
    CompletableFuture<List<List<RowBatch>>> within(SourceWork work) {
        if (reads.size() == 1 || !work.canRollBack()) {
            return singly(work, new ArrayList<>());
        }
        Map<String, Long> before = work.mark();
        return work.execute(job, source, reads).thenApply(this::held).exceptionallyCompose(failure -> {
            if (!maySplitHelp(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            work.rollBackTo(before);
            return singly(work, new ArrayList<>());
        });
    }

    private boolean maySplitHelp(Throwable failure) {
        return reads.size() > 1 && Futures.hasState(failure, SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    private CompletableFuture<List<List<RowBatch>>> singly(SourceWork work, List<List<RowBatch>> rows) {
        return Futures.repeat(() -> work.execute(job, source, List.of(reads.get(rows.size())))
                        .thenApply(effects -> rows.addAll(held(effects)) && rows.size() < reads.size()))
                .thenApply(_ -> rows);
    }

    private List<List<RowBatch>> held(List<Effect> effects) {
        List<List<RowBatch>> rows = effects.stream().map(Effect::rows).toList();
        job.memory().add(byteSize(rows));
        return rows;
    }

    private static long byteSize(List<List<RowBatch>> rows) {
        return rows.stream().mapToLong(Rows::byteSize).sum();
    }
}
