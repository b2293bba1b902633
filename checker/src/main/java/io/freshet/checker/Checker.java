package io.freshet.checker;

import io.freshet.bench.Load;
import io.freshet.bench.verify.History;
import io.freshet.checker.client.Gateways;
import io.freshet.checker.client.LumenLoad;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.LocalCluster;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Faults;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The checker's command. It exits with 0 only if every promise held. */
@Command(
        name = "checker/run",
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

    @Option(names = "--no-history", description = "Don't keep Lumen's rows to recompute its views at the end.")
    private boolean withoutHistory;

    @Option(names = "--untimed", description = "Report times, but judge only answers. For a busy machine.")
    private boolean isUntimed;

    @Option(
            names = "--dir",
            description = "A new folder for the cluster and the record. The default is a temporary one.")
    private @Nullable Path folder;

    @Option(names = "--up", paramLabel = "OPTION", description = "An option for freshet up, such as --up=--port=7000.")
    private List<String> upOptions = List.of();

    @Option(
            names = "--watch",
            paramLabel = "FILE",
            description = "Judge an empty cluster that is already running, and whose faults are someone else's work, "
                    + "until the file is deleted. The file has the URL of each gateway on a line.")
    private @Nullable Path watched;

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
        System.exit(new CommandLine(new Checker()).execute(arguments));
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
        Path run = (folder == null ? Files.createTempDirectory("checker") : Files.createDirectories(folder))
                .toAbsolutePath();
        try (Verdict verdict = new Verdict(run.resolve("record.gz"), out)) {
            verdict.announce("seed " + seed + ", scale " + scale + ", in " + run);
            LumenLoad lumen = watched == null ? strike(faults, run, verdict) : watch(watched, run, verdict);
            if (lumen != null) {
                lumen.recompute();
            }
            return summarize(verdict);
        }
    }

    private @Nullable LumenLoad strike(List<String> faults, Path run, Verdict verdict)
            throws IOException, SQLException {
        Path command = Path.of(System.getProperty("freshet.root"), "freshet");
        SplittableRandom random = new SplittableRandom(seed);
        try (LocalCluster cluster = LocalCluster.start(command, run.resolve("cluster"), upOptions)) {
            Gateways gateways = new Gateways(cluster.gateways());
            try (LumenLoad lumen = loadLumen(gateways, run, verdict);
                    Audit audit = new Audit(gateways, lumen, verdict, random.split(), run)) {
                Director director = new Director(cluster, audit, run, lumen != null);
                if (director.awaitWhole() && warmUp(audit)) {
                    play(faults, director, random);
                }
                audit.finish();
                return lumen;
            }
        }
    }

    private @Nullable LumenLoad watch(Path urls, Path run, Verdict verdict) throws IOException, SQLException {
        Gateways gateways = new Gateways(Files.readAllLines(urls).stream()
                .map(URI::create)
                .map(Gateway::at)
                .toList());
        try (LumenLoad lumen = loadLumen(gateways, run, verdict);
                Audit audit = new Audit(gateways, lumen, verdict, new SplittableRandom(seed), run)) {
            warmUp(audit);
            verdict.announce("watching until " + urls + " is deleted");
            while (Files.exists(urls)) {
                Pause.seconds(1);
                verdict.takeRecent();
            }
            verdict.check(Promise.RECOVERS, audit.awaitCurrent(), () -> "clients are still waiting");
            audit.finish();
            return lumen;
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
        Load load = new Load(seed, scale, Load.usualRate(scale));
        return new LumenLoad(
                gateways, load, history, verdict, spec.commandLine().getOut());
    }

    /** Plays the named faults, then random ones until their time is up, unless the cluster fails to come back. */
    private void play(List<String> named, Director director, SplittableRandom random) throws IOException {
        for (String name : named) {
            if (!director.play(name, !isUntimed, random.split())) {
                return;
            }
        }
        long end = System.nanoTime() + Duration.ofSeconds(randomSeconds).toNanos();
        while (System.nanoTime() < end) {
            if (!director.play(Faults.draw(random), !isUntimed, random.split())) {
                return;
            }
        }
    }

    private static int summarize(Verdict verdict) {
        Map<Promise, Long> violations = verdict.violations();
        verdict.checked()
                .forEach((promise, count) -> verdict.announce("%-14s %,12d checks %,8d broken"
                        .formatted(promise, count, violations.getOrDefault(promise, 0L))));
        verdict.announce(violations.isEmpty() ? "PASSED" : "FAILED " + violations.keySet());
        return violations.isEmpty() ? 0 : 1;
    }
}
