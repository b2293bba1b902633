package io.freshet.cli.command;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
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

    /** The cluster, for a command that changes or copies it. It must be stopped or of this release, and not half restored. */
    final LocalCluster clusterOfThisRelease() throws IOException {
        LocalCluster cluster = cluster();
        cluster.requireFinished();
        Admin.requireOwnRelease(cluster.config());
        return cluster;
    }
}
