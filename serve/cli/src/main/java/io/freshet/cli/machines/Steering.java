package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Versions;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.runtime.real.Durably;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** How long nodes that are starting may keep the next from doing so. */
    private static final Duration WAVE = Duration.ofSeconds(3);

    private static final Duration REMINDER = Duration.ofSeconds(10);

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

    /** Founds the cluster if its file waits for that and all its folders are empty. It then has this build's newest version. */
    public void found() throws IOException {
        if (admin.config().needsFounding() && Founder.found(admin)) {
            progress.accept("Founding a new cluster");
            commit(Membership.Change.raisingTo(Versions.OF_THIS_BUILD.newest()));
        }
    }

    /** The new nodes catch up before any old one starts to drain. */
    public void apply(Blueprint layout) throws IOException {
        finish(begin(layout, Placer.Replicas.EVEN), false);
    }

    /** Has the controller take the layout's new nodes, and gives the nodes that are to drain. Some sources may have fewer replicas than others. */
    public List<String> begin(Blueprint layout, Placer.Replicas replicas) throws IOException {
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
        return change.drain();
    }

    /** Ends what {@link #begin} began. If it {@code onlyShrinks} and has nothing to drain, it waits for no node, since one may be beyond starting. */
    public void finish(List<String> leaving, boolean onlyShrinks) throws IOException {
        List<String> joined = admin.config().nodes().stream()
                .filter(node -> node.joined() > 0 && !node.draining() && !leaving.contains(node.name()))
                .map(NodeSpec::name)
                .toList();
        startIfOurs(joined);
        if (Files.exists(folder.loadedMark())) {
            folder.saveUrl(admin.config());
            Durably.delete(folder.loadedMark());
        }
        if (!onlyShrinks || !leaving.isEmpty()) {
            awaitReady(joined, Map.of());
        }
        drain(leaving);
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
        ClusterConfig config = admin.config();
        if (!config.runsInOneFolder() || cluster.isRunByOthers()) {
            return;
        }
        List<List<String>> waves = StartWaves.of(nodes.stream()
                .filter(name -> cluster.processes().find(name).isEmpty())
                .map(config::node)
                .toList());
        for (List<String> wave : waves) {
            cluster.with(config).startStopped(wave);
            if (!wave.equals(waves.getLast())) {
                Poll.until(() -> admin.reports(wave).size() == wave.size(), WAVE);
            }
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
        new RollingRestart(this, cluster, admin, progress).run(machinesAtOnce, before);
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

    /** Such a view has no run to lose, and won't get one by waiting. */
    boolean isStopped(long view) {
        return controller.breakage(view) != null;
    }

    private void commit(Membership.Change change) throws IOException {
        folder.saveMembership(controller.changeMembership(change).join());
    }

    List<String> viewsBefore(int version) {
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

    void await(Supplier<Optional<String>> obstacle) {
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
