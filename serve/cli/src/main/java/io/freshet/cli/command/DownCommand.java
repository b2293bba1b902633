package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Set;
import picocli.CommandLine.Command;

@Command(name = "down", description = "Stop every node. The data stays.")
final class DownCommand extends ClusterCommand {
    @Override
    void run() throws IOException {
        LocalCluster cluster = cluster();
        try (FileChannel _ = cluster.folder().lockForAgent().channel()) {
            cluster.down();
        }
        try (Admin admin = new Admin(cluster.config())) {
            Set<String> running = admin.statuses().keySet();
            require(
                    running.isEmpty(),
                    running.size() + " nodes still run, from other folders: stop the agents or whatever started them");
        }
        out().println("Every node is stopped.");
    }
}
