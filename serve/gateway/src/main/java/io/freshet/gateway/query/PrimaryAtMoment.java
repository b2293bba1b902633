package io.freshet.gateway.query;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.source.SourceProbe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Shows that what a statement has read at the primary, for the sake of its transaction's own writes, is of one moment with its other
 * inputs. The primary validates the answers once more. Then either those inputs must still hold, or the log from their moment to the
 * head must have no change of the rows that were read.
 */
final class PrimaryAtMoment {
    private static final int MAX_MOMENTS = 3;
    private static final int ROWS_PER_LOOK = 256;

    private final Cluster cluster;
    private final Job job;
    private final ReadScope scope;
    private int misses;
    private boolean isRefused;

    PrimaryAtMoment(Cluster cluster, Job job, ReadScope scope) {
        this.cluster = cluster;
        this.job = job;
        this.scope = scope;
    }

    /** Whether a later moment may do, after a conflict. */
    boolean mayTryAnother() {
        return !isRefused && misses < MAX_MOMENTS;
    }

    /**
     * Fails with 40001 unless the reads are of one moment with the other inputs, whose moment must have passed by now.
     *
     * @param reads those that were answered at the primary, all of one source
     */
    CompletableFuture<Done> check(List<TableRead> reads, Basis others) {
        return check(reads, _ -> true, others);
    }

    /** The same, if only some of their rows were read. */
    CompletableFuture<Done> check(List<TableRead> reads, Predicate<RowReader> wasRead, Basis others) {
        return reads.isEmpty()
                ? Futures.done()
                : validate(reads.getFirst()).thenCompose(_ -> compare(reads, wasRead, others));
    }

    /** Fails with 40001 if the rows that were read have changed since a position, which came before the reads. */
    CompletableFuture<Done> requireUnchangedSince(List<TableRead> reads, long position) {
        return compare(reads, _ -> true, Basis.only(position));
    }

    private CompletableFuture<Done> compare(List<TableRead> reads, Predicate<RowReader> wasRead, Basis others) {
        TableDef table = reads.getFirst().table();
        return cluster.summary(job, table.source()).thenCompose(summary -> {
            SourceProbe.Summary now = summary.orElseThrow(() -> miss(reads, table));
            List<TableRead> doubtful = reads.stream()
                    .filter(each -> now.mayHaveChangedAfter(
                            others.position(), each.table().id()))
                    .toList();
            if (doubtful.isEmpty()) {
                return Futures.done();
            }
            Function<TableRead, CompletableFuture<?>> requireUntouched =
                    read -> isTouched(read.at(others.position()), wasRead, now.head())
                            .thenAccept(touched -> {
                                if (touched) {
                                    throw miss(reads, read.table());
                                }
                            });
            return others.stillHolds()
                    .get()
                    .thenCompose(holds -> holds ? Futures.done() : Futures.inTurn(doubtful, requireUntouched));
        });
    }

    private CompletableFuture<?> validate(TableRead like) {
        isRefused = true;
        return validate(job, scope, like).thenRun(() -> isRefused = false);
    }

    /** Any request fails if an earlier answer of the transaction, from that read's source, would now be different. */
    static CompletableFuture<?> validate(Job job, ReadScope scope, TableRead like) {
        TableDef table = like.table();
        Operation.Scan nothing = new Operation.Scan(table, Exprs.FALSE, List.of(), 0);
        Operation read = new Operation.Read(
                nothing, Constants.encode(like.bindings()), like.bindings().nowMicros());
        return scope.read(job, table.source(), List.of(read));
    }

    private CompletableFuture<Boolean> isTouched(ReplicaScan scan, Predicate<RowReader> wasRead, long head) {
        RowCursor cursor = new RowCursor(scan.touched(cluster, head));
        boolean[] touched = {false};
        CompletableFuture<Done> searched = Futures.repeat(() -> job.share()
                .thenCompose(
                        _ -> cursor.read(job, ROWS_PER_LOOK, row -> touched[0] |= wasRead.test(row), Futures::done))
                .thenApply(count -> count == ROWS_PER_LOOK && !touched[0]));
        return Futures.andFinally(searched, cursor::close)
                .thenApply(_ -> touched[0])
                .exceptionallyCompose(
                        failure -> Futures.hasState(failure, SqlState.SNAPSHOT_TOO_OLD) || Futures.isDataError(failure)
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(failure));
    }

    private SqlException miss(List<TableRead> reads, TableDef table) {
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
