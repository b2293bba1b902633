package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.Load;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.Progress;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs the Lumen workload on a cluster of its own. */
abstract class LumenCommand extends BaseCommand {
    private static final double MAX_SCALE = 100;
    private static final int MAX_RATE = 1_000_000;

    @Mixin
    final LayoutOptions options = new LayoutOptions();

    @Option(names = "--dir", paramLabel = "D", description = "Keep the cluster's files and logs in this new folder.")
    @Nullable
    Path dir;

    @Option(names = "--scale", paramLabel = "F", description = "Multiplies rows, commit rate and dispatchers.")
    private @Nullable Double scale;

    @Option(names = "--rate", paramLabel = "R", description = "Commits a second, in place of 40,000 times the scale.")
    private @Nullable Integer rate;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Repeat an earlier run's rows. The default is a new seed.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    Workload workload() {
        return Workload.LUMEN;
    }

    final Load load(double usualScale) {
        double chosenScale = scale == null ? usualScale : scale;
        require(chosenScale > 0 && chosenScale <= MAX_SCALE, "--scale must be above 0 and at most " + (int) MAX_SCALE);
        int chosenRate = rate == null ? Load.usualRate(workload(), chosenScale) : rate;
        require(chosenRate > 0 && chosenRate <= MAX_RATE, "the rate must be from 1 to " + MAX_RATE);
        return new Load(workload(), seed, chosenScale, chosenRate);
    }

    final Layout layout() {
        return options.layout(workload().sourceNames());
    }

    static void start(LocalCluster cluster, PrintWriter out) throws IOException {
        Progress starting =
                new Progress(out, "Starting %,d nodes", cluster.config().nodes().size());
        cluster.up();
        starting.finish();
    }
}
