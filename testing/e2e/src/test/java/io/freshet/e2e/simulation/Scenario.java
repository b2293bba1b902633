package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.ControllerNode;
import io.freshet.controller.load.RunLoad;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.Write;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.admin.Attendance;
import io.freshet.runtime.admin.Build;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.LostCommits;
import io.freshet.source.LostCommits.LossAccepted;
import io.freshet.source.Operation;
import io.freshet.source.ReplicaNode;
import io.freshet.source.SourceVoterNode;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.store.StoreNode;
import io.freshet.worker.WorkerNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One simulated cluster under load: two sources, their views and their clients. The seed also picks its shape. */
final class Scenario {
    private static final List<String> SOURCES = List.of("a", "b");
    private static final Duration RECOVERY = Duration.ofSeconds(20);
    private static final Duration FRESHNESS = Duration.ofSeconds(2);

    /** A client's copy of a view, which outlives its connections. */
    static final class Subscriber {
        final ViewDef view;
        final Map<List<Long>, Long> rows = new HashMap<>();

        @Nullable
        Frontier frontier;

        @Nullable
        Object connection;

        Subscriber(ViewDef view) {
            this.view = view;
        }

        boolean holds(Frontier commits) {
            return frontier != null && frontier.covers(commits);
        }
    }

    final Simulation sim;
    final History history = new History();
    final List<Subscriber> subscribers = new ArrayList<>();
    boolean loaded;

    /** Whether the load creates and drops views too, which has their groups built again. */
    boolean changesViews = true;

    Consumer<Clients> moreClients = _ -> {};

    /** Whether faults may keep a subscriber away for longer than a moving view's two shards overlap. */
    boolean mayLoseHistory;

    private Consumer<Env> onStart = _ -> {};
    private Env auditor;
    private final Map<String, Env> envs = new HashMap<>();
    private final Map<String, Write> writes = new HashMap<>();
    private final Map<Long, ViewKind> kinds = new HashMap<>();
    private Catalog catalog = Catalog.empty(SOURCES);
    private long lastId;

    Scenario(long seed) {
        this(seed, new Random(seed).nextInt(4) == 0 ? 0 : 1);
    }

    Scenario(long seed, int standbys) {
        this(seed, standbys, UnaryOperator.identity());
    }

    Scenario(long seed, int standbys, UnaryOperator<ClusterConfig> settings) {
        Random shape = new Random(~seed);
        sim = new Simulation(
                seed,
                settings.apply(SimClusters.of(SOURCES, shape.nextInt(1, 3), shape.nextInt(2, 6), 2)
                        .withSetting("standbys", standbys)
                        .withSetting("store.move_overlap_ms", 500)
                        .withSetting("source.direct_replicas", seed % 2 == 0 ? 4 : 1)
                        .withSetting("consensus.checkpoint_bytes", shape.nextBoolean() ? 4000 : 400_000)
                        .withSetting("storage.memory_bytes", seed % 5 < 2 ? 1000 : 1 << 30)
                        .withSetting("placement.min_ranges", seed % 7 < 5 ? 2 : 1)
                        .withSetting("placement.slices", 1 + seed / 3 % 3)
                        .withSetting("worker.checkpoint_rows", 0)
                        .withSetting("worker.checkpoint_seconds", seed % 3 == 0 ? "0" : "700ms")
                        .withSetting("placement.patience_ms", shape.nextBoolean() ? 500 : 10_000)));
        sim.config().nodes().forEach(node -> sim.node(node.name()).start(this::startNode));
        auditor = sim.tool("auditor");
        List<CatalogChange> changes = new ArrayList<>();
        for (String source : SOURCES) {
            changes.addAll(define("CREATE TABLE " + source + ".t (id bigint PRIMARY KEY, k bigint, v bigint)"));
            changes.addAll(define("CREATE TABLE " + source + ".ledger (id int PRIMARY KEY, ids text)"));
        }
        catalog = catalog.apply(changes);
        for (ViewKind kind : ViewKind.values()) {
            changes.addAll(createView(kind));
        }
        catalog = await(clients().controller().changeCatalog(changes));
        catalog.views().forEach(view -> subscribers.add(new Subscriber(view)));
        for (String source : SOURCES) {
            commit(source, change("INSERT INTO " + source + ".ledger VALUES (1, '0')", new byte[0]));
        }
        loaded = true;
    }

    /** The cluster with four gateways, which forward to owners, and four shards, of which each group uses two. */
    static ClusterConfig spreadOut(ClusterConfig usual) {
        ClusterConfig wide = usual.withNodes(
                SimClusters.of(SOURCES, 4, usual.names(Role.WORKER).size(), 4).nodes());
        List<Integer> shards = wide.shardMap().shards();
        return wide.with(new Membership(
                0,
                wide.nodes(),
                new ShardMap(0, ShardMap.Phase.SETTLED, shards, shards, 0, 2, null),
                null,
                null,
                null,
                null));
    }

