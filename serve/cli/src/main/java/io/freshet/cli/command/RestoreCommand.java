package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.backup.BackupFiles;
import io.freshet.cli.backup.BackupFolder;
import io.freshet.cli.backup.NewHistory;
import io.freshet.cli.backup.Shelf;
import io.freshet.cli.backup.StoreRestore;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.runtime.config.Blueprint;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = {
            "Restore the view stores, or a whole cluster, from a backup.",
            "By default only the view stores go back. They catch up with the sources, and no frontier goes back."
        })
final class RestoreCommand extends ClusterCommand {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "B",
            description = "The backup's folder or s3:// URL. A prefix with several backups gives the latest.")
    private String from;

    @Mixin
    private final BucketOptions bucket = new BucketOptions();

    @Option(
            names = "--new-history",
            description =
                    "Take the sources back too, as a new cluster in a new folder D: on this machine, or on --machines. Later commits are not in it, and old frontiers are refused.")
    private boolean newHistory;

    @Option(
            names = "--into-founded",
            description =
                    "Load the new history whose file init --identity has written in D, and whose agents are running.")
    private boolean intoFounded;

    @Option(names = "--port", paramLabel = "P", description = "The new cluster's port, if not the old one's.")
    private @Nullable Integer port;

    @Mixin
    private final MachineOptions machines = new MachineOptions();

    @Override
    void run() throws IOException {
        if (Shelf.isUrl(from)) {
            try (Shelf shelf = bucket.shelf(from, err())) {
                BackupFiles backup = shelf.latest();
                out().println("Restoring " + backup);
                restore(backup);
            }
        } else {
            restore(new BackupFolder(bucket.folder(from)));
        }
    }

    private void restore(BackupFiles backup) throws IOException {
        List<Blueprint.Pool> pools = machines.pools();
        require(machines.zoneCount() == 0 || !pools.isEmpty(), "--zones needs --machines");
        if (intoFounded) {
            require(
                    !newHistory && port == null && pools.isEmpty(),
                    "--into-founded takes the cluster as its file has it");
            new NewHistory(backup).fill(clusterOfThisRelease(), out()::println);
            out().println("The backup is loaded. Run freshet apply, for the gateways to join.");
        } else if (newHistory) {
            NewHistory history = new NewHistory(backup);
            LocalCluster cluster = pools.isEmpty()
                    ? history.start(dir, history.layout().choosing(null, null, port))
                    : history.start(dir, history.layoutOn(pools, port), out()::println);
            out().println("The cluster is up, and its views are filling. Its URL is in "
                    + cluster.folder().urlFile());
        } else {
            require(
                    Files.exists(dir),
                    "there is no cluster in " + dir + ": to take the sources back too, add --new-history");
            require(port == null, "--port needs --new-history");
            require(pools.isEmpty(), "--machines needs --new-history");
            StoreRestore.run(clusterOfThisRelease(), backup, out()::println);
            out().println("The view stores are restored. Each view answers again once it has caught up.");
        }
    }
}
