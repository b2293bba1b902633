package io.freshet.cli.command;

import io.freshet.cli.backup.Backup;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Save a running cluster's definitions and built-in tables at one real moment.")
final class BackupCommand extends ClusterCommand {
    @Option(names = "--to", required = true, paramLabel = "B", description = "A new folder for the backup.")
    private Path to;

    @Override
    void run() throws IOException {
        Backup.Summary saved = Backup.take(clusterOfThisRelease(), to);
        out().printf(
                        "Saved %d rows of %d tables, and %d views%s%n",
                        saved.rows(),
                        saved.tables(),
                        saved.views(),
                        saved.frontier().positions().length == 0 ? "." : ", at " + saved.frontier());
        for (int shard : saved.skippedShards()) {
            out().printf(
                            "Store shard %d can't spare a voter to copy, so a restore will compute its views again.%n",
                            shard);
        }
    }
}
