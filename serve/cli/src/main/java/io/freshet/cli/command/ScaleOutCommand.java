package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.scaleout.HotJoin;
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
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-scale-out",
        description = {
            "Time one heavy join and aggregate with a hot key, on workers that each have cores of their own.",
            "It runs without standbys, on a cluster of its own. Compare runs with different --workers or --cores."
        })
final class ScaleOutCommand extends BaseCommand {
    private static final int MAX_ROWS = 10_000_000;
    private static final int MAX_CORES = 1024;

    @Mixin
    private final LayoutOptions options = new LayoutOptions();

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "Shipments, all changed in each round. The default is ${DEFAULT-VALUE}.")
    private int rows = 1_000_000;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "Cores for each worker. The default is ${DEFAULT-VALUE}.")
    private int cores = 1;

    @Option(names = "--rounds", paramLabel = "N", description = "How many are timed. The default is ${DEFAULT-VALUE}.")
    private int rounds = 3;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Seconds of small changes before them. The default is ${DEFAULT-VALUE}.")
    private int warmUp = 40;

    @Option(names = "--dir", paramLabel = "D", description = "Keep the cluster's files and logs in this new folder.")
    private @Nullable Path dir;

    @Override
    void run() throws IOException, SQLException {
        require(rows >= 1 && rows <= MAX_ROWS, "--rows must be from 1 to " + MAX_ROWS);
        require(rounds >= 1 && warmUp >= 0, "--rounds must be at least 1, and --warm-up can't be negative");
        require(cores >= 1 && cores <= MAX_CORES, "--cores must be from 1 to " + MAX_CORES);
        Layout layout = options.layout(List.of(HotJoin.SOURCE));
        Pinning pinning = Pinning.forWorkers(layout.workers(), cores);
        ClusterConfig config =
                options.withSettings(options.newConfig(options.port == null ? Ports.anywhereFree(layout) : layout)
                        .withSetting("standbys", 0)
                        .withSetting("placement.min_ranges", layout.workers()));
        // They are pinned only once they have started, and have counted their cores.
        for (String worker : config.names(Role.WORKER)) {
            config = config.withSetting(
                    ClusterSetting.javaOptionsOf(worker).name(), "-XX:ActiveProcessorCount=" + cores);
        }
        try (TemporaryCluster temporary = new TemporaryCluster(config, dir);
                BenchCluster cluster = new BenchCluster(temporary.cluster())) {
            LumenCommand.start(temporary.cluster(), err());
            pinning.apply(temporary.cluster());
            print(
                    layout.workers(),
                    new HotJoin(cluster, ThreadLocalRandom.current().nextLong(), rows, err())
                            .run(Duration.ofSeconds(warmUp), rounds));
        }
    }

    private void print(int workers, List<HotJoin.Round> results) {
        List<HotJoin.Round> bySpeed = results.stream()
                .sorted(Comparator.comparingDouble(HotJoin.Round::changesPerSecond))
                .toList();
        out().printf(
                        "%d workers%s: %.0f changes a second (%.0f to %.0f); the busiest used at most %.2f times the mean CPU%n",
                        workers,
                        cores == 1 ? "" : " of " + cores + " cores",
                        bySpeed.get((bySpeed.size() - 1) / 2).changesPerSecond(),
                        bySpeed.getFirst().changesPerSecond(),
                        bySpeed.getLast().changesPerSecond(),
                        results.stream()
                                .mapToDouble(HotJoin.Round::busiestToMean)
                                .max()
                                .orElseThrow());
    }
}
