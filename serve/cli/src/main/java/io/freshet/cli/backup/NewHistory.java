package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CreationOrder;
import io.freshet.catalog.Property;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.Trades;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Placer;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.status.Admin;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.core.FreshPositions;
import io.freshet.migrate.EarlierSwaps;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.Durably;
import io.freshet.sinks.RealTargets;
import io.freshet.source.Operation;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts a new cluster with the tables and views of a backup. Whatever was committed after the backup is not in it. */
public final class NewHistory {

    private final WholeBackup backup;
    private final ClusterConfig original;
    private final Manifest manifest;

    /** Makes the cluster of this file, and loads the backup into it. */
    private interface Filling {
        void fill(ClusterConfig config) throws IOException;
    }

    public NewHistory(BackupFiles from) throws IOException {
        backup = WholeBackup.open(from);
        original = backup.config();
        manifest = backup.manifest();
    }

    /** The layout of the cluster that the backup was taken from, on this machine. */
    public Layout layout() {
        return Layout.of(original);
    }

    /** Its numbers of nodes, on other machines. */
    public Blueprint layoutOn(List<Blueprint.Pool> machines, @Nullable Integer port) {
        Blueprint old = Placer.layoutOf(original);
        return new Blueprint(
                machines,
                original.sources(),
                old.replicas(),
                old.shards(),
                old.workers(),
                old.gateways(),
                Objects.requireNonNullElse(port, old.port()),
                old.voters());
    }

    /** Makes the cluster in a new folder of this machine, and leaves it running. */
    public LocalCluster start(Path dir, Layout layout) throws IOException {
        build(dir, configOf(layout.nodes()), config -> fillHere(LocalCluster.create(dir, config)));
        LocalCluster cluster = LocalCluster.open(dir);
        cluster.up();
        return cluster;
    }

    /** Writes the cluster's file in a new folder, and fills the cluster once its machines' agents have started it. Its gateways join last. */
    public LocalCluster start(Path dir, Blueprint layout, Consumer<String> progress) throws IOException {
        List<NodeSpec> nodes = Placer.found(layout, List.of(), layout().captureGroups()).stream()
                .filter(node -> node.role() != Role.GATEWAY)
                .toList();
        build(dir, configOf(nodes).withLayout(layout).withLayoutApplied(), config -> {
            ClusterFolder.create(dir).found(config);
            fillElsewhere(LocalCluster.open(dir), progress);
        });
        try (Steering steering = new Steering(LocalCluster.open(dir), progress)) {
            steering.apply(layout);
        }
        return LocalCluster.open(dir);
    }

    /** The file of a cluster that takes no clients until {@link #fill} has loaded it. Its positions begin at {@code base}. */
    public static ClusterConfig awaiting(ClusterConfig fresh, String base) {
        require(base.matches("[1-9]\\d{15}"), "a history begins at the microseconds since 1970, and not at " + base);
        return fresh.withNodes(fresh.nodes().stream()
                        .filter(node -> node.role() != Role.GATEWAY)
                        .toList())
                .withSetting(ClusterSetting.HISTORY_BASE.name(), base);
    }

    /** Loads a cluster that {@linkplain #awaiting awaits} it, and has its own settings and password. Its gateways join with the next apply. */
    public void fill(LocalCluster cluster, Consumer<String> progress) throws IOException {
        try (Steering steering = new Steering(cluster, progress)) {
            if (ClusterFolder.awaitsGateways(cluster.config())) {
                steering.found();
            }
            require(
                    ClusterFolder.awaitsGateways(steering.refresh()),
                    "this cluster has taken clients, so it can't be restored into");
            require(
                    cluster.config().foundingSources().equals(original.sources()),
                    "the backup needs a cluster with the sources " + original.sources());
            require(
                    cluster.config().get(ClusterSetting.HISTORY_BASE) > lastPosition(),
                    "the backup has positions beyond this cluster's history, so some clock was wrong: begin again with empty folders, and the history "
                            + freshBase());
            backup.verifyRows();
            steering.awaitReady(namesOf(cluster), Map.of());
            steering.raiseVersion();
        }
        LocalCluster raised = LocalCluster.open(cluster.folder().root());
        try (Admin admin = new Admin(raised.config())) {
            require(
                    Series.begin(admin),
                    "an earlier restore has loaded part of this cluster: begin again, with empty folders");
        }
        loadElsewhere(raised, progress);
    }

    private ClusterConfig configOf(List<NodeSpec> nodes) {
        ClusterConfig fresh = ClusterConfig.of(nodes);
        Map<String, String> settings = new TreeMap<>(original.settings());
        if (original.needsFounding()) {
            settings.remove(ClusterSetting.HISTORY_FOUNDED.name());
        }
        return new ClusterConfig(fresh.version(), fresh.secret(), false, settings, fresh.nodes())
                .withSetting(ClusterSetting.HISTORY_BASE.name(), freshBase());
    }

    /**
     * If this fails, nothing that it made is left. If it is interrupted, the folder stays marked as unfinished: no client has got in,
     * nothing starts it, and the same command begins it afresh.
     */
    private void build(Path dir, ClusterConfig config, Filling filling) throws IOException {
        UnfinishedMark.checkFree(dir);
        backup.verifyRows();
        try (UnfinishedMark mark = UnfinishedMark.claim(dir)) {
            ClusterFolder folder = ClusterFolder.create(dir);
            stop(folder);
            mark.clear();
            try {
                filling.fill(config);
            } catch (IOException | RuntimeException e) {
                stop(folder);
                mark.discard();
                throw e;
            }
            mark.finish();
        }
    }

