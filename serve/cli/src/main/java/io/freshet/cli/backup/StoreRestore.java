package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.status.Admin;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.Durably;
import io.freshet.store.RestoreMarks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;

/** Puts a cluster's view stores back as they were in a backup. Readers wait until the views have caught up again. */
public final class StoreRestore {
    private StoreRestore() {}

    /**
     * If their folders are in the cluster's, it may be running or stopped, and is left so. Nothing changes until every copy
     * has been verified. Otherwise its controller must be running, and every shard begins empty.
     */
    public static void run(LocalCluster cluster, BackupFiles from, Consumer<String> progress) throws IOException {
        WholeBackup backup = WholeBackup.open(from);
        require(
                backup.config().secret().equals(cluster.config().secret()),
                from + " is a backup of another cluster, so it can only start a new one, with --new-history");
        LocalCluster latest;
        boolean areHere;
        try (Admin admin = new Admin(cluster.config())) {
            latest = cluster.with(cluster.folder().saveMembership(admin.config().membership()));
            areHere = areHere(latest, admin);
        }
        if (areHere) {
            try (FileChannel _ = latest.folder().lockForAgent().channel()) {
                switchFolders(latest, backup);
            }
        } else {
            try (Steering steering = new Steering(latest, progress)) {
                steering.emptyStores();
            }
        }
    }

    private static void switchFolders(LocalCluster cluster, WholeBackup backup) throws IOException {
        ClusterConfig config = cluster.config();
        List<NodeSpec> stores = config.nodes().stream()
                .filter(node -> node.role() == Role.STORE)
                .toList();
        // If a shard has joined since, the copies hold views that now belong to it. A stopped cluster's map may not
        // show that.
        boolean copiesFit = backup.config()
                .shardMap()
                .shards()
                .containsAll(stores.stream().map(NodeSpec::shard).toList());
        List<String> voters = config.names(Role.STORE);
        boolean wasRunning = cluster.isRunning();
        long restore = new SecureRandom().nextLong();
        cluster.replaceFolders(voters, (voter, folder) -> {
            if (copiesFit) {
                backup.copyShard(config.node(voter).shard(), folder);
            }
            Path mark = Files.createDirectories(folder, Durably.PRIVATE_FOLDER).resolve(RestoreMarks.path(restore));
            Files.createDirectories(mark.getParent());
            Files.createFile(mark);
        });
        if (wasRunning && config.layout() == null) {
            for (NodeSpec voter : config.active(Role.STORE)) {
                cluster.start(voter.name());
            }
            // These may be told at any time that they have left.
            cluster.startStopped(
                    voters.stream().filter(voter -> !config.isActive(voter)).toList());
        }
    }

    /** Folders that are elsewhere, or under a node that an agent or something else has started, can't be switched from here. */
    private static boolean areHere(LocalCluster cluster, Admin admin) throws IOException {
        List<String> voters = cluster.config().names(Role.STORE);
        return cluster.holds(voters)
                && !cluster.folder().hasAgent()
                && admin.reports(voters).keySet().stream()
                        .allMatch(voter -> cluster.processes().find(voter).isPresent());
    }
}
