package io.freshet.gateway.cluster;

import io.freshet.controller.client.ControllerClient;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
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

    /** Planning takes milliseconds, and the loop has other work. */
    private static final int VIEWS_AT_A_TIME = 10;

    private final Env env;
    private final ControllerClient controller;
    private final LongSupplier newIds;

    /** The ids of the definitions that need nothing more from this gateway. */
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
        List<ViewDef> waiting = catalog.views().stream()
                .filter(view -> !handled.contains(view.id())
                        && Replanner.isOutdated(catalog, view)
                        && catalog.replacements().draftOf(view).isEmpty())
                .limit(VIEWS_AT_A_TIME)
                .toList();
        settledVersion = waiting.isEmpty() ? catalog.version() : -1;
        for (ViewDef view : waiting) {
            handled.add(view.id());
            Replanner.renew(catalog, view, newIds).ifPresent(this::request);
        }
    }

    private void request(CatalogChange.Replanned renewed) {
        var _ = controller
                .changeCatalog(List.of(new CatalogChange.RenewView(renewed)))
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                LOG.info(
                                        "computing view {} again, since its plan is outdated",
                                        renewed.view().name());
                            } else {
                                env.schedule(Duration.ofSeconds(1), () -> {
                                    handled.remove(renewed.predecessor());
                                    settledVersion = -1;
                                });
                            }
                        },
                        env);
    }
}
