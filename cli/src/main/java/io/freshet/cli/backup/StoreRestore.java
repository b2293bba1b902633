package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.FileTrees;
import io.freshet.store.RestoreMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** Puts a cluster's view stores back as they were in a backup. Readers wait until the views have caught up again. */
public final class StoreRestore {
    private StoreRestore() {}

    /** The cluster may be running or stopped, and is left so. */
    public static void run(LocalCluster cluster, Path from) throws IOException {
        BackupFolder backup = new BackupFolder(from);
        ClusterConfig config = cluster.config();
        require(
                backup.config().secret().equals(config.secret()),
                from + " is a backup of another cluster, so it can only start a new one, with --new-history");
        List<Integer> shards = config.shardMap().shards();
        require(
                backup.config().shardMap().shards().containsAll(shards),
                "the cluster has a shard that joined after the backup");
        boolean wasRunning = cluster.isRunning();
        for (int shard : shards) {
            List<String> voters = config.storeVoters(shard);
            replaceFolders(cluster, voters, backup.shardFolder(shard));
            for (String voter : wasRunning ? voters : List.<String>of()) {
                cluster.start(voter);
            }
        }
    }

    /** Each folder gets its mark before it takes its place, so no crash leaves an old copy that isn't marked as one. */
    private static void replaceFolders(LocalCluster cluster, List<String> voters, Path copy) throws IOException {
        Path staging = cluster.folder().root().resolve("restoring");
        FileTrees.delete(staging);
        Files.createDirectory(staging);
        String mark = RestoreMarks.path(new SecureRandom().nextLong());
        for (String voter : voters) {
            FileTrees.copy(copy, staging.resolve(voter));
            Path markFile = staging.resolve(voter).resolve(mark);
            Files.createDirectories(markFile.getParent());
            Files.createFile(markFile);
        }
        FileTrees.sync(staging);
        cluster.processes().kill(voters);
        for (String voter : voters) {
            Path folder = cluster.folder().nodeFolder(voter);
            if (Files.exists(folder)) {
                Files.move(folder, staging.resolve(voter + ".old"));
            }
            Files.move(staging.resolve(voter), folder);
        }
        FileTrees.delete(staging);
    }
}
