package io.freshet.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.ClusterStatus;
import io.freshet.cli.status.Deadline;
import io.freshet.cli.status.Preloading;
import io.freshet.cli.status.StatusText;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.OperatingSystemMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the nodes, sources and views.")
final class StatusCommand extends ClusterCommand {
    /** From the start of the JVM. It leaves time to print within the three seconds that are promised. */
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    /** The launcher and the JVM's exit can take another 0.4 s between them. */
    private static final Duration OVERTIME = Duration.ofMillis(500);

    @Option(names = "--json", description = "Print one line of JSON.")
    private boolean json;

    @Override
    void run() throws IOException {
        Preloading.start();
        CompletableFuture<ObjectWriter> writer = CompletableFuture.supplyAsync(StatusCommand::newWriter);
        LocalCluster cluster = cluster();
        try (Admin admin = Admin.inAHurry(cluster.config())) {
            ClusterStatus status = ClusterStatus.of(cluster, admin, deadline());
            out().println(
                            json
                                    ? writer.join().writeValueAsString(status)
                                    : StatusText.of(status).stripTrailing());
        }
    }

    /** On a machine that is short of CPU the delay is the command's own, and it would rather be late than leave the views out. */
    private static Deadline deadline() {
        Duration uptime = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
        Duration ran = Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
        OperatingSystemMXBean machine = ManagementFactory.getOperatingSystemMXBean();
        boolean isStarved = uptime.minus(ran).compareTo(OVERTIME) > 0
                || machine.getSystemLoadAverage() > machine.getAvailableProcessors();
        Duration left = DEADLINE.minus(uptime);
        if (left.compareTo(OVERTIME) < 0) {
            return Deadline.after(Duration.ZERO);
        }
        return isStarved ? Deadline.after(left) : Deadline.after(left).withOvertime(OVERTIME);
    }

    /** It takes long enough to make that it is made while the nodes are asked. */
    private static ObjectWriter newWriter() {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerFor(ClusterStatus.class);
    }
}
