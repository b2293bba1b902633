package io.freshet.cli.command;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command on the cluster in a folder. */
abstract class ClusterCommand extends BaseCommand {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
    Path dir;

    final LocalCluster cluster() throws IOException {
        return LocalCluster.open(dir);
    }
}
