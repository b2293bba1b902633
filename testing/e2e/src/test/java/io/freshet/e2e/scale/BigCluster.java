package io.freshet.e2e.scale;

import io.freshet.controller.ControllerNode;
import io.freshet.controller.load.RunLoad;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.sim.Usage;
import io.freshet.source.Operation;
import io.freshet.source.ReplicaNode;
import io.freshet.source.SourceVoterNode;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import io.freshet.store.StoreNode;
import io.freshet.worker.WorkerNode;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster with four workers on each machine, and two gateways and two store shards for each copy of Lumen. */
final class BigCluster {
    static final int WORKERS_A_MACHINE = 4;

    private static final int ZONES = 3;
    private static final Duration LIMIT = Duration.ofSeconds(60);
    /** Long enough for the controller to have heard the tables' sizes, or the workers' load. */
    private static final Duration SETTLING = Duration.ofMillis(2500);

    /**
     * What one node did in so many seconds.
     *
     * @param codeNanos the real time of its code, less its share of the time for which the simulator had no processor
     */
    record Activity(NodeSpec node, Usage.Counts counts, long codeNanos, double seconds, int links) {}

    final Miniature lumen;
    final Simulation sim;

    private final List<Desk> desks = new ArrayList<>();

    BigCluster(int machines, int copies, int replicas) {
        lumen = new Miniature(copies);
        sim = new Simulation(1, config(machines, copies, replicas));
        sim.setEventSpacing(Duration.ofNanos(10));
        sim.config().nodes().forEach(node -> sim.node(node.name()).start(this::startNode));
        await(desks.getFirst().controller.changeCatalog(lumen.tables));
        Env loader = sim.tool("loader");
        for (int copy = 0; copy < copies; copy++) {
            for (Miniature.Source source : Miniature.Source.values()) {
                SourceWriter writer = SourceWriter.connect(loader, source.of(copy));
                List<Operation> rows = List.of(lumen.load(source, copy));
                TransactionResult result = sim.await(done -> writer.begin().commit(rows, done));
                Check.that(result instanceof TransactionResult.Done, "the rows were not loaded: %s", result);
                writer.close();
            }
        }
        sim.runFor(SETTLING);
        await(desks.getFirst().controller.changeCatalog(lumen.views));
        runUntilSettled();
        for (int gateway = 0; gateway < desks.size(); gateway++) {
            desks.get(gateway).start(lumen, gateway / 2);
        }
        sim.runFor(SETTLING);
    }

    List<RunLoad> runs() {
        return await(desks.getFirst().controller.load());
    }

    List<Activity> watch(Duration length) {
        List<NodeSpec> nodes = sim.config().nodes();
        List<Usage.Counts> before = nodes.stream().map(this::counts).toList();
        takeWorstLagMillis();
        long startedAt = System.nanoTime();
        long cpuBefore = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        sim.runFor(length);
        double running = (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuBefore)
                / (System.nanoTime() - startedAt);
        List<Activity> activities = new ArrayList<>();
        for (NodeSpec node : nodes) {
            Usage.Counts counts = counts(node).minus(before.get(activities.size()));
            activities.add(new Activity(
                    node,
                    counts,
                    Math.round(running * counts.hostNanos()),
                    length.toMillis() / 1000.0,
                    sim.node(node.name()).links()));
        }
        return activities;
    }

    long takeWorstLagMillis() {
        return desks.stream().mapToLong(Desk::takeWorstLagMillis).max().orElseThrow();
    }

    /** Runs until every run is ready, and the widest of each group holds its leases. */
    void runUntilSettled() {
        Duration deadline = sim.elapsed().plus(LIMIT);
        while (!isSettled(runs())) {
            Check.that(sim.elapsed().compareTo(deadline) < 0, "the runs did not settle");
            sim.runFor(Duration.ofMillis(250));
        }
    }

    private static boolean isSettled(List<RunLoad> runs) {
        return !runs.isEmpty()
                && runs.stream()
                        .allMatch(run -> run.ready()
                                && runs.stream()
                                        .anyMatch(holder -> holder.leased()
                                                && holder.group() == run.group()
                                                && holder.ranges().size()
                                                        >= run.ranges().size()));
    }

    private Usage.Counts counts(NodeSpec node) {
        return sim.node(node.name()).usage().counts();
    }

    private Object startNode(Env env) {
        MembershipRelay.join(env);
        WallClock.serve(env);
        return switch (env.self().role()) {
            case SOURCE -> SourceVoterNode.start(env);
            case REPLICA -> ReplicaNode.start(env);
            case CONTROLLER -> ControllerNode.start(env);
            case STORE -> StoreNode.start(env);
            case WORKER -> WorkerNode.start(env);
            case GATEWAY -> desks.add(new Desk(env));
            case CAPTURE, TOOL -> throw new IllegalArgumentException("this cluster has no such node");
        };
    }

    private <T> T await(CompletableFuture<T> future) {
        sim.runUntil(future::isDone, LIMIT);
        return future.join();
    }

    private static ClusterConfig config(int machines, int copies, int replicas) {
        ClusterConfig plain =
                SimClusters.of(Miniature.sources(copies), 2 * copies, WORKERS_A_MACHINE * machines, 2 * copies);
        List<NodeSpec> nodes = new ArrayList<>();
        List<NodeSpec> all = new ArrayList<>(plain.nodes());
        for (String source : plain.sources()) {
            for (int number = plain.replicas(source).size() + 1; number <= replicas; number++) {
                all.add(SimClusters.alone(NodeSpec.replica(source, number, "", 1)));
            }
        }
        int workers = 0;
        for (NodeSpec node : all) {
            int machine = node.role() == Role.WORKER ? workers++ / WORKERS_A_MACHINE : nodes.size() % machines;
            nodes.add(node.on("machine-" + machine, "zone-" + machine % ZONES));
        }
        return plain.withNodes(nodes).withSetting("placement.range_rows", 2_000_000 / Miniature.SHRINK);
    }
}
