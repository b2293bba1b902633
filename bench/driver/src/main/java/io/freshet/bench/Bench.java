package io.freshet.bench;

import io.freshet.bench.branch.Branches;
import io.freshet.bench.data.Batch;
import io.freshet.bench.data.Dataset;
import io.freshet.bench.data.HeavyViews;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.BatchFiles;
import io.freshet.bench.drive.BorrowedRows;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.OtherCopies;
import io.freshet.bench.drive.Parallel;
import io.freshet.bench.drive.Primaries;
import io.freshet.bench.drive.Progress;
import io.freshet.bench.drive.Run;
import io.freshet.bench.drive.Setup;
import io.freshet.bench.drive.Sinks;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.profile.Profile;
import io.freshet.bench.profile.Sampler;
import io.freshet.bench.scenario.BigFigures;
import io.freshet.bench.scenario.BigPlan;
import io.freshet.bench.scenario.BigScript;
import io.freshet.bench.scenario.Cluster;
import io.freshet.bench.scenario.Scenario;
import io.freshet.bench.scenario.Stage;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.KeptSamples;
import io.freshet.bench.verify.Oracle;
import io.freshet.bench.verify.Sample;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of the benchmark: load, warm up, measure through a scenario, and check every answer that was sampled. */
public final class Bench {
    /**
     * What to run.
     *
     * @param length the least time to measure for
     * @param replayLag how late every replica replays
     * @param checkEvery the oracle recomputes one sample in this many
     * @param writeThrough the gateways that take the commits, or none for all of them
     * @param readThrough the gateways that take the subscribers and reads, or none for all the others
     * @param losing the hosts that somebody else will take away during the run
     * @param losingFor how long the load goes on after the measured time, for that
     * @param heavyViews how many {@link HeavyViews} to add once the load has begun
     * @param isProfiled whether to find out where the time goes, in a cluster on this machine
     */
    public record Options(
            Scenario scenario,
            Load load,
            Duration warmUp,
            Duration length,
            Duration replayLag,
            int checkEvery,
            List<String> writeThrough,
            List<String> readThrough,
            List<String> losing,
            Duration losingFor,
            Branches.Plan branches,
            int heavyViews,
            Sinks.Plan sinks,
            BigPlan big,
            boolean isProfiled) {}

    static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(3);
    /** A meeting changes the catalog, after which gateways bind their statements again. */
    private static final Duration AFTER_MEETING = Duration.ofSeconds(5);

    private static final int WARM_UP_EXTENSIONS = 4;

    private final Cluster cluster;
    private final Options options;
    private final PrintWriter out;
    private final Gateways gateways;
    private final SplittableRandom random;
    private final Profile profile;
    private @Nullable BatchFiles batch;
    private List<BigFigures> bigFigures = List.of();

    /** Progress is written to {@code out}. The primaries are null if the sources are built in. */
    public Bench(Cluster cluster, Options options, @Nullable Primaries primaries, PrintWriter out) {
        this.cluster = cluster;
        this.options = options;
        this.out = out;
        this.gateways = options.scenario()
                .route(cluster, options.writeThrough(), options.readThrough())
                .losing(options.losing())
                .writingTo(primaries);
        this.random = new SplittableRandom(options.load().seed());
        this.profile = options.isProfiled() ? new Sampler(cluster::processes, cluster.insides()) : Profile.OFF;
    }

    /** Runs on an empty cluster. {@code beforeRecomputing} may stop it, to leave the oracle the machine's memory. */
    public Report run(Path scratch, Runnable beforeRecomputing) throws IOException, SQLException {
        History history = new History(scratch, options.load().copy());
        Lumen lumen;
        Timeline timeline;
        Primaries primaries = gateways.primaries();
        List<String> ofBranches;
        try (profile;
                Branches branches =
                        new Branches(options.branches(), gateways.pick(0).password(), out);
                BorrowedRows borrowed =
                        new BorrowedRows(gateways, options.load().copy(), history)) {
            lumen = Lumen.prepare(
                    gateways, options.load(), history, false, data -> prepareBatch(data, history), profile, out);
            timeline = drive(lumen, primaries, branches);
            ofBranches = branches.reports();
            borrowed.catchUp();
        }
        beforeRecomputing.run();
        if (primaries != null) {
            primaries.findPositions(lumen.run(), history, options.load().workload());
        }
        Findings findings = lumen.run().findings();
        findings.thin(options.checkEvery());
        Load load = options.load();
        List<Sample> shared = findings.take(load.copy()::shares);
        if (load.copy().ofOneFirm()) {
            KeptSamples.write(history, shared);
        }
        List<Workload.View> views = Stream.concat(load.copy().views(load.workload()).stream(), heavyViews().stream())
                .toList();
        judge(load.workload(), List.of(history), views, findings, out);
        Report report = new Report(options, lumen, timeline, primaries, shared.size(), bigFigures, profile.text());
        for (String ofBranch : ofBranches) {
            report.addBranch(Report.parse(ofBranch));
        }
        return report;
    }

    private Frontier prepareBatch(Dataset data, History history) {
        BigPlan big = options.big();
        if (big.statements().isEmpty() || !(data instanceof LumenData lumen)) {
            return Frontier.EMPTY;
        }
        batch = BatchFiles.write(new Batch(lumen, options.load().seed(), big.rows()), history, out);
        return big.startsLoaded() ? batch.load(gateways, history, out) : Frontier.EMPTY;
    }

