package io.freshet.checker;

import io.freshet.bench.Load;
import io.freshet.bench.data.Workload;
import io.freshet.bench.verify.History;
import io.freshet.checker.client.Crowd;
import io.freshet.checker.client.Features;
import io.freshet.checker.client.Gateways;
import io.freshet.checker.client.LumenLoad;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Faults;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Tally;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Footprint;
import io.freshet.checker.measure.Footprints;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.sink.Sinks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The checker's command. It exits with 0 only if every promise held and every named fault happened. */
@Command(
        name = "testing/checker/run",
        description = "Start a cluster, play faults on it under load, and judge everything that its clients see.",
        sortOptions = false)
public final class Checker implements Callable<Integer> {
    @Parameters(paramLabel = "FAULT", description = "Faults to play in turn. A * stands for any one word.")
    private List<String> patterns = List.of();

    @Option(names = "--random", paramLabel = "SECONDS", description = "Then play random faults for this long.")
    private int randomSeconds;

    @Option(names = "--seed", description = "Of the load and the faults. The default is a new one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--scale", description = "Of Lumen's load. The default is 0.25, and 0 is none.")
    private double scale = 0.25;

    /**
     * It saves the space of Lumen's changes, 36 million in an hour; how much was not measured. It is off by default because
     * Lumen's views then go unchecked. Turn it on for a run whose changes don't fit. See journal/fault-checker.md.
     */
    @Option(names = "--no-history", description = "Don't keep Lumen's rows to recompute its views at the end.")
    private boolean withoutHistory;

    /**
     * It keeps a busy machine from failing a run; there is no gain to measure. It is off by default because time limits then
     * go unchecked. Turn it on when other work shares the machine. See journal/fault-checker.md.
     */
    @Option(names = "--untimed", description = "Report times, but judge only answers. For a busy machine.")
    private boolean isUntimed;

    @Option(
            names = "--dir",
            description = "A new folder for the cluster and the record. The default is a temporary one.")
    private @Nullable Path folder;

    @Option(names = "--up", paramLabel = "OPTION", description = "An option for freshet up, such as --up=--port=7000.")
    private List<String> upOptions = List.of();

    @Option(
            names = "--sinks",
            split = ",",
            paramLabel = "KIND",
            description = "Keep sinks into postgres, kafka or both, and judge their targets.")
    private Set<Sinks.Kind> sinkKinds = Set.of();

