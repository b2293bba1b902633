package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.ViewLoad;
import io.freshet.core.Moment;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.store.ViewStatus;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a view stands.
 *
 * @param frontier null while it is filling, or if its store doesn't answer; and then so is the lag
 * @param waitingFor why it is stalled or failing; null if it is neither
 * @param failing whether its query fails on a row, so that reads of it get that error
 * @param holder the run that its store has leased it to
 * @param settled whether it and its standby are built, and are not being moved
 * @param cpuCores its share of its group's processor time; null until it has workers, and then so is its share of the state
 * @param costliestOperator the one that takes most of that; null if none has work, or the user may not see its plan
 * @param diskBytes its share of the state that workers have in files
 * @param storedRows its different rows, and then their size on each of its store's voters; null if its store doesn't say
 * @param fillPercent how far the first fill of the view, or of its replacement, has come; null if there is none
 * @param replacement where a new definition of it stands; null if there is none
 */
public record ViewState(
        ViewDef view,
        @Nullable String frontier,
        @Nullable Long lagMillis,
        @Nullable String waitingFor,
        boolean failing,
        @Nullable Long holder,
        List<String> workers,
        boolean settled,
        @Nullable Double cpuCores,
        @Nullable String costliestOperator,
        @Nullable Long stateBytes,
        @Nullable Long diskBytes,
        @Nullable Long storedRows,
        @Nullable Long storedBytes,
        @Nullable Integer fillPercent,
        @Nullable String replacement) {

    private static final String SILENT_STORE = "its view store, which doesn't answer";
    private static final String FAILING = "a row to be mended: its query fails, and reads get the error";

    /** Asks the view stores, which takes a second at most. */
    public static CompletableFuture<List<ViewState>> fetch(Cluster cluster, Job job, Collection<ViewDef> views) {
        return job.await(cluster.mirror().statuses())
                .thenApply(statuses -> views.stream()
                        .map(view -> of(cluster, view, statuses.get(view.id())))
                        .toList());
    }

    public boolean hasSilentStore() {
        return SILENT_STORE.equals(waitingFor);
    }

    public ViewState seenBy(User user, Catalog catalog) {
        return new ViewState(
                view,
                frontier,
                lagMillis,
                waitingFor == null ? null : user.sees(catalog, waitingFor),
                failing,
                holder,
                workers,
                settled,
                cpuCores,
                costliestOperator != null && user.maySeeInside(catalog, view) ? costliestOperator : null,
                stateBytes,
                diskBytes,
                storedRows,
                storedBytes,
                fillPercent,
                replacement == null ? null : user.sees(catalog, replacement));
    }

    private static ViewState of(Cluster cluster, ViewDef view, @Nullable ViewStatus status) {
        Moment published = status == null ? null : status.published();
        if (published != null && !view.isShownAt(published)) {
            published = null;
        }
        ViewLoad load = cluster.controller().lastLoad(view.id());
        Optional<ViewDef> draft = cluster.catalog().replacements().draftOf(view);
        String stall =
                status == null && cluster.mirror().missedAShard() ? SILENT_STORE : cluster.waitingFor(view, published);
        boolean failing = published != null && status != null && status.failing();
        return new ViewState(
                view,
                published == null
                        ? null
                        : cluster.history().shown(published.frontier(), view).toString(),
                published == null ? null : cluster.controller().lagMillis(published),
                stall == null && failing ? FAILING : stall,
                failing,
                status == null ? null : status.holder(),
                cluster.controller().workers(view.id(), status == null ? null : status.holder()),
                published != null && cluster.controller().isSettled(view.id()),
                load == null ? null : load.cores(),
                load == null ? null : load.costliest(),
                load == null ? null : load.stateBytes(),
                load == null ? null : load.diskBytes(),
                status == null ? null : status.size().rows(),
                status == null ? null : status.size().bytes(),
                draft.or(() -> Optional.of(view).filter(_ -> status != null && status.published() == null))
                        .map(filling -> fillPercent(cluster, filling))
                        .orElse(null),
                draft.map(next -> "waiting for "
                                + Objects.requireNonNullElse(
                                        cluster.controller().waitingFor(next.id()), "the switch"))
                        .orElse(null));
    }

    private static int fillPercent(Cluster cluster, ViewDef view) {
        ViewLoad load = cluster.controller().lastLoad(view.id());
        return load == null ? 0 : load.run().fillPercent();
    }
}
