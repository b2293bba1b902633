package io.freshet.gateway.query;

import io.freshet.core.Hashing;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult.Effect;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a transaction has read of tables at replicas, where no conflict is noticed. Before its first write to a source,
 * each of those reads is repeated at the primary, which from then on watches it like any other. It must give the same rows.
 */
public final class ReplicaReads implements AutoCloseable {
    private final Cluster cluster;

    /** By source, the reads that its primary doesn't watch yet. */
    private final Map<String, Set<ReplicaScan>> unchecked = new HashMap<>();

    private final Claim memory = new Claim();
    private long bytes;

    /** The sources of reads that there was no room to remember. */
    private final Set<String> forgotten = new HashSet<>();

    public ReplicaReads(Cluster cluster) {
        this.cluster = cluster;
    }

    void add(TableRead read, long position) {
        ReplicaScan scan = read.at(position);
        Set<ReplicaScan> scans = uncheckedOf(scan.input().source());
        if (scans.contains(scan)) {
            return;
        }
        long wanted = bytes + read.byteSize();
        if (memory.tryResize(wanted)) {
            bytes = wanted;
            scans.add(scan);
        } else {
            forgotten.add(scan.input().source());
        }
    }

    boolean hasUnchecked(String source) {
        return forgotten.contains(source) || !uncheckedOf(source).isEmpty();
    }

    private Set<ReplicaScan> uncheckedOf(String source) {
        return unchecked.computeIfAbsent(source, _ -> new LinkedHashSet<>());
    }

    /**
     * Fails with 40001 unless every read of the source still holds.
     *
     * @param primary runs operations there, as part of the transaction, which goes on after a data error
     */
    public CompletableFuture<Done> check(
            Job job, String source, Function<List<Operation>, CompletableFuture<List<Effect>>> primary) {
        if (forgotten.contains(source)) {
            throw conflict("the gateway had no room to remember what was read of source \"" + source + "\"");
        }
        Iterator<ReplicaScan> left = List.copyOf(uncheckedOf(source)).iterator();
        return Futures.repeat(() -> {
            if (!left.hasNext()) {
                return Futures.stop();
            }
            ReplicaScan scan = left.next();
            TableRead read = new TableRead(scan.input(), scan.bindings());
            // Its query may have failed on the same row and been rolled back, or never have come to that row.
            return requireSame(job, read, scan.position(), primary)
                    .exceptionallyCompose(failure -> Futures.isDataError(failure)
                            ? requireSame(job, read.unfailing(), scan.position(), primary)
                            : CompletableFuture.failedFuture(failure))
                    .thenApply(_ -> {
                        uncheckedOf(source).remove(scan);
                        return true;
                    });
        });
    }

    private CompletableFuture<Done> requireSame(
            Job job,
            TableRead read,
            long position,
            Function<List<Operation>, CompletableFuture<List<Effect>>> primary) {
        return primary.apply(List.of(read.digesting()))
                .thenCompose(effects -> digestAtReplica(job, read.at(position)).thenApply(then -> {
                    if (then != effects.getFirst().count()) {
                        throw conflict("table " + read.table().qualifiedName() + " has changed since it was read");
                    }
                    return Done.DONE;
                }));
    }

    /** The rows are read again, since most transactions never write, and a query may stop before the last row. */
    private CompletableFuture<Long> digestAtReplica(Job job, ReplicaScan scan) {
        RowCursor cursor = new RowCursor(scan.outputs(cluster));
        int width = scan.input().scan().outputs().size();
        long[] sum = {0};
        CompletableFuture<Long> counted = cursor.read(
                job,
                RowCursor.ALL,
                row -> sum[0] += Hashing.hash(row.data(), row.start(0), row.start(width) - row.start(0)),
                Futures::done);
        return Futures.andFinally(counted, cursor::close)
                .thenApply(count -> Hashing.combine(sum[0], count))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.hasState(failure, SqlState.SNAPSHOT_TOO_OLD)
                                ? conflict(Futures.toError(failure).message())
                                : failure));
    }

    private static SqlException conflict(String reason) {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + reason);
    }

    @Override
    public void close() {
        memory.close();
    }
}