    @Option(
            names = "--with",
            split = ",",
            paramLabel = "SERVER",
            description = "Follow kafka or mysql, take tokens from an issuer, or back up to a bucket.")
    private Set<Features.Extra> extras = Set.of();

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "Grow to this many gateways first. Clients use them all.")
    private int gatewayCount;

    @Option(
            names = "--on",
            paramLabel = "D",
            description = "Use this empty cluster, which agents run on other machines. For cuts, lag and membership.")
    private @Nullable Path agentsFolder;

    @Option(
            names = "--from-release",
            paramLabel = "FOLDER",
            description = "Start the cluster with the release in this folder, until the fault upgrade.")
    private @Nullable Path release;

    @Option(names = "--next-release", paramLabel = "FOLDER", description = "The release that upgrade/* goes to.")
    private @Nullable Path nextRelease;

    @ArgGroup(exclusive = false, heading = "On several machines, run the same command on each:%n")
    private @Nullable Machines machines;

    /** The options of a run on several machines. */
    static final class Machines {
        @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster file.")
        private Path file;

        @Option(
                names = "--host",
                required = true,
                description = "This machine's name in it. The one machine with no node runs the clients.")
        private String host;

        @Option(names = "--start", required = true, description = "When the first fault is due, as an ISO instant.")
        private Instant start;
    }

    @Option(
            names = "--until-exists",
            paramLabel = "FILE",
            description = "After the faults, go on judging until this file exists. For faults made by other means.")
    private @Nullable Path stopFile;

    @Option(names = "--list", description = "Print the faults' names.")
    private boolean isListing;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean wantsHelp;

    @Spec
    private CommandSpec spec;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Checker())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, SQLException {
        PrintWriter out = spec.commandLine().getOut();
        if (isListing) {
            Faults.names().forEach(out::println);
            return 0;
        }
        List<String> faults = patterns.stream()
                .flatMap(pattern -> Faults.matching(pattern).stream())
                .toList();
        Programme programme = new Programme(faults, Duration.ofSeconds(randomSeconds), seed);
        Path run = (folder == null ? Files.createTempDirectory("checker") : Files.createDirectories(folder))
                .toAbsolutePath();
        try (Verdict verdict = new Verdict(run.resolve("record.gz"), out)) {
            verdict.announce("seed " + seed + ", scale " + scale + ", in " + run);
            LumenLoad lumen = null;
            try (Features features = new Features(extras);
                    Cluster cluster = startCluster(run.resolve("cluster"), features.upOptions());
                    Sinks sinks = new Sinks()) {
                Stage.Setting setting = new Stage.Setting(
                        cluster, sinks, features, verdict, run, scale > 0, machines != null, nextRelease);
                if (cluster.isDirectedHere()) {
                    lumen = direct(programme, setting);
                } else {
                    host(programme, setting);
                }
            }
            if (lumen != null) {
                lumen.recompute();
            }
            return summarize(verdict, faults);
        }
    }

    private Cluster startCluster(Path folder, List<String> more) throws IOException {
        if (agentsFolder != null) {
            return Cluster.on(agentsFolder);
        }
        return machines == null
                ? Cluster.up(
                        release,
                        folder,
                        Stream.concat(upOptions.stream(), more.stream()).toList())
                : Cluster.join(folder, machines.file, machines.host);
    }

    /** Runs the clients and the faults, and returns Lumen's load, whose views are recomputed once the cluster is gone. */
    private @Nullable LumenLoad direct(Programme programme, Stage.Setting setting) throws IOException, SQLException {
        Verdict verdict = setting.verdict();
        Inspector inspector = new Inspector(setting.cluster(), verdict);
        if (gatewayCount > 0) {
            setting.cluster().apply("--gateways=" + gatewayCount);
        }
        Gateways gateways = new Gateways(setting.cluster().gateways());
        inspector.awaitWhole();
        Frontier start = Crowd.prepare(gateways.all().getFirst());
        try (LumenLoad lumen = loadLumen(gateways, setting.scratch(), verdict);
                Audit audit = new Audit(
                        gateways, keptFrom(start, setting.cluster()), lumen, setting, new SplittableRandom(seed))) {
            setting.sinks().start(sinkKinds, audit.context());
            if (inspector.awaitWhole() && warmUp(audit) && setting.sinks().awaitCurrent(audit.context())) {
                verdict.announce("warm");
                if (lumen != null) {
                    lumen.endWarmUp();
                }
                play(programme, setting, inspector, new Director(inspector, audit, setting, !isUntimed));
                while (stopFile != null && !Files.exists(stopFile)) {
                    Pause.seconds(1);
                    verdict.takeRecent();
                }
                verdict.check(Promise.RECOVERS, audit.awaitCurrent(), () -> "clients are still waiting");
            }
            setting.sinks().stopReading();
            audit.finish();
            return lumen;
        }
    }

    /** A log that is kept only briefly has lost the start by the time that Lumen is loaded. */
    private static Frontier keptFrom(Frontier start, Cluster cluster) throws IOException, SQLException {
        boolean isBrief = cluster.retention().compareTo(Duration.ofMinutes(5)) < 0;
        return isBrief ? Crowd.heads(cluster.gateways().getFirst()) : start;
    }

    /** Plays the part of a machine that only holds nodes. They stay up while the clients finish. */
    private void host(Programme programme, Stage.Setting setting) throws IOException {
        Inspector inspector = new Inspector(setting.cluster(), setting.verdict());
        play(programme, setting, inspector, (name, status, random) -> {
            Faults.named(name).play(new Stage(setting, status, null, random));
            setting.verdict().tally().end(name);
            return true;
        });
        Pause.millis(Audit.PATIENCE.multipliedBy(2).toMillis());
    }

    private void play(Programme programme, Stage.Setting setting, Inspector inspector, Programme.Player player)
            throws IOException {
        Verdict verdict = inspector.verdict();
        Footprints footprints = new Footprints();
        long start = System.nanoTime();
        Programme.Player measuring = (name, status, random) -> {
            Footprint footprint = Footprint.of(status.nodes(Node::runsHere));
            footprints.add(Duration.ofNanos(System.nanoTime() - start), footprint);
            verdict.announce("FAULT " + name + ", " + footprint);
            return player.play(name, status, random);
        };
        if (machines == null) {
            programme.playInTurn(setting, inspector, measuring);
        } else {
            programme.playByClock(machines.start, inspector, measuring);
        }
        verdict.announce(footprints.toString());
        if (footprints.canBeJudged()) {
            verdict.check(Promise.LEVEL, footprints.areLevel(), () -> "the nodes keep growing: " + footprints);
        }
    }

    /** Gives the JVMs time to compile, as the benchmark does. */
    private boolean warmUp(Audit audit) {
        Pause.seconds(scale > 0 ? 20 : 2);
        return audit.context()
                .verdict()
                .check(Promise.FRESH, audit.awaitCurrent(), () -> "the cluster can't keep up even without a fault");
    }

    private @Nullable LumenLoad loadLumen(Gateways gateways, Path run, Verdict verdict)
            throws IOException, SQLException {
        if (scale == 0) {
            return null;
        }
        History history = withoutHistory ? null : new History(run.resolve("lumen"));
        Load load = new Load(Workload.LUMEN, seed, scale, Load.usualRate(Workload.LUMEN, scale));
        return new LumenLoad(
                gateways, load, history, verdict, spec.commandLine().getOut());
    }

    static int summarize(Verdict verdict, List<String> named) {
        Map<Promise, Long> violations = verdict.violations();
        verdict.checked()
                .forEach((promise, count) -> verdict.announce("%-14s %,12d checks %,8d broken"
                        .formatted(promise, count, violations.getOrDefault(promise, 0L))));
        Tally tally = verdict.tally();
        verdict.announce(tally.toString());
        if (!violations.isEmpty()) {
            verdict.announce("FAILED " + violations.keySet());
            return 1;
        }
        boolean isComplete = tally.hasAll(named);
        verdict.announce(isComplete ? "PASSED" : "INCOMPLETE: no promise was broken, but a named fault did not happen");
        return isComplete ? 0 : 3;
    }
}
