package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "replace", description = "Replace a node that is lost for good with an empty one of the same name.")
final class ReplaceCommand extends ClusterCommand {
    @Parameters(paramLabel = "NODE", description = "The lost node.")
    private String name;

    @Option(names = "--host", description = "The machine of the new node. Without it, the node is started here.")
    private @Nullable String host;

    @Option(names = "--port", description = "The port of the new node. By default, the old one's.")
    private @Nullable Integer port;

    @Override
    void run() throws IOException {
        LocalCluster cluster = cluster();
        NodeSpec lost = cluster.config().node(name);
        NodeSpec heir =
                lost.at(Objects.requireNonNullElse(host, lost.host()), Objects.requireNonNullElse(port, lost.port()));
        try (Admin admin = new Admin(cluster.config())) {
            requireReplaceable(lost, cluster.config(), admin.statuses());
            cluster.config().withNode(heir).save(cluster.folder().configFile());
            List<String> unaware = admin.client().relocate(heir);
            if (!unaware.isEmpty()) {
                out().println("These nodes did not answer, and learn the address when they next start: "
                        + String.join(", ", unaware));
            }
        }
        if (host == null) {
            setAside(cluster.folder().nodeFolder(name));
            cluster().start(name);
            out().println(name + " is running, and fetches its data from the others.");
        } else {
            out().println("Copy " + cluster.folder().configFile() + " to every machine, then start " + name + " on "
                    + host + " with freshet node and an empty folder.");
        }
    }

    private void requireReplaceable(NodeSpec lost, ClusterConfig config, Map<String, NodeStatus> answering) {
        require(!answering.containsKey(name), name + " is running: stop it first");
        if (lost.role().isVoter()) {
            List<String> group = config.groupOf(lost);
            require(group.size() > 1, name + " has the only copy of its data");
            for (String voter : group) {
                require(
                        voter.equals(name) || answering.containsKey(voter),
                        voter + " is not answering either, and the new " + name + " needs it: start it first");
            }
        }
    }

    private void setAside(Path folder) throws IOException {
        if (Files.exists(folder)) {
            Path aside =
                    folder.resolveSibling(name + ".replaced-" + Instant.now().getEpochSecond());
            Files.move(folder, aside);
            out().println("The old folder is now " + aside + ".");
        }
    }
}
