package io.freshet.cli.command;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Builds;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.status.Admin;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "versions", description = "Show the cluster's version, and the build that each node runs.")
final class VersionsCommand extends ClusterCommand {
    @Option(
            names = "--raise",
            description = "First raise it to this release's, if every node speaks that. There is no way back.")
    private boolean raises;

    @Override
    void run() throws IOException {
        LocalCluster cluster = clusterOfThisRelease();
        if (raises) {
            try (Steering steering = new Steering(cluster, out()::println)) {
                steering.raiseVersion();
            }
        }
        try (Admin admin = new Admin(cluster.config())) {
            Builds builds = Builds.of(admin);
            out().println("The cluster is at version "
                    + admin.env().current().version().get() + ".");
            builds.describe().forEach(out()::println);
        }
    }
}
