package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.Bench;
import io.freshet.bench.Report;
import io.freshet.bench.data.Workload;
import io.freshet.bench.scenario.Scenario;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.BenchCluster;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.cluster.TemporaryCluster;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = {
            "Run the Lumen workload on a cluster of its own, measure it, and check the answers.",
            "The default is the steady scenario at full size, which takes about 32 cores and 64 GB."
        })
final class BenchCommand extends LumenCommand {
    @Option(names = "--scenario", paramLabel = "S", description = "One of ${COMPLETION-CANDIDATES}.")
    private Scenario scenario = Scenario.STEADY;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to measure: 300 for steady, else 60. A scenario always plays to its end.")
    private @Nullable Integer seconds;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Seconds of load before that. The default is ${DEFAULT-VALUE}.")
    private int warmUp = 20;

    @Option(
            names = "--replay-lag",
            paramLabel = "MS",
            description = "Milliseconds by which every replica replays late.")
    private @Nullable Integer replayLag;

    @Option(
            names = "--workload",
            paramLabel = "W",
            description = "One of ${COMPLETION-CANDIDATES}. The default is lumen.")
    private Workload workload = Workload.LUMEN;

    @Option(names = "--json", description = "End with one line of JSON.")
    private boolean json;

    @Override
    void run() throws IOException, SQLException {
        Report report = measure(benchOptions());
        out().println(json ? report.json() : report.text());
        if (!report.wrongAnswers().isEmpty()) {
            throw new CommandException("the run has no figures, because of wrong answers such as: "
                    + report.wrongAnswers().getFirst());
        }
    }

    @Override
    Workload workload() {
        return workload;
    }

    private Bench.Options benchOptions() {
        require(workload == Workload.LUMEN || !scenario.needsLumen(), scenario + " needs the lumen workload");
        Duration length = seconds == null ? scenario.usualLength() : Duration.ofSeconds(seconds);
        Duration lag = replayLag == null ? scenario.usualReplayLag() : Duration.ofMillis(replayLag);
        require(length.isPositive(), "--seconds must be at least 1");
        require(warmUp >= 0, "--warm-up can't be negative");
        require(!lag.isNegative(), "--replay-lag can't be negative");
        return new Bench.Options(scenario, load(1), Duration.ofSeconds(warmUp), length, lag);
    }

    private Report measure(Bench.Options bench) throws IOException, SQLException {
        Layout layout = layout().withGateways(scenario.gatewayCount());
        ClusterConfig config = options.newConfig(options.port == null ? Ports.anywhereFree(layout) : layout);
        try (TemporaryCluster temporary = new TemporaryCluster(config.withAllowFaults(true), dir);
                BenchCluster cluster = new BenchCluster(temporary.cluster())) {
            err().printf(
                            "Scenario %s, scale %s, seed %d%n",
                            scenario, bench.load().scale(), bench.load().seed());
            start(temporary.cluster(), err());
            return new Bench(cluster, bench, err())
                    .run(temporary.cluster().folder().root().resolve("bench-history"));
        }
    }
}
