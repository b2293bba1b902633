package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.boards.Boards;
import io.freshet.bench.boards.Yard;
import io.freshet.cli.cluster.BenchCluster;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.Pinning;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.cluster.TemporaryCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-boards",
        description = "Time many live queries of one view, each with a filter and a top 50, on a cluster of its own.")
final class BoardsCommand extends BaseCommand {
    @Mixin
    private final LayoutOptions options = new LayoutOptions();

    @Option(
            names = "--queries",
            paramLabel = "N",
            description = "Five to a connection. The default is ${DEFAULT-VALUE}.")
    private int queries = 100_000;

    @Option(names = "--filters", paramLabel = "N", description = "Distinct ones. The default is ${DEFAULT-VALUE}.")
    private int filters = 5000;

    @Option(names = "--rows", paramLabel = "N", description = "In the view. The default is ${DEFAULT-VALUE}.")
    private int rows = 500_000;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Rows that change a second. The default is ${DEFAULT-VALUE}.")
    private int rate = 5000;

    @Option(names = "--entitled", description = "Make each filter a subquery on a table of another source.")
    private boolean isEntitled;

    @Option(names = "--gateways", paramLabel = "N", description = "The default is ${DEFAULT-VALUE}.")
    private int gateways = 2;

    @Option(names = "--cores", paramLabel = "N", description = "Give each gateway so many of its own, and no others.")
    private @Nullable Integer cores;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Seconds after all are current. The default is ${DEFAULT-VALUE}.")
    private int warmUp = 5;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to measure. The default is ${DEFAULT-VALUE}.")
    private int seconds = 60;

    @Option(names = "--dir", paramLabel = "D", description = "Keep the cluster's files and logs in this new folder.")
    private @Nullable Path dir;

    @Override
    void run() throws IOException, SQLException {
        require(
                queries >= 1 && filters >= 1 && seconds >= 1 && warmUp >= 0,
                "--queries, --filters and --seconds must be at least 1, and --warm-up can't be negative");
        require(
                rows >= filters && rate >= 50 && rate <= rows,
                "--rows must be at least --filters, and --rate from 50 to --rows");
        require(
                gateways >= 2 && (cores == null || cores >= 1),
                "--gateways must be at least 2, and --cores at least 1");
        Layout layout = options.layout(Yard.SOURCES).withGateways(gateways);
        ClusterConfig config = options.newConfig(options.port == null ? Ports.anywhereFree(layout) : layout);
        Pinning pinning = cores == null ? null : Pinning.forWorkers(gateways, cores);
        if (pinning != null) {
            config = config.withSetting(
                    ClusterSetting.javaOptionsOf(Role.GATEWAY.label()).name(), "-XX:ActiveProcessorCount=" + cores);
        }
        try (TemporaryCluster temporary = new TemporaryCluster(config, dir);
                BenchCluster cluster = new BenchCluster(temporary.cluster())) {
            LumenCommand.start(temporary.cluster(), err());
            if (pinning != null) {
                pinning.apply(temporary.cluster(), Role.GATEWAY);
            }
            List<Long> pids = config.names(Role.GATEWAY).stream()
                    .map(name -> temporary
                            .cluster()
                            .processes()
                            .find(name)
                            .orElseThrow()
                            .pid())
                    .toList();
            new Boards(
                            cluster,
                            pids,
                            new Yard(ThreadLocalRandom.current().nextLong(), rows, filters, rate, isEntitled),
                            out())
                    .run(queries, warmUp, seconds);
        }
    }
}
