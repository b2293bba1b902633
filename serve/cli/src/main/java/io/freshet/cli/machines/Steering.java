package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.load.RunLoad;
import io.freshet.core.Versions;
import io.freshet.runtime.admin.Build;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.runtime.real.Durably;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Changes a running cluster, and waits for each change to take effect. Any step may be interrupted and asked for again. */
public final class Steering implements AutoCloseable {
    /** A little longer than the controller gives one that is in touch. */
    private static final Duration GATEWAY_DRAIN = Duration.ofSeconds(20);

    /** Long enough to copy a big source, or to build every view again. */
    private static final Duration LIMIT = Duration.ofHours(1);

    private static final Duration REMINDER = Duration.ofSeconds(10);

    /** Clients that come straight back can't hold a restart up for more rounds than this. */
    private static final int MOST_ROUNDS = 30;

    private final ClusterFolder folder;
    private final Admin admin;
    private final ControllerClient controller;
    private final Consumer<String> progress;
    private final LocalCluster cluster;

    /** Says what it does to {@code progress}. */
    public Steering(LocalCluster cluster, Consumer<String> progress) {
        this.folder = cluster.folder();
        this.admin = new Admin(cluster.config());
        this.controller = admin.controller();
        this.progress = progress;
        this.cluster = cluster;
    }

    /** The cluster as the controller has it now. */
    public ClusterConfig refresh() throws IOException {
        commit(Membership.Change.joining(List.of()));
        return admin.config();
    }

    /** The new nodes catch up before any old one starts to drain. */
    public void apply(Blueprint layout) throws IOException {
        apply(layout, Placer.Replicas.EVEN);
    }

    /** The same, with a choice for the sources that have fewer replicas than the others. */
    public void apply(Blueprint layout, Placer.Replicas replicas) throws IOException {
        ClusterConfig now = refresh();
        require(
                !ClusterFolder.awaitsGateways(now) || Files.exists(folder.loadedMark()),
                "this cluster is a restore that has not finished: run that command again");
        Membership.Change change = Placer.change(layout, now, replicas);
        if (!change.join().isEmpty()) {
            progress.accept("Joining: "
                    + describe(change.join().stream().map(NodeSpec::name).toList()));
        }
        commit(
                now.layout() != null
                        ? Membership.Change.applying(layout.machines(), change.join())
                        : Membership.Change.joining(change.join()));
        List<String> joined = admin.config().nodes().stream()
                .filter(node ->
                        node.joined() > 0 && !node.draining() && !change.drain().contains(node.name()))
                .map(NodeSpec::name)
                .toList();
        startIfOurs(joined);
        if (Files.exists(folder.loadedMark())) {
            folder.saveUrl(admin.config());
            Durably.delete(folder.loadedMark());
        }
        awaitReady(joined, Map.of());
        drain(change.drain());
    }

    /** Returns when a new built-in source's nodes have joined, and answer. They can't be ready before the catalog has the source. */
    public void addSource(String source) throws IOException {
        commit(Membership.Change.joining(Placer.forSource(source, refresh())));
        List<String> own = admin.config().nodes().stream()
                .filter(node -> source.equals(node.source()))
                .map(NodeSpec::name)
                .toList();
        require(admin.config().isBuiltIn(source), "other nodes have the names that this source's would get");
        startIfOurs(own);
        await(() -> {
            Set<String> answering = admin.reports(own).keySet();
            return Optional.of(own.stream()
                            .filter(name -> !answering.contains(name))
                            .toList())
                    .filter(silent -> !silent.isEmpty())
                    .map(silent -> describe(silent) + " to start");
        });
    }

    private void startIfOurs(List<String> nodes) throws IOException {
        if (admin.config().runsInOneFolder() && !cluster.isRunByOthers()) {
            cluster.with(admin.config()).startStopped(nodes);
        }
    }

    /** Returns when these nodes, and any that were draining already, have left, and no view is moving. */
    public void drain(List<String> names) throws IOException {
        drain(names, false);
    }

    /** The same, perhaps with the operator's word that the gateways among them have stopped. */
    public void drain(List<String> names, boolean areStopped) throws IOException {
        if (!names.isEmpty()) {
            awaitStandIns(names);
            if (!areStopped) {
                GatewayReach.require(names, cluster, admin);
            }
            progress.accept("Draining: " + describe(names));
            commit(Membership.Change.draining(names));
        }
        takeOutStoppedGateways(areStopped ? names : List.of());
        await(() -> {
            ShardMap map = admin.config().shardMap();
            if (map.phase() != ShardMap.Phase.SETTLED
                    || !map.to().equals(ShardMap.shardsOf(admin.config().active(Role.STORE)))) {
                return Optional.of("views to move between shards");
            }
            return Optional.of(draining()).filter(left -> !left.isEmpty()).map(left -> describe(left) + " to drain");
        });
        folder.saveMembership(admin.config().membership());
    }