    private Timeline drive(Lumen lumen, @Nullable Primaries primaries, Branches branches)
            throws IOException, SQLException {
        try (lumen;
                primaries;
                Sinks sinks = new Sinks(options.sinks(), lumen.run())) {
            if (primaries != null) {
                primaries.startMarking(lumen.run());
            }
            lagReplicas();
            sinks.start(gateways);
            lumen.subscribe(
                    random,
                    all -> branches.deal(all, lumen.run(), options.load().rate(), gateways, options.losing(), random),
                    out);
            branches.awaitSubscribed(lumen.run());
            lumen.startRequests(random, options.length());
            try (Timeline timeline = new Timeline(lumen.run(), cluster, out)) {
                addHeavyViews(lumen);
                measure(lumen, timeline, branches);
                sinks.finish(lumen.run().meters().heads(), CATCH_UP_LIMIT);
                branches.finish(lumen.run(), lumen.run().meters().heads());
                finish(lumen);
                return timeline;
            }
        }
    }

    private List<Workload.View> heavyViews() {
        return HeavyViews.of(options.load().copy(), options.heavyViews());
    }

    /** They come a few at a time, as users would add them, so that the cluster has to find room for each under load. */
    private void addHeavyViews(Lumen lumen) throws SQLException {
        List<Workload.View> views = heavyViews();
        if (views.isEmpty()) {
            return;
        }
        Run run = lumen.run();
        Setup setup = new Setup(gateways, run.supervisor(), run.copy());
        for (List<Workload.View> some :
                views.stream().gather(Gatherers.windowFixed(HeavyViews.SHAPES)).toList()) {
            Progress filling = new Progress(out, "Adding %,d heavy views", some.size());
            setup.fillViews(some, run.meters().heads(), filling);
            filling.finish();
        }
        Progress subscribing = new Progress(out, "Subscribing to %,d heavy views", views.size());
        lumen.dispatchers()
                .subscribeAlso(views.stream().map(Workload.View::name).toList(), random, subscribing);
        subscribing.finish();
    }

    private OtherCopies others(Lumen lumen) {
        return new OtherCopies(gateways, lumen.run().supervisor(), lumen.run().copy());
    }

    private void lagReplicas() throws IOException {
        if (options.replayLag().isZero()) {
            return;
        }
        for (Cluster.Member node : cluster.members()) {
            if (node.role().equals("replica")) {
                cluster.lagReplay(node.name(), options.replayLag());
            }
        }
    }

    private void measure(Lumen lumen, Timeline timeline, Branches branches) throws IOException, SQLException {
        Run run = lumen.run();
        warmUp(run, timeline);
        if (!run.copy().isAlone()) {
            others(lumen).meetAt("warmed");
            run.supervisor().sleep(AFTER_MEETING);
        }
        timeline.openWindow();
        branches.openWindow(options.length());
        if (batch == null) {
            profile.begin("The scenario " + options.scenario(), "Under load");
        }
        lumen.dispatchers().sampleSubscribers(random, options.length());
        Stage stage = new Stage(
                cluster,
                gateways,
                lumen.traffic(),
                lumen.writers(),
                lumen.dispatchers(),
                run.supervisor(),
                options.load().scale(),
                options.replayLag(),
                timeline);
        options.scenario().play(stage);
        if (batch != null) {
            bigFigures = BigScript.play(stage, run, options.big(), batch, profile);
        }
        run.supervisor()
                .sleep(options.length()
                        .minusNanos(Clock.now() - run.meters().window().start()));
        branches.closeWindow();
        timeline.closeWindow();
        profile.pause();
        if (options.losingFor().isPositive()) {
            timeline.watchLosses(options.losingFor());
        }
    }

    /** Cold JVMs may fall behind at first. The warm-up goes on, within a limit, until that backlog has drained. */
    private void warmUp(Run run, Timeline timeline) {
        run.supervisor().sleep(options.warmUp());
        long limit =
                Clock.now() + options.warmUp().multipliedBy(WARM_UP_EXTENSIONS).toNanos();
        while (timeline.hasBacklog() && Clock.now() < limit) {
            run.supervisor().sleep(Duration.ofSeconds(1));
        }
    }

    /** The load goes on until the window's commits have reached every view, and while the views are read whole. */
    private void finish(Lumen lumen) {
        Run run = lumen.run();
        Meters meters = run.meters();
        Frontier heads = meters.heads();
        run.supervisor()
                .await(
                        () -> meters.viewsBehind(heads).isEmpty(),
                        CATCH_UP_LIMIT,
                        () -> "some views are still behind " + heads + ", such as "
                                + meters.viewsBehind(heads).stream().limit(3).toList());
        lumen.dispatchers().sampleSubscribers(random, Duration.ZERO);
        lumen.dispatchers().sampleWholeViews(options.checkEvery(), out);
        lumen.writers().finish();
        lumen.writers().takeStrays().forEach(stray -> run.findings().wrong(stray.toString()));
        for (String source : heads.sources()) {
            long gaps = meters.acks(source).gaps();
            if (gaps > 0) {
                run.findings().wrong(gaps + " positions of " + source + " belong to no commit that was acknowledged");
            }
        }
    }

    /** Recomputes each of the findings' samples, and adds those that are wrong. */
    static void judge(
            Workload workload, List<History> histories, List<Workload.View> views, Findings findings, PrintWriter out)
            throws SQLException {
        List<Sample> samples = findings.samples();
        Progress progress = new Progress(out, "Recomputing %,d answers with DuckDB", samples.size());
        try (Oracle oracle = new Oracle(workload, views, histories)) {
            Parallel.map(samples, Parallel.clientThreads(), (_, sample) -> {
                        Optional<String> difference = oracle.judge(sample);
                        progress.advance(1);
                        return difference;
                    })
                    .forEach(difference -> difference.ifPresent(findings::wrong));
        }
        progress.finish();
    }
}
