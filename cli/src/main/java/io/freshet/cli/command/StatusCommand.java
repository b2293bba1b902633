package io.freshet.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.ClusterStatus;
import io.freshet.cli.status.StatusText;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the nodes, sources and views.")
final class StatusCommand extends ClusterCommand {
    /** From the start of the JVM. It leaves time to print within the three seconds that are promised. */
    private static final Duration DEADLINE = Duration.ofMillis(2300);

    @Option(names = "--json", description = "Print one line of JSON.")
    private boolean json;

    @Override
    void run() throws IOException {
        LocalCluster cluster = cluster();
        try (Admin admin = new Admin(cluster.config())) {
            ClusterStatus status = ClusterStatus.of(
                    cluster,
                    admin,
                    DEADLINE.minusMillis(ManagementFactory.getRuntimeMXBean().getUptime()));
            out().println(json ? json(status) : StatusText.of(status).stripTrailing());
        }
    }

    private static String json(ClusterStatus status) throws IOException {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writeValueAsString(status);
    }
}