    /** The controller takes a gateway out only once that has heard of its drain. */
    private void takeOutStoppedGateways(List<String> saidToBeStopped) throws IOException {
        Supplier<List<String>> leaving = () -> draining().stream()
                .filter(admin.config().names(Role.GATEWAY)::contains)
                .toList();
        for (long left = LIMIT.dividedBy(GATEWAY_DRAIN);
                left > 0 && !leaving.get().isEmpty();
                left--) {
            Poll.until(() -> leaving.get().isEmpty(), GATEWAY_DRAIN);
            List<String> stopped = new ArrayList<>(GatewayReach.require(
                    leaving.get().stream()
                            .filter(name -> !saidToBeStopped.contains(name))
                            .toList(),
                    cluster,
                    admin));
            leaving.get().stream().filter(saidToBeStopped::contains).forEach(stopped::add);
            if (!stopped.isEmpty()) {
                commit(Membership.Change.removing(stopped));
            }
        }
    }

    /**
     * Restarts every node, and returns when the last has caught up.
     *
     * @param machinesAtOnce how many machines may have nodes down at a time, or null for a tenth of them
     * @param before is told of each node just before it ends
     */
    public void restartAll(@Nullable Integer machinesAtOnce, Consumer<NodeSpec> before) throws IOException {
        ClusterConfig config = refresh();
        controller.refreshCatalog().join();
        List<String> behind = viewsBefore(Versions.OF_THIS_BUILD.oldest());
        require(
                behind.isEmpty(),
                "the last upgrade has yet to replace " + describe(behind)
                        + ": finish it with that release's versions --raise");
        int machines =
                (int) config.nodes().stream().map(NodeSpec::machine).distinct().count();
        RestartOrder order =
                new RestartOrder(config, Objects.requireNonNullElse(machinesAtOnce, Math.ceilDiv(machines, 10)));
        while (!order.isDone()) {
            List<NodeSpec> batch = awaitBatch(order);
            List<String> names = batch.stream().map(NodeSpec::name).toList();
            List<String> gateways = batch.stream()
                    .filter(node -> node.role() == Role.GATEWAY)
                    .map(NodeSpec::name)
                    .toList();
            if (!names.isEmpty()) {
                progress.accept(
                        "Restarting " + describe(names) + "; " + order.left().size() + " to go");
                batch.forEach(before);
                relieve(gateways);
                restart(names);
            }
            // Half the clients also warm a gateway's code, before it has to take them all.
            if (!gateways.isEmpty()) {
                spreadClients();
            }
        }
        await(() -> unsettled(controller).map(view -> "the standby of " + view.name()));
    }

    /** A view that has yet to get its standby, and can. */
    static Optional<ViewDef> unsettled(ControllerClient controller) {
        return controller.catalog().views().stream()
                .filter(view -> !controller.isSettled(view.id()) && controller.breakage(view.id()) == null)
                .findFirst();
    }

    /**
     * Raises the cluster to this build's newest version, if every node speaks that. It returns once the views that mean something else
     * there have been replaced.
     */
    public void raiseVersion() throws IOException {
        int newest = Versions.OF_THIS_BUILD.newest();
        if (refresh().spokenVersion() < newest) {
            Builds.of(admin).requireAllSpeak(newest);
            progress.accept("Raising the cluster to version " + newest);
            commit(Membership.Change.raisingTo(newest));
        }
        if (controller.refreshCatalog().join().views().isEmpty()) {
            // Gateways keep the plans of statements until the catalog changes, which no view will see to.
            controller
                    .changeCatalog(List.of(new CatalogChange.KeepView(0, newest)))
                    .join();
        }
        await(() -> Optional.of(viewsBefore(newest))
                .filter(behind -> !behind.isEmpty())
                .map(behind -> describe(behind) + " to be brought up to version " + newest));
    }

    /** Has every voter of the view stores begin again on an empty folder, and returns when they have. */
    public void emptyStores() throws IOException {
        ClusterConfig config = refresh();
        List<String> voters =
                config.active(Role.STORE).stream().map(NodeSpec::name).toList();
        Map<String, Long> earlier = admin.client().starts(voters);
        commit(Membership.Change.restoringStoresAfter(config.membership()));
        awaitReady(voters, earlier);
    }

    /** Returns when these nodes have caught up. A node that is still in the given start has yet to restart. */
    public void awaitReady(List<String> names, Map<String, Long> earlier) {
        List<String> waiting = new ArrayList<>(names);
        Map<String, Long> unchanged = new HashMap<>(earlier);
        await(() -> {
            admin.client().starts(List.copyOf(unchanged.keySet())).forEach((name, start) -> {
                if (!start.equals(unchanged.get(name))) {
                    unchanged.remove(name);
                }
            });
            admin.reports(waiting).forEach((name, report) -> {
                if (report.status().ready() && !unchanged.containsKey(name)) {
                    waiting.remove(name);
                }
            });
            return waiting.isEmpty() ? Optional.empty() : Optional.of(describe(waiting) + " to start and catch up");
        });
    }

    @Override
    public void close() {
        admin.close();
    }

    /** Returns when the nodes that stay can do without these. */
    void awaitStandIns(List<String> leaving) {
        StandIns standIns = new StandIns(admin);
        await(() -> standIns.obstacleTo(leaving));
    }

