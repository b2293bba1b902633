package io.freshet.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.ClusterStatus;
import io.freshet.cli.status.Deadline;
import io.freshet.cli.status.StatusText;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the nodes, sources and views.")
final class StatusCommand extends ClusterCommand {
    /** From the start of the JVM. It leaves time to print within the three seconds that are promised. */
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    @Option(names = "--json", description = "Print one line of JSON.")
    private boolean json;

    @Override
    void run() throws IOException {
        CompletableFuture<ObjectWriter> writer = CompletableFuture.supplyAsync(StatusCommand::newWriter);
        LocalCluster cluster = cluster();
        try (Admin admin = Admin.inAHurry(cluster.config())) {
            ClusterStatus status = ClusterStatus.of(
                    cluster,
                    admin,
                    Deadline.after(DEADLINE.minusMillis(
                            ManagementFactory.getRuntimeMXBean().getUptime())));
            out().println(
                            json
                                    ? writer.join().writeValueAsString(status)
                                    : StatusText.of(status).stripTrailing());
        }
    }

    /** It takes long enough to make that it is made while the nodes are asked. */
    private static ObjectWriter newWriter() {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerFor(ClusterStatus.class);
    }
}
