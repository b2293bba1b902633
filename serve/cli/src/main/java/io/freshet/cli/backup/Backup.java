package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.catalog.Catalog;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.NodeProcesses;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.status.Admin;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.FileTrees;
import io.freshet.source.Operation;
import io.freshet.source.SourceWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a backup of a running cluster. */
public final class Backup {
    private static final int ATTEMPTS = 10;

    /**
     * What a backup holds.
     *
     * @param skippedShards those that it has no copy of because they could not spare a voter
     */
    public record Summary(long rows, int tables, int views, Frontier frontier, List<Integer> skippedShards) {}

    private Backup() {}

    /**
     * Writes the backup to a folder that doesn't exist yet, and reads it back. If that fails, no folder is left. If it is interrupted,
     * the same command begins it afresh.
     */
    public static Summary take(LocalCluster cluster, Path to) throws IOException {
        BackupFolder named = new BackupFolder(to);
        named.checkFree();
        try (Admin admin = new Admin(cluster.config())) {
            requireRunning(cluster, admin);
            try (UnfinishedMark mark = named.claim()) {
                BackupFolder backup = new BackupFolder(to.toRealPath());
                try {
                    Summary summary = write(cluster, admin, backup);
                    mark.finish();
                    Series.noteBackup(admin);
                    return summary;
                } catch (IOException | RuntimeException e) {
                    mark.discard();
                    throw e;
                }
            }
        }
    }

    /** The series that the running cluster's next backup will be of. */
    public static Series seriesOf(LocalCluster cluster) throws IOException {
        try (Admin admin = new Admin(cluster.config())) {
            requireRunning(cluster, admin);
            return Series.of(admin);
        }
    }

    /** Writes a new backup to object storage, and reads it back. One that fails or is interrupted is never listed. */
    public static Summary take(LocalCluster cluster, BucketBackup to) throws IOException {
        try (Admin admin = new Admin(cluster.config())) {
            requireRunning(cluster, admin);
            Summary summary;
            try {
                summary = write(cluster, admin, to);
            } catch (IOException | RuntimeException e) {
                try {
                    to.delete();
                } catch (IOException also) {
                    e.addSuppressed(also);
                }
                throw e;
            }
            Series.noteBackup(admin);
            return summary;
        }
    }

    private static void requireRunning(LocalCluster cluster, Admin admin) throws IOException {
        Set<String> answering = admin.statuses().keySet();
        require(!answering.isEmpty(), "the cluster isn't running: start it, or copy its whole folder");
        requireRestored(cluster, answering);
    }

    /**
     * Only a restore's own folder has its mark, and a copy of its file may be older than its end. On one machine the file has the gateways
     * from the start, but they run only once all is loaded.
     */
    static void requireRestored(LocalCluster cluster, Set<String> answering) throws IOException {
        ClusterConfig config = cluster.config();
        if (ClusterFolder.awaitsGateways(config)) {
            try (Steering steering = new Steering(cluster, _ -> {})) {
                require(
                        !ClusterFolder.awaitsGateways(steering.refresh()),
                        "this cluster's restore has not finished, so a backup would lack part of it");
            }
        } else if (config.get(ClusterSetting.HISTORY_BASE) > 0 && config.runsInOneFolder()) {
            require(
                    config.names(Role.GATEWAY).stream().anyMatch(answering::contains)
                            || answering.stream()
                                    .map(cluster.folder()::nodeFolder)
                                    .anyMatch(Files::exists),
                    "no gateway runs, so it may be that this cluster's restore has not finished: start one, or run backup in the cluster's own folder");
        }
    }

    private static Summary write(LocalCluster cluster, Admin admin, BackupFiles backup) throws IOException {
        try (SavedLogs logs = new SavedLogs(admin.env())) {
            return write(cluster, admin, backup, findMoment(admin, logs), logs);
        }
    }

