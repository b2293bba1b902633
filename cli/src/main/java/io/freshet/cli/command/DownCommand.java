package io.freshet.cli.command;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "down", description = "Stop every node. The data stays.")
final class DownCommand extends ClusterCommand {
    @Override
    void run() throws IOException {
        cluster().down();
        out().println("Every node is stopped.");
    }
}
