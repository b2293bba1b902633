package io.freshet.cli.command;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.GatewayReach;
import io.freshet.cli.machines.Steering;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description = {
            "Have workers, gateways or replicas hand their work over and leave the cluster.",
            "A store's voter stands for its whole shard."
        })
final class DrainCommand extends ClusterCommand {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes that are to leave.")
    private List<String> names;

    @Option(names = "--stopped", description = GatewayReach.OPTION)
    private boolean stopped;

    @Override
    void run() throws IOException {
        LocalCluster cluster = clusterOfThisRelease();
        try (Steering steering = new Steering(cluster, out()::println)) {
            ClusterConfig config = steering.refresh();
            // One may have left since an earlier drain was interrupted.
            List<NodeSpec> nodes = names.stream()
                    .filter(name ->
                            config.find(name).isPresent() || !cluster.folder().hasSeenLeave(name))
                    .map(config::node)
                    .toList();
            List<String> leaving = nodes.stream()
                    .flatMap(node -> node.role() == Role.STORE ? config.groupOf(node).stream() : Stream.of(node.name()))
                    .distinct()
                    .toList();
            steering.drain(leaving, stopped);
        }
        out().printf("The cluster has %d nodes.%n", cluster().config().nodes().size());
    }
}
