package io.freshet.bench.drive;

import io.freshet.bench.data.Firm;
import io.freshet.bench.data.Workload;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.Sample;
import io.freshet.bench.verify.Seen;
import io.freshet.bench.wire.Loops;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.netty.channel.EventLoop;
import java.io.BufferedOutputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** Everyone who watches the views: subscribers with a connection each, and their SELECTs. */
public final class Dispatchers implements AutoCloseable {
    private static final Duration RESTART_LIMIT = Duration.ofMinutes(10);
    private static final int SAMPLED_READS = 300;
    private static final int POPULAR_ONE_IN = 4;

    /** The popular view's subscribers are spread over the loops in groups of this size. */
    private static final int POPULAR_AUDIENCE = 100;

    private final Run run;
    private final Gateways gateways;
    private final Workload workload;
    private final List<String> views;
    private final int count;
    private final Loops readerLoop;
    private final Audiences audiences;
    private final List<Desk> desks = new ArrayList<>();

    /** There must be at least as many dispatchers as views. */
    public Dispatchers(Run run, Gateways gateways, Workload workload, int count) {
        this.run = run;
        this.gateways = gateways;
        this.workload = workload;
        this.views = new ArrayList<>(
                run.copy().views(workload).stream().map(Workload.View::name).toList());
        this.count = count;
        this.audiences = new Audiences(run, gateways, count, () -> Long.MAX_VALUE);
        this.readerLoop = LoopWatch.watched("reader", 1, run.meters().lateness());
    }

    /** Returns when every subscriber of its own share has its first frontier. It reads for all of them. */
    public void subscribe(SplittableRandom random, UnaryOperator<List<List<Desk>>> ownShare, Progress progress) {
        int popular = run.copy().ofOneFirm() ? Math.min(count / POPULAR_ONE_IN, count - views.size()) : 0;
        List<List<Desk>> byView = new ArrayList<>(drawDesks(views, count - popular, random));
        if (popular > 0) {
            drawDesks(List.of(Firm.POPULAR_VIEW), popular, random).getFirst().stream()
                    .gather(Gatherers.windowFixed(POPULAR_AUDIENCE))
                    .forEach(byView::add);
        }
        byView.forEach(desks::addAll);
        audiences.subscribe(ownShare.apply(byView), random, progress);
    }

    /** Gives some more views as many subscribers each as the workload's own have. */
    public void subscribeAlso(List<String> more, SplittableRandom random, Progress progress) {
        int each = desks.size() / views.size();
        views.addAll(more);
        List<List<Desk>> byView = drawDesks(more, each * more.size(), random);
        byView.forEach(desks::addAll);
        audiences.subscribe(byView, random, progress);
    }

    /** Starts the SELECTs. Some of those in a window of this length are kept for the oracle. */
    public void startReading(SplittableRandom random, Duration window) {
        EventLoop loop = readerLoop.all().getFirst();
        Readers readers =
                new Readers(run, gateways, loop, List.copyOf(desks), random.split(), window.toNanos() / SAMPLED_READS);
        new Pacer(loop, random.split(), readers, run).start();
    }

    /** Keeps the sum of one subscriber of each view for the oracle, at a random time within a period from now. */
    public void sampleSubscribers(SplittableRandom random, Duration period) {
        audiences.sample(random, period);
    }

    /** Reads one view in so many whole, and each that must be empty, and keeps the rows for the oracle. */
    public void sampleWholeViews(int every, PrintWriter out) {
        List<String> chosen = IntStream.range(0, views.size())
                .filter(index -> index % every == 0 || Workload.isAlwaysEmpty(views.get(index)))
                .mapToObj(views::get)
                .toList();
        Progress progress = new Progress(out, "Reading %,d views whole", chosen.size());
        History history = Check.notNull(run.history(), "the history");
        Parallel.map(chosen, Parallel.clientThreads(), (turn, view) -> {
                    Path file = history.viewFile(view);
                    try (Connection connection = gateways.connect(turn);
                            OutputStream lines = new BufferedOutputStream(Files.newOutputStream(file))) {
                        PGConnection postgres = connection.unwrap(PGConnection.class);
                        long rows = postgres.getCopyAPI().copyOut("COPY (SELECT * FROM " + view + ") TO STDOUT", lines);
                        Frontier frontier = Frontier.parse(
                                        Objects.requireNonNullElse(postgres.getParameterStatus("freshet.frontier"), ""))
                                .withoutLabels();
                        if (Workload.isAlwaysEmpty(view) && rows > 0) {
                            run.findings().phantom(view, "at " + frontier);
                        }
                        progress.advance(1);
                        return new Sample(Sample.Origin.WHOLE_VIEW, view, null, frontier, new Seen.InFile(file));
                    }
                })
                .forEach(run.findings()::sample);
        progress.finish();
    }

    /** Drops every subscriber's connection, and returns when each has resumed and holds every commit made till now. */
    public void reconnectAll() {
        audiences.reconnectAll();
    }

    /** Returns when every view has shown a commit that each of its sources took from now on. Till then all are stalled. */
    public void awaitNewCommits() {
        Meters meters = run.meters();
        meters.setOutage(true);
        // Acknowledgements that were on their way are no sign of life.
        run.supervisor().sleep(Duration.ofMillis(500));
        Frontier before = meters.heads();
        Frontier next = Frontier.of(before.sources().stream()
                .collect(Collectors.toMap(source -> source, source -> before.position(source) + 1)));
        run.supervisor()
                .await(
                        () -> meters.heads().covers(next)
                                && meters.viewsBehind(next).isEmpty(),
                        RESTART_LIMIT,
                        () -> "the heads are " + meters.heads() + ", and "
                                + meters.viewsBehind(next).size() + " views are behind " + next);
        meters.setOutage(false);
    }

    public int count() {
        return desks.size();
    }

    /** How often a subscriber had to connect again. */
    public int reconnects() {
        return audiences.reconnects();
    }

    @Override
    public void close() {
        readerLoop.close();
        audiences.close();
    }

    private List<List<Desk>> drawDesks(List<String> views, int count, SplittableRandom random) {
        List<SplittableRandom> randoms =
                Stream.generate(random::split).limit(views.size()).toList();
        return Parallel.map(views, Parallel.clientThreads(), (index, view) -> {
            try (Connection connection = gateways.pick(index).connect();
                    Statement sql = connection.createStatement()) {
                int share = count / views.size() + (index < count % views.size() ? 1 : 0);
                return Desk.draw(sql, workload, view, share, randoms.get(index));
            }
        });
    }
}
