package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.Bench;
import io.freshet.bench.Merge;
import io.freshet.bench.Report;
import io.freshet.bench.branch.Branches;
import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.Parallel;
import io.freshet.bench.drive.Progress;
import io.freshet.bench.drive.Sinks;
import io.freshet.bench.scenario.Scenario;
import io.freshet.cli.cluster.BenchCluster;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.cluster.TemporaryCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = {
            "Run the Lumen workload on a cluster of its own, measure it, and check the answers.",
            "The default is the steady scenario at full size, which takes about 32 cores and 64 GB."
        })
final class BenchCommand extends LumenCommand {
    private static final int MOST_BRANCHES = 100;

    @Option(names = "--scenario", paramLabel = "S", description = "One of ${COMPLETION-CANDIDATES}.")
    private @Nullable Scenario named;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description =
                    "How long to measure: 300 for steady, 20 for big, else 60. A scenario always plays to its end.")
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

    @Option(
            names = "--on",
            paramLabel = "D",
            description = "Use the running, empty cluster whose file is in this folder.")
    private @Nullable Path on;

    @Option(
            names = "--copies",
            paramLabel = "N",
            description = "Run this many copies of Lumen, with sources of their own and some views across them.")
    private int copies = 1;

    @Option(
            names = "--copy",
            paramLabel = "I",
            description = "With --on: drive only this copy. Run the others' drivers on other machines.")
    private @Nullable Integer onlyCopy;

    @Option(
            names = "--one-firm",
            description =
                    "The copies are one firm: every view reads all their sources, and a quarter of the subscribers watch one view.")
    private boolean oneFirm;

    @Option(
            names = "--record",
            paramLabel = "FOLDER",
            description = "With --copy: leave this driver's record in a new folder, for freshet bench-merge.")
    private @Nullable Path recordIn;

    @Option(
            names = "--branches",
            paramLabel = "N",
            description = "With --on: share the subscribers with N runs of freshet bench-branch on other machines.")
    private int branches;

    @Option(
            names = "--branch-port",
            paramLabel = "P",
            description = "Where they connect. The default is ${DEFAULT-VALUE}.")
    private int branchPort = BranchCommand.USUAL_PORT;

    @Option(
            names = "--subscribers",
            paramLabel = "N",
            description = "For each copy, in place of 12,000 times the scale.")
    private @Nullable Integer subscribers;

    @Option(
            names = "--check-every",
            paramLabel = "N",
            description = "Recompute only one sampled answer in N, where all would take too long.")
    private int checkEvery = 1;

    @Mixin
    private final BigOptions big = new BigOptions();

    @Mixin
    private final DatabaseOptions postgres = new DatabaseOptions();

    @Mixin
    private final SinkOptions sinks = new SinkOptions();

    @Mixin
    private final UpgradeOptions upgrade = new UpgradeOptions();

    @Option(
            names = "--write-through",
            split = ",",
            paramLabel = "GATEWAY",
            description = "With --on: send the commits through these gateways, and the rest through the others.")
    private List<String> writeThrough = List.of();

    @Option(
            names = "--read-through",
            split = ",",
            paramLabel = "GATEWAY",
            description = "With --on: subscribe and read only through these gateways.")
    private List<String> readThrough = List.of();

    @Option(
            names = "--losing",
            split = ",",
            paramLabel = "HOST",
            description =
                    "You will cut off these machines during the run. Their gateways' subscribers are timed apart.")
    private List<String> losing = List.of();

    @Option(
            names = "--losing-for",
            paramLabel = "N",
            description = "Go on for N seconds after the measured time, and report their worst freshness apart.")
    private int losingFor;

    @Option(
            names = "--heavy-views",
            paramLabel = "N",
            description = "Add N views to each copy of Lumen that each need much of a worker.")
    private int heavyViews;

    @Option(names = "--profile", description = "Print where the time went, by stage, node and thread.")
    private boolean profile;

    @Mixin
    private final ReportOptions result = new ReportOptions();

    @Override
    void run() throws IOException, SQLException {
        List<Bench.Options> drivers = drivers();
        err().printf(
                        "Scenario %s, scale %s, seed %d%n",
                        scenario(),
                        drivers.getFirst().load().scale(),
                        drivers.getFirst().load().seed());
        Report report;
        try (postgres;
                sinks) {
            report = on == null ? measureOnOwnCluster(drivers) : measureOn(LocalCluster.open(on), drivers);
        }
        result.print(report, out(), err());
    }

    @Override
    Workload workload() {
        return workload;
    }

    private Scenario scenario() {
        return named == null ? big.usualScenario() : named;
    }

    private List<Bench.Options> drivers() {
        Scenario scenario = scenario();
        require(copies >= 1 && checkEvery >= 1, "--copies and --check-every must be at least 1");
        require(
                copies == 1 || (workload == Workload.LUMEN && scenario == Scenario.STEADY),
                "--copies needs the lumen workload and the steady scenario");
        require(
                onlyCopy == null || (on != null && onlyCopy >= 1 && onlyCopy <= copies),
                "--copy needs --on, and a number up to --copies");
        require(!scenario.needsMachines() || on != null, scenario + " needs a cluster on several machines, with --on");
        require(workload == Workload.LUMEN || !scenario.needsLumen(), scenario + " needs the lumen workload");
        require(
                !postgres.isUsed() || (scenario == Scenario.STEADY && copies == 1),
                "PostgreSQL sources need the steady scenario and one copy");
        require(
                !profile || (on == null && copies == 1),
                "--profile needs a cluster of the benchmark's own, and one copy");
        require(on != null || losing.isEmpty(), "--losing needs --on");
        require(
                !oneFirm || (copies > 1 && heavyViews == 0),
                "--one-firm needs --copies 2 or more, and no --heavy-views");
        require(branches >= 0 && branches <= MOST_BRANCHES, "--branches must be from 0 to " + MOST_BRANCHES);
        require(
                branches == 0
                        || (on != null
                                && (copies == 1 || onlyCopy != null)
                                && (scenario == Scenario.STEADY || scenario == Scenario.TWO_VOTERS)
                                && !postgres.isUsed()),
                "--branches needs --on, one driver, the scenario steady or two-voters, and built-in sources");
        require(recordIn == null || onlyCopy != null, "--record needs --copy");
        require(
                recordIn == null || !Files.exists(recordIn),
                "--record needs a new folder, and " + recordIn + " exists");
        require(
                !oneFirm || onlyCopy == null || recordIn != null,
                "with --one-firm, --copy needs --record, since only freshet bench-merge can check the firm-wide views");
        require(
                upgrade.isUsed() || on != null || scenario != Scenario.UPGRADE,
                "the upgrade scenario needs --from-release or --on");
        require(
                on == null || !upgrade.isUsed(),
                "--from-release is for a cluster of the benchmark's own, not for --on");
        Duration length = seconds == null ? scenario.usualLength() : Duration.ofSeconds(seconds);
        Duration lag = replayLag == null ? scenario.usualReplayLag() : Duration.ofMillis(replayLag);
        require(length.isPositive(), "--seconds must be at least 1");
        require(warmUp >= 0, "--warm-up can't be negative");
        require(losingFor >= 0 && heavyViews >= 0, "--losing-for and --heavy-views can't be negative");
        require(heavyViews == 0 || workload == Workload.LUMEN, "--heavy-views needs the lumen workload");
        require(!lag.isNegative(), "--replay-lag can't be negative");
        Sinks.Plan sinkPlan =
                sinks.open(workload == Workload.LUMEN && scenario == Scenario.STEADY && copies == 1 && on == null);
        return IntStream.rangeClosed(1, copies)
                .filter(number -> onlyCopy == null || onlyCopy == number)
                .mapToObj(number -> load(1).of(new Copy(number, copies, oneFirm), subscribers))
                .map(load -> new Bench.Options(
                        scenario,
                        load,
                        Duration.ofSeconds(warmUp),
                        length,
                        lag,
                        checkEvery,
                        writeThrough,
                        readThrough,
                        losing,
                        Duration.ofSeconds(losingFor),
                        new Branches.Plan(branches, branchPort),
                        heavyViews,
                        sinkPlan,
                        big.plan(scenario, load.scale()),
                        profile))
                .toList();
    }

    /** The built-in sources that the cluster needs. */
    private List<String> sources() {
        if (postgres.isUsed()) {
            return List.of();
        }
        return IntStream.rangeClosed(1, copies)
                .mapToObj(number -> new Copy(number, copies, oneFirm))
                .flatMap(copy -> workload.sources().stream().map(copy::source))
                .toList();
    }

    private Report measureOnOwnCluster(List<Bench.Options> drivers) throws IOException, SQLException {
        postgres.reserveCores();
        Layout layout = options.layout(sources()).withGateways(scenario().gatewayCount());
        ClusterConfig config = options.newConfig(options.port == null ? Ports.anywhereFree(layout) : layout);
        try (TemporaryCluster temporary =
                new TemporaryCluster(upgrade.adapt(config).withAllowFaults(true), dir)) {
            upgrade.start(temporary.cluster());
            start(temporary.cluster(), err());
            return measure(
                    temporary.cluster(), drivers, temporary.cluster().folder().root(), temporary::stopNodes);
        }
    }

    private Report measureOn(LocalCluster cluster, List<Bench.Options> drivers) throws IOException, SQLException {
        require(
                dir == null && options.workers == null && options.port == null && options.settings.isEmpty(),
                "--dir, --workers, --port and --set are for a cluster of the benchmark's own, not for --on");
        require(
                cluster.config().sources().containsAll(sources()),
                "the cluster needs the sources " + String.join(",", sources()));
        require(
                cluster.config().allowFaults()
                        || !(scenario().injectsFaults()
                                || drivers.getFirst().big().kills()),
                scenario() + " needs a cluster made with --allow-faults");
        Progress forming = new Progress(
                err(), "Waiting for %,d nodes", cluster.config().nodes().size());
        cluster.awaitServing();
        forming.finish();
        Path scratch = Files.createTempDirectory(cluster.folder().root(), "bench-");
        try {
            return measure(cluster, drivers, scratch, () -> err().println("The cluster is no longer needed."));
        } finally {
            FileTrees.delete(scratch);
        }
    }

    /** The first failure of any driver ends the run. */
    private Report measure(LocalCluster cluster, List<Bench.Options> drivers, Path scratch, Runnable afterLoad)
            throws IOException, SQLException {
        Phaser loadEnded = new Phaser(drivers.size()) {
            @Override
            protected boolean onAdvance(int phase, int parties) {
                afterLoad.run();
                return true;
            }
        };
        List<Merge.Part> parts = Parallel.map(drivers, drivers.size(), (index, driver) -> {
            try (BenchCluster controls = new BenchCluster(cluster)) {
                PrintWriter progress = index == 0 ? err() : new PrintWriter(Writer.nullWriter());
                Path folder = recordIn != null
                        ? recordIn
                        : scratch.resolve("bench-history" + (index == 0 ? "" : "-" + (index + 1)));
                Bench bench = new Bench(controls, driver, postgres.isUsed() ? postgres.open(workload) : null, progress);
                return new Merge.Part(bench.run(folder, loadEnded::arriveAndAwaitAdvance), folder);
            } finally {
                loadEnded.forceTermination();
            }
        });
        if (recordIn != null) {
            parts.getFirst().report().write(recordIn);
        }
        return onlyCopy == null ? Merge.of(parts, err()) : parts.getFirst().report();
    }
}