    private void fillHere(LocalCluster cluster) throws IOException {
        Thread stop = new Thread(() -> cluster.processes().kill(namesOf(cluster)));
        Runtime.getRuntime().addShutdownHook(stop);
        try {
            cluster.upWithoutGateways();
            load(cluster.config());
        } finally {
            Runtime.getRuntime().removeShutdownHook(stop);
        }
    }

    private void fillElsewhere(LocalCluster cluster, Consumer<String> progress) throws IOException {
        progress.accept("Copy " + cluster.folder().configFile()
                + " to an empty folder on each machine, and run freshet agent there.");
        try (Steering steering = new Steering(cluster, progress)) {
            steering.awaitReady(namesOf(cluster), Map.of());
        }
        loadElsewhere(cluster, progress);
    }

    private void loadElsewhere(LocalCluster cluster, Consumer<String> progress) throws IOException {
        cluster.awaitServing();
        progress.accept("Loading the backup");
        load(cluster.config());
        Durably.writePrivately(cluster.folder().loadedMark(), new byte[0]);
    }

    private static List<String> namesOf(LocalCluster cluster) {
        return cluster.config().nodes().stream().map(NodeSpec::name).toList();
    }

    private void load(ClusterConfig config) throws IOException {
        try (Admin admin = new Admin(config)) {
            for (String source : original.sources()) {
                load(admin.env(), source);
            }
            CatalogLoad catalog = new CatalogLoad(admin.controller()::restoreCatalog);
            // A followed source starts once all else is defined: from its saved rows if it has any, and otherwise with
            // a new snapshot.
            List<SourceDef> followed = Catalog.of(manifest.catalog()).followed().stream()
                    .map(source -> SealedPasswords.reseal(source, original, config))
                    .toList();
            catalog.define(definitions(followed, config));
            for (SourceDef source : SavedLogs.sourcesIn(manifest)) {
                SavedLogs.load(admin.env(), source, backup);
            }
            if (!followed.isEmpty()) {
                catalog.define(followed.stream()
                        .<CatalogChange>map(CatalogChange.AlterSource::new)
                        .toList());
            }
        }
    }

    /** Stops the nodes that an attempt has started. */
    private static void stop(ClusterFolder folder) throws IOException {
        if (Files.exists(folder.configFile())) {
            LocalCluster.open(folder.root()).down();
        }
    }

    private long freshBase() {
        return FreshPositions.after(lastPosition(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    private long lastPosition() {
        return Arrays.stream(manifest.frontier().positions())
                .reduce(original.get(ClusterSetting.HISTORY_BASE), Math::max);
    }

    private void load(Env env, String source) throws IOException {
        List<TableDef> tables = manifest.tablesOf(source);
        SourceWriter writer = CompletableFuture.supplyAsync(() -> SourceWriter.connect(env, source), env)
                .join();
        backup.readRows(source, chunk -> {
            TableDef table = tables.get(chunk.table());
            // Added columns' defaults took no room in the rows that were older.
            Operation rows = new Operation.Load(table, Padding.of(table).strip(chunk.rows()), true);
            CompletableFuture<TransactionResult> result = new CompletableFuture<>();
            env.execute(() -> writer.begin().commit(List.of(rows), result::complete));
            if (result.join() instanceof TransactionResult.Failed failed) {
                throw new CommandException(
                        "loading " + source + " failed: " + failed.error().message());
            }
        });
    }

    private List<CatalogChange> definitions(List<SourceDef> followed, ClusterConfig config) {
        Catalog saved = Catalog.of(manifest.catalog()).switched();
        Catalog catalog = new Trades(EarlierSwaps.areDueIn(saved) ? saved.apply(EarlierSwaps.conversion(saved)) : saved)
                .asStated();
        List<CatalogChange> changes = new ArrayList<>();

        followed.forEach(source -> changes.add(new CatalogChange.CreateSource(source.paused())));
        catalog.tables().forEach(table -> changes.add(new CatalogChange.CreateTable(table)));
        catalog.tables()
                .forEach(table ->
                        catalog.indexesOf(table).forEach(index -> changes.add(new CatalogChange.CreateIndex(index))));
        changes.addAll(CreationOrder.changesFor(catalog));
        catalog.views()
                .forEach(view ->
                        catalog.indexesOf(view).forEach(index -> changes.add(new CatalogChange.CreateIndex(index))));
        catalog.sinks()
                .forEach(sink ->
                        changes.add(new CatalogChange.CreateSink(RealTargets.restored(sink, original, config))));
        catalog.roles().recreation().forEach(change -> changes.add(new CatalogChange.ChangeRole(change)));
        catalog.properties(Property.class)
                .filter(property -> property.isDeclared() || property instanceof Property.SwappedInput)
                // No row may expire before its rollups are defined.
                .sorted(Comparator.comparing(Property.Expiry.class::isInstance))
                .forEach(property -> changes.add(new CatalogChange.SetProperty(property)));

        return changes;
    }
}