    Node startNode(Env env) {
        envs.put(env.self().name(), env);
        onStart.accept(env);
        MembershipRelay.join(env);
        WallClock.serve(env);
        Node node = startRole(env);
        Attendance.serve(env, reply -> reply.accept(node.status()));
        return node;
    }

    private Node startRole(Env env) {
        return switch (env.self().role()) {
            case SOURCE -> SourceVoterNode.start(env);
            case REPLICA -> ReplicaNode.start(env);
            case CONTROLLER -> ControllerNode.start(env);
            case STORE -> StoreNode.start(env);
            case WORKER -> WorkerNode.start(env);
            case GATEWAY, TOOL -> new Clients(env, this);
            case CAPTURE -> throw new IllegalArgumentException("this cluster has no PostgreSQL source");
        };
    }

    /** The checks go through a tool, which must speak the cluster's version too. */
    void auditWith(Build build) {
        sim.node("auditor").install(build);
        sim.node("auditor").kill();
        auditor = sim.tool("auditor");
    }

    /** A command asks for the membership as it starts. The tool that the checks go through has started long before. */
    void tellAuditor(Membership membership) {
        auditor.current().adopt(membership);
    }

    /** Runs a test's own clients on every gateway, now and after each restart. */
    void addClients(Consumer<Clients> start) {
        moreClients = start;
        sim.config()
                .names(Role.GATEWAY)
                .forEach(name -> start.accept(sim.node(name).instance(Clients.class)));
    }

    /** Shows a test the main loop of every node, now and after each restart. */
    void watchNodes(Consumer<Env> watcher) {
        onStart = watcher;
        envs.values().forEach(watcher);
    }

    /** Does as {@code freshet accept-loss}, which restarted voters need while a gateway is dead. */
    LossAccepted acceptLoss(String source) {
        Env operator = sim.tool("operator-" + sim.elapsed().toNanos());
        return sim.<Optional<LossAccepted>>await(
                        done -> operator.execute(() -> LostCommits.accept(operator, source, done)))
                .orElseThrow();
    }

    /** Strikes every kind of node with random faults for a while, then ends them all. */
    void strike(Duration duration) {
        List<String> nodes = sim.config().nodes().stream().map(NodeSpec::name).toList();
        FaultInjector faults = new FaultInjector(sim, nodes, List.of());
        faults.start(Duration.ofMillis(sim.random().nextInt(100, 900)));
        sim.runFor(duration);
        faults.stop();
        SOURCES.stream()
                .filter(source -> faults.hasWipedMostOf(sim.config().sourceVoters(source)))
                .forEach(history::allowSkip);
    }

    /** Checks that the cluster heals by itself, that every view is then fresh, and that nothing shown was wrong. */
    void check() {
        Frontier beforeHealing = history.acknowledged();
        sim.runUntil(() -> isSettled() && hasCommittedEverywhereSince(beforeHealing), RECOVERY);
        sim.runFor(Duration.ofSeconds(1));
        checkThatSubscribersAreFresh();
        loaded = false;
        for (Subscriber subscriber : subscribers) {
            ViewRows rows = await(clients().read(subscriber.view, history.acknowledged()));
            assertThat(clients().controller().lagMillis(rows.moment())).isLessThan(2000);
        }
        sim.runFor(Duration.ofMillis(500));
        checkThatEveryRequestIsAnswered();
        Map<String, List<Long>> ledgers = new TreeMap<>();
        SOURCES.forEach(source -> ledgers.put(source, readLedger(source)));
        history.check(ledgers);
    }

    private boolean hasCommittedEverywhereSince(Frontier before) {
        Frontier now = history.acknowledged();
        return SOURCES.stream()
                .allMatch(source ->
                        now.has(source) && (!before.has(source) || now.position(source) > before.position(source)));
    }

    /** Promise 5, under load, and by the simulation's clock rather than by the lag that the cluster reports. */
    private void checkThatSubscribersAreFresh() {
        // A subscriber whose gateway was killed reconnects only when it is drawn, so connect them all.
        subscribers.forEach(clients()::takeOver);
        Frontier saved = history.acknowledged();
        sim.runUntil(() -> subscribers.stream().allMatch(subscriber -> subscriber.holds(saved)), FRESHNESS);
    }

    /** From now on, each commit must reach every subscriber within two seconds. */
    void checkFreshnessThroughout() {
        subscribers.forEach(clients()::takeOver);
        checkFreshnessEvery(Duration.ofMillis(100));
    }

