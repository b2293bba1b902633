package io.freshet.gateway.http;

import io.freshet.core.Frontier;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.system.ViewState;
import io.freshet.plan.Catalog;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code /metrics}: this node's meters, and where each view and source stands. All loops share one of these. */
public final class Metrics {
    static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final PrometheusMeterRegistry node = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    public Metrics(CompositeMeterRegistry registry) {
        registry.add(node);
    }

    /** A user sees the series of its own views and their sources. Only a superuser sees the node's. */
    CompletableFuture<String> scrape(Cluster cluster, Job job, User user) {
        Catalog catalog = cluster.catalog();
        return ViewState.fetch(cluster, job, user.views(catalog))
                .thenCompose(views -> job.offload(() -> (user.isSuperuser(catalog) ? node.scrape() : "")
                        + describe(cluster, user.sources(catalog), views)));
    }

    /** Views come and go, so their series are made afresh for each scrape. */
    private static String describe(Cluster cluster, List<String> sources, List<ViewState> views) {
        PrometheusMeterRegistry now = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        gauge(
                now,
                "controller.reachable",
                "Whether this gateway hears the controller",
                cluster.controller().isConnected() ? 1 : 0);
        Frontier heads = cluster.controller().heads().restrict(sources);
        for (String source : heads.sources()) {
            gauge(now, "source.head", "A source's last position", (double) heads.position(source), "source", source);
        }
        for (ViewState state : views) {
            String name = state.view().name();
            if (state.lagMillis() != null) {
                gauge(
                        now,
                        "view.lag.seconds",
                        "The age of a view's frontier",
                        state.lagMillis() / 1000.0,
                        "view",
                        name);
            }
            gauge(
                    now,
                    "view.stalled",
                    "Whether a view is filling or stalled",
                    state.waitingFor() == null ? 0 : 1,
                    "view",
                    name);
        }
        return now.scrape();
    }

    private static void gauge(MeterRegistry registry, String name, String description, double value, String... tags) {
        Gauge.builder("freshet." + name, () -> value)
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