    /** The batch is picked afresh for as long as it must wait, since a stand-in can fail meanwhile. */
    private List<NodeSpec> awaitBatch(RestartOrder order) {
        StandIns standIns = new StandIns(admin);
        List<NodeSpec> batch = new ArrayList<>();
        await(() -> {
            batch.clear();
            batch.addAll(order.next(admin.config(), standIns::areReady, this::leads, runs()));
            return batch.isEmpty() && !order.isDone()
                    ? Optional.of("stand-ins for " + describe(order.left()))
                    : standIns.obstacleTo(batch.stream().map(NodeSpec::name).toList());
        });
        order.take(batch);
        return batch;
    }

    private void restart(List<String> names) throws IOException {
        Map<String, Long> earlier = admin.client().starts(names);
        // The others are left to whatever has started them, which knows their folders.
        List<String> ending = new ArrayList<>(admin.config().layout() == null ? cluster.startedHere(names) : List.of());
        admin.client().restart(names);
        if (!ending.isEmpty()) {
            Poll.until(() -> ending.removeIf(this::startIfEnded) && ending.isEmpty(), REMINDER.multipliedBy(2));
            cluster.processes().kill(ending);
            cluster.with(admin.config()).startStopped(ending);
        }
        awaitReady(names, earlier);
        Builds.of(admin, names).requireReleaseOf(Build.of(admin.env()));
    }

    private boolean startIfEnded(String node) {
        if (cluster.processes().find(node).isPresent()) {
            return false;
        }
        try {
            cluster.with(admin.config()).startStopped(List.of(node));
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The last round is left to the gateways themselves, as they end. */
    private void relieve(List<String> leaving) {
        if (!leaving.isEmpty()) {
            moveClients(leaving, 0, false);
            awaitReady(
                    gateways().stream().filter(name -> !leaving.contains(name)).toList(), Map.of());
            awaitStandIns(leaving);
        }
    }

    /** Clients that go to the next gateway in their list have all ended up on one. Each round moves its surplus on. */
    private void spreadClients() {
        for (int turn = 1; turn < gateways().size(); turn++) {
            Map<String, Integer> clients = clients();
            List<String> crowded = ClientMoves.crowded(clients);
            if (crowded.isEmpty()) {
                return;
            }
            progress.accept("Spreading the clients of " + describe(crowded));
            moveClients(crowded, ClientMoves.evenShare(clients), true);
        }
    }

    /** Has these gateways let clients go, a round at a time, until each has {@code goal} or is one round from it. */
    private void moveClients(List<String> givers, int goal, boolean toTheEnd) {
        for (int round = 0; round < MOST_ROUNDS; round++) {
            Map<String, Integer> kept = ClientMoves.nextRound(clients(), givers, goal);
            boolean isLast = kept.values().stream().allMatch(most -> most == goal);
            if (toTheEnd || !isLast) {
                kept.forEach((gateway, most) -> admin.client().keepClients(List.of(gateway), most));
                awaitReady(givers, Map.of());
            }
            if (isLast) {
                return;
            }
        }
    }

    private Map<String, Integer> clients() {
        return admin.client().keepClients(gateways(), Integer.MAX_VALUE);
    }

    private List<String> gateways() {
        return admin.config().active(Role.GATEWAY).stream().map(NodeSpec::name).toList();
    }

    private boolean leads(String voter) {
        return admin.reports(List.of(voter)).values().stream()
                .anyMatch(report -> report.status().leader());
    }

    /** The runs that a restart must spare. Nothing is known of them while the controller elects a leader. */
    private Optional<List<RunLoad>> runs() {
        return controller
                .load()
                .handle((runs, _) -> Optional.ofNullable(runs))
                .join()
                .map(runs -> runs.stream()
                        .filter(run -> !run.views().stream().allMatch(this::isStopped))
                        .toList());
    }

    /** Such a view has no run to lose, and won't get one by waiting. */
    private boolean isStopped(long view) {
        return controller.breakage(view) != null;
    }

    private void commit(Membership.Change change) throws IOException {
        folder.saveMembership(controller.changeMembership(change).join());
    }

    private List<String> viewsBefore(int version) {
        return controller.catalog().views().stream()
                .filter(view -> view.version() > 0 && view.version() < version && !isStopped(view.id()))
                .map(ViewDef::name)
                .toList();
    }

    private List<String> draining() {
        return admin.config().nodes().stream()
                .filter(NodeSpec::draining)
                .map(NodeSpec::name)
                .toList();
    }

    private void await(Supplier<Optional<String>> obstacle) {
        for (long waited = 0; !Poll.until(() -> obstacle.get().isEmpty(), REMINDER); waited += REMINDER.toSeconds()) {
            Optional<String> reason = obstacle.get();
            if (reason.isEmpty()) {
                return;
            }
            require(waited < LIMIT.toSeconds(), "gave up waiting for " + reason.get());
            progress.accept("Waiting for " + reason.get());
        }
    }

    static String describe(List<String> names) {
        int shown = 8;
        return names.size() <= shown
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, shown)) + " and " + (names.size() - shown) + " more";
    }
}
