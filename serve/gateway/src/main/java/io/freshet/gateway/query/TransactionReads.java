package io.freshet.gateway.query;

import io.freshet.core.Moment;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes what a statement has read agree with its transaction's other reads, and notes it for their later checks. */
final class TransactionReads {
    private final Cluster cluster;
    private final Job job;
    private final ReadScope scope;
    private final CompiledQuery query;
    private final List<Input.View> views;
    private final List<Input.Table> tables;
    private final InputReader reader;

    TransactionReads(
            Cluster cluster,
            Job job,
            ReadScope scope,
            CompiledQuery query,
            List<Input.View> views,
            List<Input.Table> tables,
            InputReader reader) {
        this.cluster = cluster;
        this.job = job;
        this.scope = scope;
        this.query = query;
        this.views = views;
        this.tables = tables;
        this.reader = reader;
    }

    /** Only the moment that has been answered at counts, and not one that was given up for a later one. */
    void noteReplicaReads(Moment moment) {
        for (Input.Table table : tables) {
            ReplicaReads earlier = reader.isReadAtPrimary(table) ? null : scope.replicaReads();
            if (earlier != null && cluster.catalog().followed(table.source()).isEmpty()) {
                earlier.add(reader.readOf(table), moment.frontier().position(table.source()));
            }
        }
    }

    /** Holds the answers back until they are known to agree with the transaction's earlier ones. */
    CompletableFuture<List<Answer>> requireOneState(List<Answer> answers) {
        Snapshot snapshot = tables.isEmpty() && views.isEmpty() ? null : scope.snapshot();
        if (snapshot == null) {
            return CompletableFuture.completedFuture(answers);
        }
        return Futures.attempt(() -> {
                    snapshot.noteNames(tables);
                    return checkMixedReads(snapshot);
                })
                .thenCompose(_ -> noteSerialReads())
                .thenApply(_ -> answers)
                .whenComplete((_, failure) -> InputReader.closeIfFailed(answers, failure));
    }

    private CompletableFuture<Done> noteSerialReads() {
        SerialReads serial = scope.serialReads();
        return serial == null
                ? Futures.done()
                : serial.add(job, reader.tablesOutside(null), reader.failedAtPrimary ? List.of() : query.behindViews());
    }

    private CompletableFuture<Done> checkMixedReads(Snapshot snapshot) {
        MixedReads mixed = scope.mixedReads();
        if (mixed == null) {
            return Futures.done();
        }
        if (reader.failedAtPrimary) {
            tables.stream().filter(reader::isReadAtPrimary).forEach(table -> mixed.add(reader.readOf(table), true));
            return mixed.check(job, scope, reader.primary, true, snapshot.pinned());
        }
        if (!views.isEmpty()) {
            mixed.addUnrepeatable();
        }
        // A statement with several kinds of input has shown that they all held at the moment.
        boolean isAtPresent = views.isEmpty() && tables.stream().allMatch(reader::isReadAtPrimary);
        tables.forEach(table -> mixed.add(reader.readOf(table), isAtPresent));
        return mixed.check(job, scope, isAtPresent ? reader.primary : null, false, snapshot.pinned());
    }
}
