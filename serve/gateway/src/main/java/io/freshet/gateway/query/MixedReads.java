package io.freshet.gateway.query;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Claim;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a repeatable transaction to one state of a source that it reads both at the primary and, at its moment, at the
 * replicas. Either the primary's answers all held at the moment too, or the replicas' answers all hold still.
 */
public final class MixedReads implements AutoCloseable {
    private static final long MAX_BYTES = 4 << 20;

    private final Cluster cluster;
    private final ReplicaReads atReplicas;
    private final BiFunction<Job, String, CompletableFuture<Done>> checkReplicaReads;

    /** By source, the reads at the primary that have not been shown to hold at the moment. */
    private final Map<String, Set<TableRead>> unproven = new HashMap<>();

    /** The sources whose primaries have given other answers than those. */
    private final Set<String> unlisted = new HashSet<>();

    private final Claim memory = new Claim();
    private long bytes;

    /** Starts with no reads. {@code checkReplicaReads} runs {@link ReplicaReads#check} for a source. */
    public MixedReads(
            Cluster cluster,
            ReplicaReads atReplicas,
            BiFunction<Job, String, CompletableFuture<Done>> checkReplicaReads) {
        this.cluster = cluster;
        this.atReplicas = atReplicas;
        this.checkReplicaReads = checkReplicaReads;
    }

    void addAtPrimary(TableRead read) {
        String source = read.input().source();
        if (unlisted.contains(source) || unproven.getOrDefault(source, Set.of()).contains(read)) {
            return;
        }
        long wanted = bytes + read.byteSize();
        if (wanted <= MAX_BYTES && memory.tryKeep(wanted)) {
            bytes = wanted;
            unproven.computeIfAbsent(source, _ -> new LinkedHashSet<>()).add(read);
        } else {
            addUnlisted(source);
        }
    }

    /** Notes answers of a primary that can't be shown to hold at the moment, such as those to writes. */
    public void addUnlisted(String source) {
        unlisted.add(source);
        forget(source);
    }

    /**
     * Fails with 40001 unless all answers of the source so far fit one state of it.
     *
     * @param at the transaction's moment, if it has one
     */
    CompletableFuture<Done> check(Job job, ReadScope scope, String source, Snapshot.@Nullable Pinned at) {
        if (at == null || !atReplicas.hasUnchecked(source)) {
            return Futures.done();
        }
        if (unlisted.contains(source)) {
            return checkReplicaReads.apply(job, source);
        }
        // This proof comes first because the other gives the primary more to watch. A cancel fails both.
        return Futures.attempt(() -> proveAtMoment(job, scope, source, at))
                .exceptionallyCompose(_ -> checkReplicaReads.apply(job, source));
    }

    private CompletableFuture<Done> proveAtMoment(Job job, ReadScope scope, String source, Snapshot.Pinned at) {
        List<TableRead> reads = List.copyOf(unproven.getOrDefault(source, Set.of()));
        reads.forEach(read -> at.requireSameNames(read.input(), cluster.catalog()));
        return new PrimaryAtMoment(cluster, job, scope, reads)
                .check(at.moment())
                .thenApply(done -> {
                    forget(source);
                    return done;
                });
    }

    private void forget(String source) {
        Set<TableRead> reads = unproven.remove(source);
        if (reads != null) {
            bytes -= reads.stream().mapToLong(TableRead::byteSize).sum();
            memory.resize(bytes);
        }
    }

    @Override
    public void close() {
        unproven.clear();
        memory.close();
    }
}
