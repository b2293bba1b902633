package io.freshet.gateway.query;

import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.source.SourceProbe;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Shows that what a statement has read at the primary, for the sake of its transaction's own writes, also held at the moment
 * of its other inputs. The primary vouches for the answers once more after the moment, and the log from the moment to the
 * head must then have no change of the rows that were read.
 */
final class PrimaryAtMoment {
    private static final int MAX_MOMENTS = 3;

    private final Cluster cluster;
    private final Job job;
    private final ReadScope scope;
    private final List<TableRead> reads;
    private int misses;
    private boolean isRefused;

    /** @param reads those that were answered at the primary, all of one source */
    PrimaryAtMoment(Cluster cluster, Job job, ReadScope scope, List<TableRead> reads) {
        this.cluster = cluster;
        this.job = job;
        this.scope = scope;
        this.reads = reads;
    }

    /** Whether a later moment may do, after a conflict. */
    boolean mayTryAnother() {
        return !isRefused && misses < MAX_MOMENTS;
    }

    /** Fails with 40001 unless the reads held at the moment, which must have been taken by now. */
    CompletableFuture<Done> check(Moment moment) {
        if (reads.isEmpty()) {
            return Futures.done();
        }
        TableDef table = reads.getFirst().table();
        long position = moment.frontier().position(table.source());
        return vouch(reads.getFirst())
                .thenCompose(_ -> cluster.summary(job, table.source()))
                .thenCompose(summary -> {
                    SourceProbe.Summary now = summary.orElseThrow(() -> miss(table));
                    Iterator<TableRead> left = reads.stream()
                            .filter(each -> now.mayHaveChangedAfter(
                                    position, each.table().id()))
                            .iterator();
                    return Futures.repeat(() -> left.hasNext()
                            ? Futures.againAfter(requireUntouched(left.next().at(position), now.head()))
                            : Futures.stop());
                });
    }

    private CompletableFuture<?> vouch(TableRead like) {
        isRefused = true;
        return vouch(job, scope, like).thenRun(() -> isRefused = false);
    }

    /** Any request fails if an earlier answer of the transaction, from that read's source, would now be different. */
    static CompletableFuture<?> vouch(Job job, ReadScope scope, TableRead like) {
        TableDef table = like.table();
        Operation.Scan nothing = new Operation.Scan(table, Exprs.FALSE, List.of(), 0);
        Operation read = new Operation.Read(
                nothing, Constants.encode(like.bindings()), like.bindings().nowMicros());
        return scope.read(job, table.source(), List.of(read));
    }

    private CompletableFuture<?> requireUntouched(ReplicaScan scan, long head) {
        RowCursor cursor = new RowCursor(scan.touched(cluster, head));
        return Futures.andFinally(cursor.read(job, 1, _ -> {}, Futures::done), cursor::close)
                .exceptionallyCompose(failure -> Futures.hasState(failure, SqlState.SNAPSHOT_TOO_OLD)
                        ? CompletableFuture.completedFuture(1L)
                        : CompletableFuture.failedFuture(failure))
                .thenAccept(touched -> {
                    if (touched > 0) {
                        throw miss(scan.input().scan().table());
                    }
                });
    }

    private SqlException miss(TableDef table) {
        misses++;
        ContestedReads contested = scope.contestedReads();
        if (contested != null) {
            reads.forEach(contested::add);
        }
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access: table " + table.qualifiedName()
                        + " may have changed since the moment at which the rest of the statement reads");
    }
}
