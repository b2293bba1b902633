package io.freshet.mirror;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.mirror.Oracle.Where;
import io.freshet.mirror.forward.ForwardingMirror;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.store.StoreAdmin;
import io.freshet.store.StoreNode;
import io.freshet.store.ViewRef;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Real stores, publishers and mirrors in the simulator, under a made-up log of moments. */
final class StoreCluster {
    static final Duration STEP = Duration.ofMillis(25);

    final Simulation sim;
    private final List<Moment> moments = new ArrayList<>();
    private final Map<String, MeterRegistry> metrics = new HashMap<>();
    private final Env controller;
    private final StoreAdmin admin;
    private Catalog catalog = Catalog.empty(List.of(Oracle.SOURCE));
    private long catalogVersion;
    private long wakeNanos;
    private long spentNanos;
    private boolean writing = true;
    private boolean sourceIsUp = true;

    /** A gateway that is nothing but its mirror. */
    record Gateway(Mirror mirror) implements Node {
        @Override
        public NodeStatus status() {
            return new NodeStatus(true, false, 0, "");
        }
    }

    StoreCluster(long seed, int shards, Map<String, Long> settings) {
        this(seed, shards, 2, settings);
    }

    StoreCluster(long seed, int shards, int gateways, Map<String, Long> settings) {
        ClusterConfig config = SimClusters.of(List.of(), shards, 4, gateways);
        for (Map.Entry<String, Long> setting : settings.entrySet()) {
            config = config.withSetting(setting.getKey(), setting.getValue());
        }
        sim = new Simulation(seed, config);
        stores().forEach(name -> sim.node(name).start(this::startStore));
        gateways().forEach(name -> sim.node(name).start(this::startGateway));
        takeMoment();
        controller = sim.tool("admin");
        admin = new StoreAdmin(controller, seq -> seq.accept(latest().seq()));
    }

    static long position(Moment moment) {
        return moment.frontier().position(Oracle.SOURCE);
    }

    static Frontier frontier(long position) {
        return Frontier.of(Oracle.SOURCE, position);
    }

    List<String> stores() {
        return sim.config().names(Role.STORE);
    }

    List<String> gateways() {
        return sim.config().names(Role.GATEWAY);
    }

    Mirror mirror(int gateway) {
        return sim.node("gateway-" + gateway).instance(Gateway.class).mirror();
    }

    SimNode leader(int shard) {
        return sim.config().storeVoters(shard).stream()
                .map(sim::node)
                .filter(node ->
                        node.isRunning() && node.instance(Node.class).status().leader())
                .findFirst()
                .orElseThrow();
    }

    MeterRegistry metrics(String store) {
        return metrics.get(store);
    }

    /** How many forks the present processes of the stores have switched as leaders. */
    double switches() {
        return metrics.values().stream()
                .mapToDouble(store -> store.counter("freshet.store.forks", "event", "switched")
                        .count())
                .sum();
    }

    void declare(List<ViewDef> views) {
        long version = ++catalogVersion;
        // Only forwarding needs a catalog.
        if (gateways().size() > 2) {
            views.forEach(view -> catalog = catalog.apply(new CatalogChange.CreateView(view)));
            gateways()
                    .forEach(name ->
                            sim.node(name).instance(Gateway.class).mirror().adopt(catalog));
        }
        controller.execute(() ->
                admin.declare(version, views.stream().map(ViewRef::of).toList(), List.of(), List.of(), 0, Map.of()));
    }

    FakeWorker startWorker(int number, List<ViewDef> views, long rank) {
        return sim.node("worker-" + number).start(env -> new FakeWorker(env, this, views, rank));
    }

    FakeShadow startShadow(int number, List<ViewDef> views) {
        return sim.node("worker-" + number).start(env -> new FakeShadow(env, this, views));
    }

    /** While this is off, moments keep coming but the source's position stands still. */
    void setWriting(boolean isWriting) {
        writing = isWriting;
    }

    /** From now on, waking a subscriber moves the gateways' clocks on by so much, as if they were short of cores. */
    void setWakeCost(Duration cost) {
        wakeNanos = cost.toNanos();
    }

    void noteWake() {
        spentNanos += wakeNanos;
    }

    private final class Spending extends ForwardingEnv {
        Spending(Env loop) {
            super(loop);
        }

        @Override
        public long nanoTime() {
            return super.nanoTime() + spentNanos;
        }

        @Override
        public Env fork(String name) {
            return new Spending(super.fork(name));
        }
    }

    /** While this is off, no moment is taken. */
    void setSourceUp(boolean isUp) {
        sourceIsUp = isUp;
    }

    Moment latest() {
        return moments.getLast();
    }

    Moment after(Moment moment) {
        int next = (int) (moment.seq() / 2);
        return next < moments.size() ? moments.get(next) : null;
    }

    ViewRows read(int gateway, ViewDef view, Where where) {
        return await(mirror(gateway).read(view, where.expr(), Frontier.EMPTY));
    }

    <T> T await(CompletableFuture<T> future) {
        sim.runUntil(future::isDone);
        if (future.isCompletedExceptionally()) {
            throw (RuntimeException) future.exceptionNow();
        }
        return future.resultNow();
    }

    void runSeconds(double seconds) {
        sim.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    private Gateway startGateway(Env env) {
        Mirror mirror = ForwardingMirror.start(new Spending(env));
        mirror.adopt(catalog);
        return new Gateway(mirror);
    }

    private StoreNode startStore(Env env) {
        metrics.put(env.self().name(), new SimpleMeterRegistry());
        ((CompositeMeterRegistry) env.metrics()).add(metrics(env.self().name()));
        return StoreNode.start(env);
    }

    /** Versions have gaps, as they do when some moments serve only other sources. */
    private void takeMoment() {
        long position = moments.isEmpty()
                ? 0
                : position(latest()) + (writing ? sim.random().nextInt(1, 3) : 0);
        long micros = sim.elapsed().toNanos() / 1000;
        if (sourceIsUp) {
            moments.add(new Moment(2L * (moments.size() + 1), micros, micros, frontier(position)));
        }
        sim.after(STEP, this::takeMoment);
    }
}
