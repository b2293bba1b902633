package io.freshet.gateway.cluster;

import io.freshet.controller.client.ControllerClient;
import io.freshet.dataflow.Dataflow;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the views that an upgrade or a table's new column has outdated, as CREATE OR REPLACE would. Every gateway
 * tries, and the catalog takes the first request for each view.
 */
public final class ViewRenewal {
    private static final Logger LOG = LoggerFactory.getLogger(ViewRenewal.class);
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** A request can be refused, and a replacement can be given up, so it is made again if the views stay outdated. */
    private static final Duration RETRY = Duration.ofSeconds(2);

    /** Planning takes milliseconds, and the loop has other work. */
    private static final int SETS_AT_A_TIME = 10;

    private final Env env;
    private final ControllerClient controller;
    private final LongSupplier newIds;

    /** The ids of the first definitions of the sets that need nothing from this gateway, at least for now. */
    private final Set<Long> handled = new HashSet<>();

    private long settledVersion = -1;

    private ViewRenewal(Env env, ControllerClient controller, LongSupplier newIds) {
        this.env = env;
        this.controller = controller;
        this.newIds = newIds;
    }

    public static void start(Env env, ControllerClient controller, LongSupplier newIds) {
        env.every(PERIOD, new ViewRenewal(env, controller, newIds)::renewSome);
    }

    private void renewSome() {
        Catalog catalog = controller.catalog();
        if (catalog.version() == settledVersion || !controller.isConnected()) {
            return;
        }
        List<List<ViewDef>> waiting = OutdatedViews.in(catalog).stream()
                .filter(views -> !handled.contains(views.getFirst().id()))
                .limit(SETS_AT_A_TIME)
                .toList();
        settledVersion = waiting.isEmpty() ? catalog.version() : -1;
        for (List<ViewDef> views : waiting) {
            handled.add(views.getFirst().id());
            List<CatalogChange.Replanned> renewed = Replanner.renew(catalog, views, Dataflow::check, newIds);
            if (!renewed.isEmpty()) {
                request(views.getFirst().id(), renewed);
            }
        }
    }

    private void request(long first, List<CatalogChange.Replanned> renewed) {
        var _ = controller
                .changeCatalog(renewed.stream()
                        .<CatalogChange>map(CatalogChange.RenewView::new)
                        .toList())
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                renewed.forEach(each -> LOG.info(
                                        "computing view {} again, since its plan is outdated",
                                        each.view().name()));
                            }
                            env.schedule(RETRY, () -> {
                                handled.remove(first);
                                settledVersion = -1;
                            });
                        },
                        env);
    }
}
