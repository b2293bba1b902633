package io.freshet.gateway.cluster;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.dataflow.Dataflow;
import io.freshet.runtime.Env;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the views that an upgrade or an input's new column has outdated, as CREATE OR REPLACE would. Every gateway
 * tries, and the catalog takes the first request for each view.
 */
public final class ViewRenewal {
    private static final Logger LOG = LoggerFactory.getLogger(ViewRenewal.class);
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** A request can be refused, and a replacement can be given up, so it is made again if the views stay outdated. */
    private static final Duration RETRY = Duration.ofSeconds(2);

    private static final int MOST_DOUBLINGS = 10;

    /** A change costs the controller as much as the catalog is big, so one is under way at a time, with many sets. */
    private static final int SETS_AT_A_TIME = 200;

    private final Env env;
    private final ControllerClient controller;
    private final LongSupplier newIds;

    /** The ids of the first definitions of the sets that need nothing from this gateway, at least for now. */
    private final Set<Long> handled = new HashSet<>();

    /** How many sets may share a request with one whose last was refused. Halving it leaves the one to blame alone. */
    private final Map<Long, Integer> shares = new HashMap<>();

    /** Those of the handled whose plans came out the same, which holds only until the catalog changes. */
    private final Set<Long> unchanged = new HashSet<>();

    /** How often each was accepted and has yet to switch. A new definition that passes a limit is given up after its whole fill. */
    private final Map<Long, Integer> tries = new HashMap<>();

    private long unchangedAt = -1;
    private long settledVersion = -1;
    private int clusterVersion;
    private boolean isAsking;

    private ViewRenewal(Env env, ControllerClient controller, LongSupplier newIds) {
        this.env = env;
        this.controller = controller;
        this.newIds = newIds;
    }

    /** {@code newIds} is called off the loop, by one thread at a time. */
    public static void start(Env env, ControllerClient controller, LongSupplier newIds) {
        env.every(PERIOD, new ViewRenewal(env, controller, newIds)::renewSome);
    }

    private void renewSome() {
        // The membership has it only once the whole process speaks it.
        if (clusterVersion != env.config().spokenVersion()) {
            clusterVersion = env.config().spokenVersion();
            settledVersion = -1;
            unchangedAt = -1;
        }
        Catalog catalog = controller.catalog();
        if (isAsking || catalog.version() == settledVersion || !controller.isConnected()) {
            return;
        }
        if (catalog.version() != unchangedAt) {
            handled.removeAll(unchanged);
            unchanged.clear();
            unchangedAt = catalog.version();
        }
        List<List<ViewDef>> outdated = OutdatedViews.in(catalog, clusterVersion);
        shares.keySet()
                .retainAll(outdated.stream().map(views -> views.getFirst().id()).collect(Collectors.toSet()));
        tries.keySet()
                .removeIf(first -> catalog.view(first)
                        .filter(view -> view.version() < clusterVersion)
                        .isEmpty());
        List<List<ViewDef>> waiting = outdated.stream()
                .filter(views -> !handled.contains(views.getFirst().id()))
                .toList();
        settledVersion = waiting.isEmpty() ? catalog.version() : -1;
        List<List<ViewDef>> batch = new ArrayList<>();
        int most = SETS_AT_A_TIME;
        for (List<ViewDef> views : waiting) {
            long first = views.getFirst().id();
            most = Math.min(most, shares.getOrDefault(first, most));
            if (batch.size() >= most) {
                break;
            }
            handled.add(first);
            batch.add(views);
        }
        if (!batch.isEmpty()) {
            isAsking = true;
            int version = clusterVersion;
            env.offload(
                    () -> batch.stream()
                            .map(views -> changesFor(views, catalog, version))
                            .toList(),
                    changes -> planned(batch, changes));
        }
    }

    private void planned(List<List<ViewDef>> batch, List<List<CatalogChange>> changes) {
        List<Long> firsts = new ArrayList<>();
        List<CatalogChange> renewed = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            (renewed.addAll(changes.get(i)) ? firsts : unchanged)
                    .add(batch.get(i).getFirst().id());
        }
        isAsking = !renewed.isEmpty();
        if (isAsking) {
            request(firsts, renewed);
        }
    }

    private List<CatalogChange> changesFor(List<ViewDef> views, Catalog catalog, int version) {
        ViewDef first = views.getFirst();
        if (first.isOfThisDialect() && first.version() < version) {
            return Replanner.raise(catalog, first, version, Dataflow::check, newIds);
        }
        return Replanner.renew(catalog, views, Dataflow::check, newIds).stream()
                .<CatalogChange>map(CatalogChange.RenewView::new)
                .toList();
    }

    private static void announce(CatalogChange change) {
        if (change instanceof CatalogChange.RenewView(CatalogChange.Replanned renewed)) {
            LOG.info(
                    "computing view {} again, since its plan is outdated",
                    renewed.view().name());
        }
    }

    private void request(List<Long> firsts, List<CatalogChange> renewed) {
        renewed.forEach(ViewRenewal::announce);
        var _ = controller
                .changeCatalog(renewed)
                .whenCompleteAsync(
                        (_, failure) -> {
                            isAsking = false;
                            if (failure != null) {
                                firsts.forEach(first -> shares.put(first, Math.ceilDiv(firsts.size(), 2)));
                            }
                            firsts.forEach(first ->
                                    retryLater(first, failure == null ? tries.merge(first, 1, Integer::sum) : 1));
                        },
                        env);
    }

    private void retryLater(long first, int tried) {
        env.schedule(RETRY.multipliedBy(1L << Math.min(tried - 1, MOST_DOUBLINGS)), () -> {
            handled.remove(first);
            settledVersion = -1;
        });
    }
}
