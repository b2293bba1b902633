package io.freshet.cli.command;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Start one stopped node again, on whatever its folder holds.")
final class StartCommand extends ClusterCommand {
    @Parameters(paramLabel = "NODE", description = "The node's name, as status shows it.")
    private String node;

    @Override
    void run() throws IOException {
        clusterOfThisRelease().start(node);
        out().println(node + " is running.");
    }
}
