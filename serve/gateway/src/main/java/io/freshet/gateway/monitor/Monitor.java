package io.freshet.gateway.monitor;

import io.freshet.catalog.Catalog;
import io.freshet.controller.load.RunLoad;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.system.SinkState;
import io.freshet.gateway.system.ViewState;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import io.freshet.runtime.roll.RollReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Samples the cluster. Any thread may ask it for an overview. */
public final class Monitor {
    /** How far back freshness is remembered, and so the longest lag of a replica that can be told. */
    static final Duration MEMORY = Duration.ofMinutes(5);

    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration HEAD_PERIOD = Duration.ofMillis(100);

    /** How long before a sample the controller is asked, so that the sample has its answers. */
    private static final Duration LEAD = Duration.ofMillis(100);

    /** A sample may wait a second for the stores, and then serves for a period. One that is older was taken before a pause. */
    private static final Duration MAX_AGE = Duration.ofMillis(2500);

    private static final int GATEWAYS_A_PERIOD = 4;
    private static final int WATCHED_PERIODS = 3;

    private final Cluster cluster;
    private final Env env;
    private final RollReader roll;
    private final HeadHistory heads = new HeadHistory();
    private final Diary diary = new Diary();
    private final LagHistory lags = new LagHistory();
    private volatile List<RunLoad> load = List.of();
    private CompletableFuture<?> askingLoad = Futures.done();
    private volatile long periods;
    private volatile long askedAtPeriod = -WATCHED_PERIODS;
    private volatile @Nullable Sample latest;
    private volatile CompletableFuture<Sample> next = new CompletableFuture<>();

    /** Starts sampling on the cluster's loop. */
    public Monitor(Cluster cluster) {
        this.cluster = cluster;
        this.env = cluster.env();
        this.roll = cluster.roll();
        env.execute(() -> {
            env.every(
                    HEAD_PERIOD,
                    () -> heads.add(env.nanoTime(), cluster.controller().heads()));
            env.every(PERIOD, () -> {
                if (!isDue()) {
                    return;
                }
                roll.refresh();
                refreshLoad();
                // At an even pace, samples would keep step with the moments, and see only one part of their cycle.
                env.schedule(LEAD.plusMillis(env.random().nextLong(LEAD.toMillis())), this::sample);
            });
        });
    }

    /**
     * What the user may see now. Just after a change of the catalog, it waits for the next sample. A view that a sample
     * lacks or has as filling may have been read since, so the stores are then asked again.
     */
    public CompletableFuture<Overview> overview(Job job, User user) {
        askedAtPeriod = periods;
        Sample known = latest;
        CompletableFuture<Sample> sample = (known != null
                                && isRecent(known)
                                && known.catalogVersion() == cluster.catalog().version()
                        ? CompletableFuture.completedFuture(known)
                        : job.await(next.thenCompose(
                                taken -> isRecent(taken) ? CompletableFuture.completedFuture(taken) : next)))
                .thenCompose(taken -> taken.catalogVersion()
                                        == cluster.catalog().version()
                                && taken.views().stream()
                                        .allMatch(view -> view.lagMillis() != null || view.hasSilentStore())
                        ? CompletableFuture.completedFuture(taken)
                        : ViewState.fetch(cluster, job, cluster.catalog().views())
                                .thenApply(taken::withViews));
        return sample.thenCompose(taken -> job.offload(() -> Overview.of(taken, cluster.catalog(), user)));
    }

    /** A sample costs the controller and every shard. So among many gateways, those that nobody is watching take turns. */
    private boolean isDue() {
        long period = periods + 1;
        periods = period;
        List<String> gateways = env.config().names(Role.GATEWAY);
        int turns = Math.max(1, gateways.size() / GATEWAYS_A_PERIOD);
        return period - askedAtPeriod <= WATCHED_PERIODS
                || (period + gateways.indexOf(env.self().name())) % turns == 0;
    }

    private boolean isRecent(Sample sample) {
        return env.nanoTime() - sample.begunNanos() < MAX_AGE.toNanos();
    }

    private void refreshLoad() {
        if (askingLoad.isDone()) {
            askingLoad =
                    cluster.controller().load().exceptionally(_ -> List.of()).thenAccept(runs -> load = runs);
        }
    }

    private void sample() {
        Catalog catalog = cluster.catalog();
        long begun = env.nanoTime();
        CompletableFuture<Sample> promised = next;
        next = new CompletableFuture<>();
        Futures.forward(
                ViewState.fetch(cluster, new Job(env), catalog.views())
                        .thenCombine(SinkState.fetch(cluster, new Job(env), catalog), (views, sinks) -> {
                            Sample sample = assemble(begun, catalog, views, sinks);
                            latest = sample;
                            diary.note(sample);
                            return sample;
                        }),
                promised);
    }

    private Sample assemble(long begunNanos, Catalog catalog, List<ViewState> views, List<SinkState> sinks) {
        long now = env.nanoTime();
        List<RunLoad> runs = load;
        Map<String, Heard> heard = roll.heard();
        List<NodeState> nodes = env.config().nodes().stream()
                .map(node -> NodeState.of(node, heard.get(node.name()), now))
                .toList();
        List<SourceState> sources = catalog.sources().stream()
                .map(name -> catalog.followed(name)
                        .map(followed -> SourceState.ofFollowed(
                                name,
                                cluster.connectors().of(followed).hasSlots(),
                                cluster.capture(followed).status(),
                                heads))
                        .orElseGet(() -> SourceState.of(name, nodes, heard, heads)))
                .toList();
        return new Sample(
                begunNanos,
                catalog.version(),
                cluster.controller().isConnected(),
                views,
                sources,
                sinks,
                nodes,
                LeaseState.of(runs, views, catalog),
                LeaseState.hotKeys(runs),
                lags.add(now / 1_000_000, views));
    }
}
