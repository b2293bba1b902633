package io.freshet.cli.command;

import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.node.NodeMain;
import io.freshet.cli.node.SourceNodesProcess;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = SourceNodesProcess.COMMAND,
        hidden = true,
        description = "Start the nodes of a new built-in source. CREATE SOURCE runs this.")
final class SourceNodesCommand extends ClusterCommand {
    @Parameters(paramLabel = "NAME")
    private String source = "";

    @Override
    void run() throws IOException {
        Layout.requireSourceNames(List.of(source));
        LocalCluster cluster = clusterOfThisRelease();
        Optional.ofNullable(Long.getLong(NodeMain.OWNER_PROPERTY)).ifPresent(cluster::tieNodesTo);
        try (Steering steering = new Steering(cluster, out()::println)) {
            steering.addSource(source);
        }
    }
}
