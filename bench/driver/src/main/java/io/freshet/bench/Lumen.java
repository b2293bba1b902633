package io.freshet.bench;

import io.freshet.bench.data.Dataset;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.Desk;
import io.freshet.bench.drive.Dispatchers;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.OtherCopies;
import io.freshet.bench.drive.Progress;
import io.freshet.bench.drive.Run;
import io.freshet.bench.drive.Setup;
import io.freshet.bench.drive.Supervisor;
import io.freshet.bench.drive.Writers;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.profile.Profile;
import io.freshet.bench.traffic.Commits;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.core.Frontier;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A workload on a cluster: its rows loaded, its views filled, and its clients ready to start. */
public record Lumen(Run run, Commits traffic, Writers writers, Dispatchers dispatchers, Preparation preparation)
        implements AutoCloseable {

    /** What was set up, and how long it took. */
    public record Preparation(long rows, int views, int subscribers, double loadSeconds, double fillSeconds) {}

    public static Lumen prepare(Gateways gateways, Load load, @Nullable History history, PrintWriter out)
            throws SQLException {
        return prepare(gateways, load, history, false, _ -> Frontier.EMPTY, Profile.OFF, out);
    }

    /** {@code loadMore} runs between the load and the views, and gives the positions of any commits that it makes. */
    static Lumen prepare(
            Gateways gateways,
            Load load,
            @Nullable History history,
            boolean viewsMayChange,
            Function<Dataset, Frontier> loadMore,
            Profile profile,
            PrintWriter out)
            throws SQLException {
        Supervisor supervisor = new Supervisor();
        Setup setup = new Setup(gateways, supervisor, load.copy());
        Dataset data = load.generate();
        profile.begin("The load", "Loading");
        Progress loading = new Progress(out, "Loading %,d rows", data.rowCount());
        Frontier loaded = setup.load(data, history, loading);
        double loadSeconds = loading.finish();
        profile.finished("tables", loading.parts());
        profile.pause();
        loaded = loaded.join(loadMore.apply(data));

        OtherCopies others = new OtherCopies(gateways, supervisor, load.copy());
        others.meetAt("loaded");

        boolean isFirst = load.copy().number() == 1;
        if (load.copy().ofOneFirm()) {
            if (isFirst) {
                setup.createUnions();
            }
            others.meetAt("united");
        }
        List<Workload.View> views = load.copy().views(load.workload());
        List<Workload.View> own = views.stream()
                .filter(view -> isFirst || !load.copy().shares(view.name()))
                .toList();
        profile.begin("The fill", "Filling");
        Progress filling = new Progress(out, "Creating and filling %,d views", own.size());
        setup.fillViews(own, loaded, filling);
        double fillSeconds = filling.finish();
        profile.finished("views, with their standbys", filling.parts());
        profile.pause();
        others.meetAt("filled");

        Run run = new Run(
                supervisor,
                new Meters(loaded, load.rate(), gateways.primaries() != null),
                new Findings(),
                history,
                load.copy(),
                viewsMayChange);
        Commits traffic = Commits.on(data);
        int subscribers = load.dispatchers(views.size());
        return new Lumen(
                run,
                traffic,
                new Writers(run, traffic, gateways, load.rate(), load.pipeline()),
                new Dispatchers(run, gateways, load.workload(), subscribers),
                new Preparation(data.rowCount(), views.size(), subscribers, loadSeconds, fillSeconds));
    }

    /** Starts the subscribers, then the commits and the reads. The reads are sampled for a window of this length. */
    public void start(SplittableRandom random, Duration window, PrintWriter out) {
        subscribe(random, UnaryOperator.identity(), out);
        startRequests(random, window);
    }

    void subscribe(SplittableRandom random, UnaryOperator<List<List<Desk>>> ownShare, PrintWriter out) {
        Progress subscribing = new Progress(out, "Subscribing %,d dispatchers", preparation.subscribers());
        dispatchers.subscribe(random, ownShare, subscribing);
        subscribing.finish();
    }

    void startRequests(SplittableRandom random, Duration window) {
        writers.start(random);
        dispatchers.startReading(random, window);
    }

    @Override
    public void close() {
        writers.close();
        dispatchers.close();
    }
}
