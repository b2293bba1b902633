package io.freshet.cli.command;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Agent;
import io.freshet.core.Versions;
import io.freshet.runtime.config.SpokenVersion;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "agent",
        description = {
            "Start this machine's nodes, and keep them running. It stays in the foreground, and its nodes stop with it.",
            "The folder holds the cluster file, and gets the nodes' data and logs."
        })
final class AgentCommand extends ClusterCommand {
    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "This machine in the cluster file. The default is found by its name or address.")
    private @Nullable String machine;

    @Option(
            names = "--probe-port",
            paramLabel = "P",
            description = "Answer /healthz there, and /readyz once this machine's nodes have caught up.")
    private @Nullable Integer probePort;

    @Option(
            names = "--check",
            description = "Only check that this release accepts the cluster file and speaks its version.")
    private boolean onlyChecks;

    @Override
    void run() throws IOException {
        LocalCluster cluster = cluster();
        int version = cluster.config().checked().spokenVersion();
        if (onlyChecks) {
            // The nodes are running, and an older cluster is converted only from a stop.
            SpokenVersion.require(version, Versions.OF_THIS_BUILD);
            return;
        }
        try (Agent agent = new Agent(cluster, machine, probePort, out())) {
            Runtime.getRuntime().addShutdownHook(new Thread(agent::stopNodes));
            agent.run();
        }
    }
}
