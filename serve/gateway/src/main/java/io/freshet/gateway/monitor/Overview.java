package io.freshet.gateway.monitor;

import io.freshet.catalog.Catalog;
import io.freshet.controller.load.HotKey;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.system.SinkState;
import io.freshet.gateway.system.ViewState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one user may see of the cluster: its views and their sources. Only a monitor's has any nodes, leases or
 * hot keys, and only a superuser's has the values of those.
 *
 * @param catalog the one whose grants were applied
 * @param atMillis when it was sampled, on the clock of its history
 */
public record Overview(
        Catalog catalog,
        User user,
        long atMillis,
        boolean controllerReachable,
        List<ViewState> views,
        List<SourceState> sources,
        List<SinkState> sinks,
        List<NodeState> nodes,
        List<LeaseState> leases,
        List<HotKey> hotKeys,
        History history) {

    /** The freshness of the user's views over the last few minutes. */
    @FunctionalInterface
    public interface History {
        /** The seconds that are later than this {@link Freshness#atMs}. */
        List<Freshness> after(long millis);
    }

    static Overview of(Sample sample, Catalog catalog, User user) {
        List<ViewState> views = sample.views().stream()
                .filter(state -> user.mayWatch(catalog, state.view().id()))
                .map(state -> state.seenBy(user, catalog))
                .toList();
        List<String> sources = user.watchedSources(catalog);
        boolean seesAll = user.isMonitor(catalog);
        return new Overview(
                catalog,
                user,
                sample.history().getLast().atMillis(),
                sample.controllerReachable(),
                views,
                sample.sources().stream()
                        .filter(source -> sources.contains(source.name()))
                        .map(source -> source.seenBy(user, catalog))
                        .toList(),
                SinkState.seenBy(sample.sinks(), user, catalog),
                seesAll ? sample.nodes() : List.of(),
                seesAll ? sample.leases() : List.of(),
                sample.hotKeys().stream()
                        .filter(_ -> seesAll)
                        .map(key -> user.isSuperuser(catalog)
                                ? key
                                : new HotKey(key.table(), key.column(), "", key.rowsPerSecond()))
                        .toList(),
                millis -> freshness(sample.history(), views, millis));
    }

    public boolean isAdministrator() {
        return user.isMonitor(catalog);
    }

    private static List<Freshness> freshness(List<LagHistory.Second> history, List<ViewState> views, long after) {
        Map<Long, String> sourcesOf = new HashMap<>();
        views.forEach(state ->
                sourcesOf.put(state.view().id(), String.join(" + ", state.view().sources())));
        return history.stream()
                .filter(second -> second.atMillis() > after)
                .flatMap(second -> Freshness.of(second, sourcesOf).stream())
                .toList();
    }
}
