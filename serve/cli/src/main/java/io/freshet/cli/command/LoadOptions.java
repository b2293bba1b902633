package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.Load;
import io.freshet.bench.data.Workload;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How much of a workload to run. */
final class LoadOptions {
    private static final double MAX_SCALE = 100;
    private static final int MAX_PIPELINE = 1000;
    private static final int MAX_RATE = 1_000_000;

    @Option(names = "--scale", paramLabel = "F", description = "Multiplies rows, commit rate and dispatchers.")
    private @Nullable Double scale;

    @Option(names = "--rate", paramLabel = "R", description = "Commits a second, in place of 40,000 times the scale.")
    private @Nullable Integer rate;

    @Option(
            names = "--pipeline",
            paramLabel = "N",
            description = "Send up to N commits on a connection at once, each its own transaction.")
    private int pipeline = 1;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Repeat an earlier run's rows. The default is a new seed.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    Load of(Workload workload, double usualScale) {
        double chosenScale = scale == null ? usualScale : scale;
        require(chosenScale > 0 && chosenScale <= MAX_SCALE, "--scale must be above 0 and at most " + (int) MAX_SCALE);
        int chosenRate = rate == null ? Load.usualRate(workload, chosenScale) : rate;
        require(chosenRate > 0 && chosenRate <= MAX_RATE, "the rate must be from 1 to " + MAX_RATE);
        require(pipeline > 0 && pipeline <= MAX_PIPELINE, "--pipeline must be from 1 to " + MAX_PIPELINE);
        return new Load(workload, seed, chosenScale, chosenRate).inPipelinesOf(pipeline);
    }
}
