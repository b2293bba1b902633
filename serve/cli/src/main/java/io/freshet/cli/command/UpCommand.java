package io.freshet.cli.command;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Machine;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.Durably;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = {
            "Start a cluster on this machine, and return when it serves.",
            "If the folder holds a cluster, that one starts again with its data. A new one's port is 6543 by default."
        })
final class UpCommand extends ClusterCommand {
    @Option(
            names = "--sources",
            split = ",",
            paramLabel = "NAME",
            description = "The built-in sources' names, or '' for none. The default is carriers,orders,shipments.")
    private @Nullable List<String> sources;

    @Mixin
    private final LayoutOptions options = new LayoutOptions();

    /** Off by default. {@link ClusterConfig#withAllowFaults} says what it gains, why it is off and when to turn it on. */
    @Option(names = "--allow-faults", description = "Let freshet fault work, until the cluster is next started.")
    private boolean allowFaults;

    @Override
    void run() throws IOException {
        boolean exists = Files.exists(dir.resolve(ClusterConfig.FILE_NAME));
        LocalCluster cluster = exists
                ? existing()
                : LocalCluster.create(
                        dir,
                        Machine.current()
                                .remember(options.newConfig(options.layout(sources)))
                                .withAllowFaults(allowFaults));
        boolean wasRunning = cluster.isRunning();
        try {
            cluster.up();
        } catch (IOException | RuntimeException e) {
            if (!wasRunning) {
                cluster.down();
            }
            throw e;
        }
        if (!exists) {
            Durably.syncFileSystem(dir);
        }
        ClusterConfig running = cluster().config();
        int port = Layout.of(running).port();
        out().printf(
                        "%d nodes are up, with SQL on port %d and HTTP on port %d.%n",
                        running.nodes().size(), port, port + 1);
        out().printf(
                        "Connect with: psql \"$(cat '%s')\"%n",
                        cluster.folder().urlFile().toString().replace("'", "'\\''"));
    }

    /** The command that made a cluster goes on starting it after a CREATE SOURCE. */
    private boolean isAsFounded(ClusterConfig config) {
        return sources != null
                && Layout.named(sources).stream().sorted().toList().equals(config.foundingSources());
    }

    private LocalCluster existing() throws IOException {
        LocalCluster cluster = clusterOfThisRelease();
        Layout layout = Layout.of(cluster.config());
        CommandException.require(
                layout.choosing(isAsFounded(cluster.config()) ? null : sources, options.workers, options.port)
                        .withCaptureGroups(options.captureGroups)
                        .withVoters(options.voters)
                        .equals(layout),
                dir + " holds a cluster made with " + layout + ": leave those options out, or use another folder");
        boolean faults = allowFaults || (cluster.isRunning() && cluster.config().allowFaults());
        ClusterConfig planned =
                cluster.isRunning() ? cluster.config() : Machine.current().remember(cluster.config());
        return cluster.reconfigure(options.withSettings(planned).withAllowFaults(faults));
    }
}
