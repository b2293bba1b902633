package io.freshet.gateway.query;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Claim;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all of a repeatable transaction's reads to one real state, though primaries answer at the present, and views and replicas at
 * its moment. Either the primaries' answers all held at the moment too, or every answer holds still. Only tables of built-in sources
 * can be shown to hold still.
 */
public final class MixedReads implements AutoCloseable {
    private static final long MAX_BYTES = 4 << 20;

    private final Cluster cluster;
    private final ReplicaReads atReplicas;
    private final BiFunction<Job, String, CompletableFuture<Done>> checkReplicaReads;

    /** By source, the reads at the primary that have not been shown to hold at the moment. */
    private final Map<String, Set<TableRead>> unproven = new TreeMap<>();

    /** The sources whose primaries have given other answers than those. */
    private final Set<String> unlisted = new HashSet<>();

    /** For each built-in source that has been read, its latest read. */
    private final Map<String, TableRead> latest = new TreeMap<>();

    /** By source, the catalog's version at the first read that only its primary answered. DDL leaves no trace in a source's log. */
    final Map<String, Long> firstVersions = new TreeMap<>();
    /** For each source whose answers have changed, the position at which it is read from then on. */
    final Map<String, Long> pastPositions = new TreeMap<>();

    private boolean hasUnrepeatable;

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

    /** Notes a read at the moment that no primary can repeat. */
    void addUnrepeatable() {
        hasUnrepeatable = true;
    }

    /** @param isAtPresent false if it is known to have held at the moment */
    void add(TableRead read, boolean isAtPresent) {
        String source = read.input().source();
        if (cluster.catalog().followed(source).isPresent()) {
            addUnrepeatable();
            return;
        }
        latest.put(source, read);
        if (!isAtPresent || unproven.getOrDefault(source, Set.of()).contains(read)) {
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
     * Fails with 40001 unless all answers so far fit one state.
     *
     * @param validated the source whose primary has just answered, if that is all that the statement read
     * @param wasError whether that answer was an error
     * @param at the transaction's moment, if it has one
     */
    CompletableFuture<Done> check(
            Job job, ReadScope scope, @Nullable String validated, boolean wasError, Snapshot.@Nullable Pinned at) {
        String failed = wasError ? validated : null;
        if (unproven.isEmpty() && unlisted.isEmpty()) {
            return Futures.done();
        }
        if (at != null && hasUnrepeatable) {
            // Answers that were too many to list came before the moment, so it must do that they hold after it too.
            List<String> doubtful =
                    latest.keySet().stream().filter(unlisted::contains).toList();
            return proveAtMoment(job, scope, failed, at)
                    .thenCompose(_ -> Futures.inTurn(doubtful, source -> requireStill(job, scope, source, validated)));
        }
        List<String> sources = List.copyOf(latest.keySet());
        if (at == null || !unlisted.isEmpty() || sources.stream().noneMatch(atReplicas::hasUnchecked)) {
            return Futures.inTurn(sources, source -> requireStill(job, scope, source, validated));
        }
        // This proof comes first because the other gives the primaries more to watch. A cancel fails both.
        return proveAtMoment(job, scope, failed, at)
                .exceptionallyCompose(
                        _ -> Futures.inTurn(sources, source -> requireStill(job, scope, source, validated)));
    }

    private CompletableFuture<?> requireStill(Job job, ReadScope scope, String source, @Nullable String validated) {
        if (atReplicas.hasUnchecked(source)) {
            return checkReplicaReads.apply(job, source);
        }
        return source.equals(validated)
                ? Futures.done()
                : PrimaryAtMoment.validate(job, scope, Check.notNull(latest.get(source), "a read"));
    }

    private CompletableFuture<Done> proveAtMoment(
            Job job, ReadScope scope, @Nullable String failed, Snapshot.Pinned at) {
        return Futures.inTurn(
                List.copyOf(unproven.keySet()), source -> proveAtMoment(job, scope, source, source.equals(failed), at));
    }

    private CompletableFuture<Done> proveAtMoment(
            Job job, ReadScope scope, String source, boolean hasJustFailed, Snapshot.Pinned at) {
        List<TableRead> reads = List.copyOf(unproven.getOrDefault(source, Set.of()));
        if (!at.moment().frontier().has(source)) {
            scope.noteAbsent(source);
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "this transaction's moment lacks source \"" + source + "\", which did not answer");
        }
        reads.forEach(read -> at.requireSameNames(read.input(), cluster.catalog()));
        PrimaryAtMoment proof = new PrimaryAtMoment(cluster, job, scope);
        long position = at.moment().frontier().position(source);
        // An error validates the earlier answers too, and any further request would only repeat it.
        return (hasJustFailed ? proof.requireUnchangedSince(reads, position) : proof.check(reads, Basis.only(position)))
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
