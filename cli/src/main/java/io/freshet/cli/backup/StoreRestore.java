package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.Durably;
import io.freshet.store.RestoreMarks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** Puts a cluster's view stores back as they were in a backup. Readers wait until the views have caught up again. */
public final class StoreRestore {
    private StoreRestore() {}

    /** The cluster may be running or stopped, and is left so. Nothing changes until every copy has been verified. */
    public static void run(LocalCluster cluster, Path from) throws IOException {
        WholeBackup backup = WholeBackup.open(from);
        require(
                backup.config().secret().equals(cluster.config().secret()),
                from + " is a backup of another cluster, so it can only start a new one, with --new-history");
        try (FileChannel _ = cluster.folder().lockForAgent().channel()) {
            restore(cluster, backup);
        }
    }

    private static void restore(LocalCluster cluster, WholeBackup backup) throws IOException {
        ClusterConfig config = cluster.config();
        List<Integer> shards = config.shardMap().shards();
        require(
                backup.config().shardMap().shards().containsAll(shards),
                "the cluster has a shard that joined after the backup");
        List<String> voters = shards.stream()
                .flatMap(shard -> config.storeVoters(shard).stream())
                .toList();
        requireHere(cluster, voters);
        boolean wasRunning = cluster.isRunning();
        long restore = new SecureRandom().nextLong();
        cluster.replaceFolders(voters, (voter, folder) -> {
            backup.copyShard(config.node(voter).shard(), folder);
            Path mark = Files.createDirectories(folder, Durably.PRIVATE_FOLDER).resolve(RestoreMarks.path(restore));
            Files.createDirectories(mark.getParent());
            Files.createFile(mark);
        });
        for (String voter : wasRunning && config.layout() == null ? voters : List.<String>of()) {
            cluster.start(voter);
        }
    }

    /** Folders that are elsewhere, or under a node that something else has started, can't be switched from here. */
    private static void requireHere(LocalCluster cluster, List<String> voters) {
        try (Admin admin = new Admin(cluster.config())) {
            require(
                    cluster.holds(voters)
                            && admin.reports(voters).keySet().stream()
                                    .allMatch(voter ->
                                            cluster.processes().find(voter).isPresent()),
                    "the view stores don't all run from this folder: to have a shard's views computed again, stop its"
                            + " three voters and start them on empty folders");
        }
    }
}
