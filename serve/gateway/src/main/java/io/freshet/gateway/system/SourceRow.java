package io.freshet.gateway.system;

import io.freshet.capture.log.CaptureClient;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.SourceStatus;
import io.freshet.core.Frontier;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.source.SourceProbe;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code freshet.sources}.
 *
 * @param reachable whether the primary answered; if not, the head is the last that the controller saw
 * @param status null for a built-in source, and for one whose capture nodes don't answer
 * @param showsServers whether the caller may know the servers' addresses, and the names of all their tables
 */
record SourceRow(
        String name,
        @Nullable Long head,
        boolean reachable,
        @Nullable SourceDef followed,
        @Nullable SourceStatus status,
        @Nullable String waitingFor,
        boolean showsServers) {
    static final SystemRelation RELATION = SystemRelation.fetched("freshet.sources", SourceRow::fetch)
            .column("name", SqlType.TEXT, SourceRow::name)
            .column("head", SqlType.INT8, SourceRow::head)
            .column("reachable", SqlType.BOOLEAN, SourceRow::reachable)
            .column("kind", SqlType.TEXT, row -> row.followed == null ? "built-in" : row.followed.kind())
            .column(
                    "state",
                    SqlType.TEXT,
                    row -> row.of(status -> status.state().label()))
            .column("waiting_for", SqlType.TEXT, SourceRow::waitingFor)
            .column(
                    "primary_server",
                    SqlType.TEXT,
                    row -> row.showsServers
                            ? row.ofPrimary(primary -> primary.server().toString())
                            : null)
            .column("primary_position", SqlType.INT8, row -> row.ofPrimary(SourceStatus.Primary::position))
            .column("decoding_server", SqlType.TEXT, row -> row.showsServers ? row.of(SourceStatus::decoding) : null)
            .column("hold", SqlType.BOOLEAN, row -> row.ofPrimary(SourceStatus.Primary::hasHold))
            .column("slot_bytes", SqlType.INT8, row -> row.of(SourceStatus::slotBytes))
            .column("snapshot_rows", SqlType.INT8, row -> row.ofSnapshot(SourceStatus::snapshotRows))
            .column("snapshot_percent", SqlType.INT8, row -> row.ofSnapshot(status -> (long) status.snapshotPercent()))
            .column("left_out", SqlType.TEXT.array(), row -> row.showsServers ? row.of(SourceStatus::leftOut) : null)
            .column("gtids", SqlType.TEXT, row -> row.of(SourceStatus::place))
            .build();

    private static CompletableFuture<List<SourceRow>> fetch(Caller caller, Job job) {
        return Futures.all(caller.user().watchedSources(caller.catalog()).stream()
                .map(name -> fetch(caller, job, name))
                .toList());
    }

    private static CompletableFuture<SourceRow> fetch(Caller caller, Job job, String name) {
        Cluster cluster = caller.cluster();
        SourceDef followed = caller.catalog().followed(name).orElse(null);
        CompletableFuture<Optional<SourceStatus>> known = job.newWait();
        if (followed == null) {
            known.complete(Optional.empty());
        } else {
            CaptureClient capture = cluster.capture(followed);
            capture.afterElection(() -> known.complete(Optional.ofNullable(capture.status())));
        }
        return known.thenCompose(word -> cluster.summary(job, name).thenApply(summary -> {
            Frontier seen = cluster.controller().heads();
            Long head = summary.map(SourceProbe.Summary::head)
                    .orElse(seen.has(name) ? Long.valueOf(seen.position(name)) : null);
            SourceStatus status = word.orElse(null);
            boolean answers = followed == null
                    || (status != null
                            && status.primary() != null
                            && status.primary().answers());
            return new SourceRow(
                    name,
                    head,
                    summary.isPresent() && answers,
                    followed,
                    status,
                    followed == null ? null : waitingFor(caller, status),
                    caller.user().isSuperuser(caller.catalog()));
        }));
    }

    private static @Nullable String waitingFor(Caller caller, @Nullable SourceStatus status) {
        String trouble = status == null ? "the capture nodes have no leader" : status.trouble();
        return trouble == null ? null : caller.user().sees(caller.catalog(), trouble);
    }

    private <T> @Nullable T of(Function<SourceStatus, @Nullable T> part) {
        return status == null ? null : part.apply(status);
    }

    private <T> @Nullable T ofPrimary(Function<SourceStatus.Primary, T> part) {
        return status == null || status.primary() == null ? null : part.apply(status.primary());
    }

    private <T> @Nullable T ofSnapshot(Function<SourceStatus, T> part) {
        return status == null || !status.isCopying() ? null : part.apply(status);
    }
}
