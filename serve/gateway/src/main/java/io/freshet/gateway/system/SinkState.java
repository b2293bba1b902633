package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.connect.api.Confidential;
import io.freshet.controller.protocol.SinkStatus;
import io.freshet.core.Moment;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink stands.
 *
 * @param relation its view's
 * @param target only a superuser sees it
 * @param gateway the one that holds its lease
 * @param frontier the latest at which the target is known to equal the view, or null; and then so is the lag
 * @param waitingFor why it is not current; null if it is
 */
public record SinkState(
        String name,
        long relation,
        String view,
        String target,
        boolean stopped,
        @Nullable String gateway,
        @Nullable String frontier,
        @Nullable Long lagMs,
        @Nullable String waitingFor) {
    static final SystemRelation RELATION = SystemRelation.fetched(
                    "freshet.sinks",
                    (Caller caller, Job job) -> fetch(caller.cluster(), job, caller.catalog())
                            .thenApply(all -> seenBy(all, caller.user(), caller.catalog())))
            .column("name", SqlType.TEXT, SinkState::name)
            .column("frontier", SqlType.TEXT, SinkState::frontier)
            .column("lag_ms", SqlType.INT8, SinkState::lagMs)
            .column("waiting_for", SqlType.TEXT, SinkState::waitingFor)
            .column("view", SqlType.TEXT, SinkState::view)
            .column("target", SqlType.TEXT, SinkState::target)
            .column("gateway", SqlType.TEXT, SinkState::gateway)
            .column("stopped", SqlType.BOOLEAN, SinkState::stopped)
            .build();

    /** Asks the controller, which takes a second at most. */
    public static CompletableFuture<List<SinkState>> fetch(Cluster cluster, Job job, Catalog catalog) {
        if (catalog.sinks().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return job.await(cluster.controller().sinks().exceptionally(_ -> List.of()))
                .thenApply(statuses -> {
                    Map<Long, SinkStatus> byId =
                            statuses.stream().collect(Collectors.toMap(SinkStatus::sink, status -> status));
                    return catalog.sinks().stream()
                            .map(sink -> of(
                                    cluster,
                                    sink,
                                    catalog.viewOfRelation(sink.relation()).orElseThrow(),
                                    sink.isStopped() ? null : byId.get(sink.id())))
                            .toList();
                });
    }

    /** Those of the views that the user may watch. */
    public static List<SinkState> seenBy(List<SinkState> all, User user, Catalog catalog) {
        return all.stream()
                .filter(sink -> user.mayWatch(catalog, sink.relation))
                .map(sink -> new SinkState(
                        sink.name,
                        sink.relation,
                        sink.view,
                        user.sees(catalog, sink.target),
                        sink.stopped,
                        sink.gateway,
                        sink.frontier,
                        sink.lagMs,
                        sink.reasonSeenBy(user, catalog)))
                .toList();
    }

    /** The details follow a colon. They can quote a row, so they are only for those who may read the view. */
    private @Nullable String reasonSeenBy(User user, Catalog catalog) {
        if (waitingFor == null) {
            return null;
        }
        return user.sees(
                catalog,
                user.mayRead(catalog, relation)
                        ? waitingFor
                        : waitingFor.replaceFirst("(?s): .*", ": " + Confidential.mark("")));
    }

    private static SinkState of(Cluster cluster, SinkDef sink, ViewDef view, @Nullable SinkStatus status) {
        Moment shown = status == null ? null : status.moment();
        return new SinkState(
                sink.name(),
                sink.relation(),
                view.name(),
                Confidential.mark(sink.destination()),
                sink.isStopped(),
                status == null ? null : status.holder(),
                shown == null
                        ? null
                        : cluster.history().shown(shown.frontier(), view).toString(),
                shown == null ? null : cluster.controller().lagMillis(shown),
                sink.isStopped() ? "ALTER SINK ... START, because it is stopped" : waitingFor(cluster, view, status));
    }

    private static @Nullable String waitingFor(Cluster cluster, ViewDef view, @Nullable SinkStatus status) {
        if (status == null) {
            return cluster.controller().isConnected()
                    ? "a gateway to be assigned"
                    : "the controller, which can't be reached";
        }
        Moment shown = status.moment();
        if (status.waitingFor() != null
                || (shown != null && cluster.controller().lagMillis(shown) <= Cluster.STALLED_MILLIS)) {
            return status.waitingFor();
        }
        String stall = cluster.controller().waitingFor(view.id());
        return stall != null
                ? "its view, which waits for " + stall
                : "its view's rows to pass through " + status.holder();
    }
}