    private void checkFreshnessEvery(Duration period) {
        Frontier saved = history.acknowledged();
        sim.after(
                FRESHNESS,
                () -> assertThat(subscribers).allMatch(subscriber -> subscriber.holds(saved), "holds " + saved));
        sim.after(period, () -> checkFreshnessEvery(period));
    }

    boolean areVotersReady() {
        return sim.config().nodes().stream()
                .filter(node -> node.role().isVoter())
                .map(node -> sim.node(node.name()))
                .allMatch(node ->
                        node.isRunning() && node.instance(Node.class).status().ready());
    }

    void checkThatEveryRequestIsAnswered() {
        Duration deadline = sim.elapsed().plus(RECOVERY);
        sim.runUntil(() -> unanswered().isEmpty() || sim.elapsed().compareTo(deadline) > 0, RECOVERY.multipliedBy(2));
        assertThat(unanswered()).as("unanswered requests").isEmpty();
    }

    private List<String> unanswered() {
        return sim.config().names(Role.GATEWAY).stream()
                .flatMap(name -> sim.node(name).instance(Clients.class).unanswered().stream())
                .toList();
    }

    void lagReplicas(Duration lag) {
        sim.config()
                .names(Role.REPLICA)
                .forEach(name -> sim.node(name).instance(Node.class).injectReplayLag(lag));
    }

    long worstLagMillis() {
        return subscribers.stream()
                .map(subscriber ->
                        await(clients().read(subscriber.view, Frontier.EMPTY)).moment())
                .mapToLong(clients().controller()::lagMillis)
                .max()
                .orElseThrow();
    }

    List<RunLoad> load() {
        return await(clients().controller().load());
    }

    String controllerLeader() {
        return sim.config().names(Role.CONTROLLER).stream()
                .filter(name -> sim.node(name).instance(Node.class).status().leader())
                .findFirst()
                .orElseThrow();
    }

    boolean isSettled() {
        return clients().controller().isConnected()
                && subscribers.stream()
                        .allMatch(subscriber -> clients().controller().isSettled(subscriber.view.id()));
    }

    /** The main loop of a node's latest process. */
    Env envOf(String node) {
        return envs.get(node);
    }

    Clients clients() {
        return sim.node(sim.config().names(Role.GATEWAY).getFirst()).instance(Clients.class);
    }

    Operation change(String sql, byte[] parameters) {
        Write write = writes.computeIfAbsent(
                sql, _ -> ((Bound.Modify) bind(sql)).writes().getFirst());
        return new Operation.Change(write, parameters, 0);
    }

    List<CatalogChange> createView(ViewKind kind) {
        List<CatalogChange> changes = define("CREATE MATERIALIZED VIEW v" + lastId + " AS " + kind.query);
        kinds.put(lastId, kind);
        return changes;
    }

    List<CatalogChange> createPermanentView(ViewKind kind) {
        List<CatalogChange> changes = createView(kind);
        catalog = catalog.apply(changes);
        return changes;
    }

    /** Runs a statement that changes the catalog. */
    Catalog execute(String sql) {
        catalog = await(clients().controller().changeCatalog(define(sql)));
        return catalog;
    }

    ViewKind kindOf(ViewDef view) {
        return kinds.get(view.id());
    }

    /** Whether the view is one of the first, which are never dropped. */
    boolean isPermanent(ViewDef view) {
        return catalog.view(view.id()).isPresent();
    }

    List<CatalogChange> define(String sql) {
        return ((Bound.Define) bind(sql)).changes();
    }

    private Bound bind(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> ++lastId);
        return Sql.bind(Sql.parse(sql).getFirst(), environment, List.of()).statement();
    }

    <T> T await(CompletableFuture<T> future) {
        sim.runUntil(future::isDone, RECOVERY);
        return future.join();
    }

    private List<Long> readLedger(String source) {
        Operation.Scan scan = new Operation.Scan(
                catalog.table(source, "ledger").orElseThrow(),
                Exprs.TRUE,
                List.of(new Expr.Column(1, SqlType.TEXT)),
                1);
        RowBatch rows =
                commit(source, new Operation.Read(scan, new byte[0], 0)).rows().getFirst();
        return Stream.of(rows.toColumns(1)[0].text(0).split(" "))
                .skip(1)
                .map(Long::valueOf)
                .toList();
    }

    TransactionResult.Effect commit(String source, Operation operation) {
        SourceWriter writer = SourceWriter.connect(auditor, source);
        TransactionResult result = sim.await(done -> writer.begin().commit(List.of(operation), done));
        writer.close();
        assertThat(result).isInstanceOf(TransactionResult.Done.class);
        return ((TransactionResult.Done) result).effects().getFirst();
    }
}
