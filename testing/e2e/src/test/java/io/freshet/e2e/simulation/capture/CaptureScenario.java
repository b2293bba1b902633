package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.capture.CaptureNode;
import io.freshet.capture.CaptureProbes;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Connectors;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.controller.ControllerNode;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Schedule;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.forward.ForwardingMirror;
import io.freshet.postgres.probe.FirstReadings;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.store.StoreNode;
import io.freshet.worker.WorkerNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A whole cluster that follows two models: {@code a} through its standby, and {@code b} on its primary. Each table has a view,
 * which a client keeps reading. Every answer must be the model's rows at its frontier.
 */
final class CaptureScenario {
    static final String UNREAL = "holds a commit that was sent after one that it lacks had ended";
    static final String WRONG_ROWS = "has other rows than the model";

    final Simulation sim;
    final Map<String, ModelCluster> clusters = new TreeMap<>();
    final ControllerClient controller;
    final MeterRegistry controllerMeters = new SimpleMeterRegistry();

    /** By view, the position of its latest answer, and how many it has given. */
    final Map<String, Long> shown = new TreeMap<>();

    final Map<String, Long> answers = new TreeMap<>();

    private final List<String> victims = new ArrayList<>();
    private final Env client;
    final Mirror mirror;
    private final List<Moment> moments = new ArrayList<>();
    private final Map<String, LogReader> copies = new TreeMap<>();
    private long ids = 100;

    CaptureScenario(long seed, Flaw flaw) {
        this(seed, flaw, source -> source);
    }

    CaptureScenario(long seed, Flaw flaw, UnaryOperator<SourceDef> asCreated) {
        this(seed, flaw, asCreated, true, _ -> List.of(), config());
    }

    /** Follows {@code b} through its standby too. */
    static CaptureScenario onTwoStandbys(long seed) {
        return new CaptureScenario(seed, Flaw.NONE, source -> source, false, _ -> List.of(), config());
    }

    /** Its nodes have these connectors too. */
    static CaptureScenario withOthers(long seed, Function<Simulation, List<? extends Connector>> others) {
        return new CaptureScenario(seed, Flaw.NONE, source -> source, true, others, config());
    }

    /** Every draft gets shadows. */
    static CaptureScenario withShadows(long seed) {
        CaptureScenario run = new CaptureScenario(
                seed,
                Flaw.NONE,
                source -> source,
                true,
                _ -> List.of(),
                config().withSetting("source.prepare_rows", 1));
        run.clusters.values().forEach(cluster -> cluster.draftMillis = 500);
        return run;
    }