    private static Summary write(
            LocalCluster cluster, Admin admin, BackupFiles backup, Manifest manifest, SavedLogs logs)
            throws IOException {
        ClusterConfig config = withSourcesOf(manifest, withOwnSettings(admin));
        AtomicLong rows = new AtomicLong();
        AtomicLong readBack = new AtomicLong();

        List<SideBySide.Task> tasks = new ArrayList<>();
        List<SideBySide.Task> images = new ArrayList<>();
        for (String source : logs.sources()) {
            images.add(() -> rows.addAndGet(logs.save(source, backup)));
        }
        for (String source : config.sources()) {
            tasks.add(() -> {
                try (PieceWriter writer = new PieceWriter(backup, source)) {
                    rows.addAndGet(SourceDump.run(admin.env(), source, manifest, writer));
                    readBack.addAndGet(writer.finish());
                }
            });
        }
        // Neither kind waits for the other: replicas forget the moment in the end, and a change of leader loses an
        // image.
        SideBySide.run(List.of(() -> SideBySide.run(tasks), () -> SideBySide.run(images)));
        List<Integer> skipped = new ArrayList<>();
        for (int shard : config.shardMap().shards()) {
            // Views can be computed again, so a backup does without a shard whose voters are not at hand.
            if (backup instanceof BackupFolder folder
                    && cluster.isRunning()
                    && cluster.holds(config.storeVoters(shard))) {
                try (FileChannel _ = cluster.folder().lockForCopy()) {
                    if (!copyShard(cluster, admin, shard, folder)) {
                        skipped.add(shard);
                    }
                }
            }
        }
        // The version may have been raised meanwhile.
        try (OutputStream file = backup.create(BackupFiles.CONFIG)) {
            file.write(config.atVersion(admin.env().current().version().get()).toJson());
        }
        backup.finish(
                manifest,
                checksums -> require(
                        readBack.get() + new WholeBackup(backup, checksums).verifyAllButPieces() == rows.get(),
                        "the backup does not read as it was written"));
        return new Summary(
                rows.get(),
                Catalog.of(manifest.catalog()).tables().size(),
                Catalog.of(manifest.catalog()).views().size(),
                manifest.frontier(),
                skipped);
    }

    /** The command's copy of the file may have a password that has since been changed. Gateways are the ones that go by most settings. */
    private static ClusterConfig withOwnSettings(Admin admin) {
        ClusterConfig config = admin.config();
        if (admin.env().current().version().get() < 8) {
            return config;
        }
        List<String> nodes = Stream.of(Role.GATEWAY, Role.CONTROLLER)
                .flatMap(role -> config.names(role).stream())
                .toList();
        return config.withSettings(admin.client()
                .settings(nodes)
                .orElseThrow(() -> new CommandException("no node tells the cluster's settings")));
    }

    /** A source's nodes join the cluster before the catalog has it. */
    private static ClusterConfig withSourcesOf(Manifest manifest, ClusterConfig config) {
        Frontier moment = manifest.frontier();
        require(config.sources().containsAll(moment.sources()), "a source has just been added: take the backup again");
        return config.withNodes(config.nodes().stream()
                .filter(node -> node.source() == null || moment.has(node.source()))
                .toList());
    }

    /** A moment of every built-in source, and the catalog as it was then, and when the logs took their images. */
    private static Manifest findMoment(Admin admin, SavedLogs logs) {
        ControllerClient controller = admin.controller();
        String obstacle = "";
        for (int i = 0; i < ATTEMPTS; i++) {
            Catalog catalog = controller.refreshCatalog().join();
            catalog.tables().stream()
                    .filter(table -> table.notes().joint() != 0)
                    .forEach(table -> land(admin.env(), table));
            logs.take(catalog);
            Moment moment = controller.takeMoment().join();
            List<String> builtIn = catalog.sources().stream()
                    .filter(source -> catalog.followed(source).isEmpty())
                    .toList();
            List<String> silent = builtIn.stream()
                    .filter(source -> !moment.frontier().has(source))
                    .toList();
            if (silent.isEmpty() && controller.refreshCatalog().join().version() == catalog.version()) {
                return new Manifest(catalog.snapshot(), moment.frontier().restrict(builtIn), moment.timeMicros());
            }
            obstacle = silent.isEmpty() ? "the catalog keeps changing" : "no answer from " + String.join(", ", silent);
        }
        throw new CommandException("found no moment to back up: " + obstacle);
    }

    /** Its source may still hold rows that were committed with the catalog. */
    private static void land(Env env, TableDef table) {
        boolean told = CompletableFuture.supplyAsync(() -> SourceWriter.connect(env, table.source()), env)
                .thenComposeAsync(writer -> writer.tell(new Operation.Alter(table)), env)
                .join();
        require(told, "found no moment to back up: no answer from " + table.source());
    }

    private static boolean isReadyFollower(@Nullable NodeStatus status) {
        return status != null && status.ready() && !status.leader();
    }

    /**
     * A paused follower's files are what a crash would leave, and its shard goes on without it.
     *
     * @return false if the shard would not go on, and so nothing was copied
     */
    private static boolean copyShard(LocalCluster cluster, Admin admin, int shard, BackupFolder backup)
            throws IOException {
        Map<String, NodeStatus> statuses = admin.statuses();
        List<String> voters = admin.config().storeVoters(shard);
        List<String> followers = voters.stream()
                .filter(voter -> isReadyFollower(statuses.get(voter)))
                .toList();
        if (followers.size() < Math.max(2, voters.size() - 1)) {
            return false;
        }
        String voter = followers.getFirst();
        try (NodeProcesses.Pause _ = cluster.processes().pause(voter)) {
            FileTrees.copy(cluster.folder().nodeFolder(voter).toRealPath(), backup.shardFolder(shard));
        }
        return true;
    }
}