    private CaptureScenario(
            long seed,
            Flaw flaw,
            UnaryOperator<SourceDef> asCreated,
            boolean decodesAPrimary,
            Function<Simulation, List<? extends Connector>> others,
            ClusterConfig nodes) {
        sim = new Simulation(
                seed,
                nodes.withSetting("consensus.checkpoint_bytes", seed % 2 == 0 ? 4000 : 400_000)
                        .withSetting("storage.memory_bytes", seed % 5 < 2 ? 1000 : 1 << 30));
        List<CatalogChange> changes = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            ModelCluster cluster =
                    new ModelCluster(sim, name, clusters.size() + 1L, decodesAPrimary && name.equals("b"));
            cluster.hasHold = sim.random().nextInt(3) == 0;
            clusters.put(name, cluster);
            changes.add(new CatalogChange.CreateSource(asCreated.apply(cluster.source)));
            ModelDescription.NONE
                    .following(name, cluster.tablesAt(0).values(), sim.random())
                    .definitions()
                    .forEach(table -> changes.add(new CatalogChange.CreateTable(table)));
        }
        List<Connector> all = new ArrayList<>(others.apply(sim));
        all.add(new ModelConnector(source -> clusters.get(source.name()), flaw, FirstReadings::new));
        Connectors connectors = new Connectors(all.toArray(Connector[]::new));
        start(Role.CAPTURE, env -> CaptureNode.start(env, connectors));
        start(Role.CONTROLLER, env -> {
            ((CompositeMeterRegistry) env.metrics()).add(controllerMeters);
            return ControllerNode.start(env, new CaptureProbes(connectors));
        });
        start(Role.STORE, StoreNode::start);
        start(Role.WORKER, WorkerNode::start);
        client = sim.tool("client");
        mirror = ForwardingMirror.start(client);
        controller = new ControllerClient(client, mirror::adopt);
        await(controller.changeCatalog(changes));
    }

    static ClusterConfig config() {
        ClusterConfig base = SimClusters.of(List.of(), 1, 2, 1);
        Stream<NodeSpec> hosts = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> SimClusters.alone(NodeSpec.capture(number, "simulated", 1)));
        return base.withNodes(Stream.concat(base.nodes().stream(), hosts).toList());
    }

    /** Has clients commit to each source in turn, while its servers crash, lag and fail over. Every moment must be real. */
    void playMoments(boolean withFaults) {
        Moment first = await(controller.takeMoment());
        while (!first.frontier().hasAll(clusters.keySet())) {
            first = await(controller.takeMoment());
        }
        Catalog catalog = await(controller.refreshCatalog());
        clusters.forEach((name, cluster) -> copies.put(
                name,
                new LogReader(
                        client, cluster, catalog.table(name, ModelWork.STEADY).orElseThrow())));
        follow(first);
        write(0);
        write(1);
        strikeAServerSoon();
        suffer(withFaults);
        if (withFaults) {
            awaitCopies();
        }
        moments.forEach(this::assertReal);
    }

    /** From before the first snapshot, has clients write and alter all tables, while the servers and the connections fail too. */
    void playTables(boolean withFaults) {
        createViews();
        for (ModelCluster cluster : clusters.values()) {
            cluster.isFlaky = true;
            cluster.chunkMillis = sim.random().nextBoolean() ? 5 : 30;
            keepWriting(cluster);
            alterSoon(cluster);
        }
        strikeAServerSoon();
        suffer(withFaults);
        awaitViews();
    }

    void createViews() {
        for (ModelCluster cluster : clusters.values()) {
            for (String table : cluster.tablesAt(0).keySet()) {
                String source = cluster.source.name();
                createView(source + "_" + table, "SELECT k, v, doc FROM " + source + "." + table);
                read(cluster, table);
            }
        }
    }

    void createView(String name, String query) {
        String sql = "CREATE MATERIALIZED VIEW IF NOT EXISTS " + name + " AS " + query;
        while (controller.catalog().view(name).isEmpty()) {
            Environment environment =
                    new Environment(await(controller.refreshCatalog()), SystemObjects.NONE, () -> ++ids);
            Bound.Define bound = (Bound.Define)
                    Sql.bind(Sql.parse(sql).getFirst(), environment, List.of()).statement();
            await(controller.changeCatalog(bound.changes()).exceptionally(_ -> controller.catalog()));
        }
    }

    void keepWriting(ModelCluster cluster) {
        for (int writer = 0; writer < 3; writer++) {
            writeAnyTable(cluster);
        }
    }

    /** Waits until every view has all commits so far. */
    void awaitViews() {
        Frontier heads = heads();
        sim.runUntil(() -> shown.entrySet().stream()
                .allMatch(
                        view -> view.getValue() >= heads.position(view.getKey().substring(0, 1))));
    }

    void awaitCopies() {
        Frontier heads = heads();
        sim.runUntil(() ->
                copies.entrySet().stream().allMatch(copy -> copy.getValue().position >= heads.position(copy.getKey())));
    }

    <T> T await(CompletableFuture<T> answer) {
        sim.runUntil(answer::isDone);
        return answer.join();
    }

    private Frontier heads() {
        return Frontier.of(clusters.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().primary().inserted)));
    }

    void suffer(boolean withFaults) {
        FaultInjector faults = new FaultInjector(sim, victims, List.of("client"));
        if (withFaults) {
            faults.start(Duration.ofMillis(380));
        }
        sim.runFor(Duration.ofSeconds(8));
        faults.stop();
        clusters.values().forEach(ModelCluster::calmDown);
    }

    private void start(Role role, Function<Env, Node> program) {
        for (String node : sim.config().names(role)) {
            victims.add(node);
            sim.node(node).start(program);
        }
    }

    /** A client that commits to each cluster in turn, each time after the last was answered. */
    private void write(int turn) {
        ModelCluster cluster = List.copyOf(clusters.values()).get(turn % clusters.size());
        if (sim.random().nextInt(10) == 0) {
            cluster.writeWithoutCommit();
        }
        cluster.commit(
                sim.random().nextBoolean(),
                () -> cluster.soon(sim.random().nextInt(3) == 0 ? 12_000 : 100, () -> write(turn + 1)));
    }

    /** Some commits wait long for a synchronous standby, and so are decoded before they can be seen. */
    private void writeAnyTable(ModelCluster cluster) {
        cluster.commit(
                tables -> cluster.work.write(
                        tables, List.copyOf(tables.keySet()), 1 + sim.random().nextInt(6)),
                sim.random().nextBoolean(),
                sim.random().nextInt(6) == 0 ? 150_000 : 0,
                () -> cluster.soon(15_000, () -> writeAnyTable(cluster)));
    }

    private void alterSoon(ModelCluster cluster) {
        cluster.soon(500_000, () -> {
            int kind = sim.random().nextInt(25);
            cluster.isDecodingStalled = !cluster.isCalm && kind < 3;
            if (!cluster.isCalm && kind == 3) {
                cluster.slots.clear();
            }
            alter(cluster, cluster.work.any(ModelWork.CHANGING), kind == 4 ? 40 : kind % 3 + 1);
        });
    }

    private void alter(ModelCluster cluster, String table, int times) {
        if (times == 0) {
            alterSoon(cluster);
        } else if (!cluster.isCalm) {
            cluster.commit(
                    tables -> cluster.work.alter(tables.get(table)),
                    false,
                    5000,
                    () -> cluster.soon(40_000, () -> alter(cluster, table, times - 1)));
        }
    }

    /** A primary that is decoded is not deposed, since that would erase what views have shown. */
    private void strikeAServerSoon() {
        sim.after(Duration.ofMillis(sim.random().nextInt(300)), () -> {
            ModelCluster cluster =
                    List.copyOf(clusters.values()).get(sim.random().nextInt(clusters.size()));
            switch (cluster.isCalm ? -1 : sim.random().nextInt(20)) {
                case 0 -> (cluster.isDecodedOnPrimary ? clusters.get("a") : cluster).promote();
                case 1 -> cluster.standbyLagMillis = 1500;
                case 2, 3, 4, 5, 6, 7, 8, 9, 10, 11 -> cluster.crash();
                default -> cluster.standbyLagMillis = 2;
            }
            strikeAServerSoon();
        });
    }

    private void read(ModelCluster cluster, String table) {
        String name = cluster.source.name() + "_" + table;
        shown.putIfAbsent(name, 0L);
        var _ = mirror.read(controller.catalog().view(name).orElseThrow(), Exprs.TRUE, Frontier.EMPTY)
                .whenComplete((answer, failure) -> cluster.soon(30_000, () -> {
                    if (failure == null) {
                        long position = answer.moment().frontier().position(cluster.source.name());
                        Map<List<Long>, Long> counts = new HashMap<>();
                        answer.rows().forEach(rows -> LogReader.count(rows, counts));
                        assertThat(counts)
                                .as("%s at %d %s", name, position, WRONG_ROWS)
                                .isEqualTo(cluster.tablesAt(position).get(table).counts());
                        assertThat(shown.put(name, position))
                                .as("the last position of %s", name)
                                .isLessThanOrEqualTo(position);
                        answers.merge(name, 1L, Long::sum);
                    } else {
                        assertThat(failure).hasMessageMatching(".*has been (replaced|dropped)");
                    }
                    read(cluster, table);
                }));
    }

    private void follow(Moment first) {
        step(first);
        List<LeaderLink<Schedule.Follow, Schedule.Event>> link = new ArrayList<>();
        link.add(new LeaderLink<>(
                client, sim.config().names(Role.CONTROLLER), Schedule.PROTOCOL, new LeaderLink.Listener<>() {
                    @Override
                    public void onConnected(String leader) {
                        link.getFirst().send(new Schedule.Follow(moments.getLast()));
                    }

                    @Override
                    public void onMessage(Schedule.Event event) {
                        if (!(event instanceof Schedule.StillAwaited)) {
                            ((Schedule.Moments) event).entries().forEach(entry -> step(entry.moment()));
                        }
                    }
                }));
    }

    private void step(Moment moment) {
        moments.add(moment);
        copies.forEach((name, copy) -> copy.moveTo(moment.frontier().position(name)));
    }

    private void assertReal(Moment moment) {
        long lastSent = 0;
        long firstEnded = Long.MAX_VALUE;
        for (ModelCluster cluster : clusters.values()) {
            for (ModelCluster.Commit commit : cluster.primary().log) {
                if (commit.position <= moment.frontier().position(cluster.source.name())) {
                    lastSent = Math.max(lastSent, commit.sentAt);
                } else {
                    firstEnded = Math.min(firstEnded, commit.endedAt);
                }
            }
        }
        assertThat(lastSent).as("%s %s", moment.frontier(), UNREAL).isLessThanOrEqualTo(firstEnded);
    }
}
