package io.freshet.checker;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.Crowd;
import io.freshet.checker.client.Features;
import io.freshet.checker.client.Gateways;
import io.freshet.checker.client.LumenLoad;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Limits;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Judge;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.measure.Waits;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The clients of one run, the judge that follows them, and the timeline of their waits. */
final class Audit implements AutoCloseable {
    /** A cluster that takes longer than this to come back has not come back. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int TICK_MILLIS = 500;

    private final Context context;
    private final Crowd crowd;
    private final Features features;
    private final @Nullable LumenLoad lumen;
    private final PrintWriter timeline;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<Boolean>> chores;
    private volatile boolean isOver;
    private volatile Duration lumenBehind = Duration.ZERO;

    /** Starts every client. */
    Audit(Gateways gateways, Frontier start, @Nullable LumenLoad lumen, Stage.Setting setting, SplittableRandom random)
            throws SQLException, IOException {
        Verdict verdict = setting.verdict();
        Judge judge = new Judge(start, verdict);
        this.context = new Context(gateways, judge, verdict, new Meter());
        this.crowd = new Crowd(context, lumen, setting.cluster(), random);
        this.features = setting.features();
        if (!setting.cluster().isOfEarlierRelease()) {
            features.prepare(context, random.split());
        }
        this.lumen = lumen;
        this.timeline =
                new PrintWriter(Files.newBufferedWriter(setting.scratch().resolve("timeline.tsv")), true);
        timeline.println("time\tfreshness_ms\tresumed_ms\twrite_ms\tlumen_commits_per_s");
        if (lumen != null) {
            lumen.start();
        }
        crowd.start();
        features.start();
        this.chores = List.of(repeat(this::judgeMore), repeat(this::tick));
    }

    Context context() {
        return context;
    }

    /** Waits until every source takes writes, and every subscriber has what was written and is fresh. */
    boolean awaitCurrent() {
        Frontier before = context.judge().acknowledged();
        return await(() -> {
            Frontier now = context.judge().acknowledged();
            Waits waits = context.meter().close(context.meter().open());
            return View.SOURCES.stream().allMatch(source -> now.at(source) > before.at(source))
                    && waits.worst(Wait.Kind.WRITE).compareTo(Limits.WRITE_OUTAGE) <= 0
                    && staleness(waits).compareTo(Limits.FRESHNESS) <= 0
                    && lumenBehind.compareTo(Limits.FRESHNESS) <= 0;
        });
    }

    /** Stops writing, and checks that everything that was written reaches every view and can be judged. */
    void finish() throws SQLException {
        Judge judge = context.judge();
        Verdict verdict = context.verdict();
        if (lumen != null) {
            lumen.finish();
        }
        crowd.stopWriting();
        features.stopWriting();
        Frontier last = judge.acknowledged();
        verdict.check(Promise.SAVED_ONCE, await(() -> crowd.hasReached(last)), () -> "a view never reached " + last);
        verdict.check(
                Promise.XACT_STATUS,
                await(() -> judge.inquiries().undecided().isEmpty()),
                () -> "still in progress: "
                        + judge.inquiries().undecided().stream().findFirst());
        verdict.check(
                Promise.TAKEN_ONCE,
                await(features::hasAllArrived),
                () -> "a followed source's last commit never arrived");
        features.stopWatching();
        crowd.stopWatching();
        // A commit that nobody was acknowledged may be the last of its source.
        Frontier end = last.join(judge.published())
                .join(Crowd.heads(context.gateways().all().getFirst()));
        verdict.check(
                Promise.SAVED_ONCE,
                await(() -> View.SOURCES.stream().allMatch(s -> judge.ledger(s).readUpTo() >= end.at(s))),
                () -> "the sources' logs never reached " + end);
        judge.conclude();
    }

    @Override
    public void close() throws SQLException {
        isOver = true;
        features.stopWriting();
        features.stopWatching();
        crowd.stop();
        threads.close();
        timeline.close();
        context.judge().close();
        checkChores();
    }

    private boolean await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            checkChores();
            if (System.nanoTime() > deadline) {
                return false;
            }
            Pause.millis(50);
        }
        checkChores();
        return true;
    }

    /** A run whose judge has died must not pass. */
    private void checkChores() {
        for (Future<Boolean> chore : chores) {
            if (chore.state() == Future.State.FAILED) {
                throw new IllegalStateException("the checker itself has failed", chore.exceptionNow());
            }
        }
    }

    private interface Chore {
        void run() throws SQLException;
    }

    private Future<Boolean> repeat(Chore chore) {
        return threads.submit(() -> {
            while (!isOver) {
                chore.run();
            }
            return true;
        });
    }

    private void judgeMore() throws SQLException {
        Pause.seconds(2);
        context.judge().catchUp();
    }

    private void tick() {
        Meter meter = context.meter();
        Waits waits = meter.open();
        Pause.millis(TICK_MILLIS);
        Waits lumens = meter.open();
        long rate = lumen == null ? 0 : lumen.report(meter);
        lumenBehind = staleness(meter.close(lumens));
        meter.close(waits);
        timeline.printf(
                "%s\t%d\t%d\t%d\t%d%n",
                Instant.now(),
                waits.worst(Wait.Kind.FRESHNESS).toMillis(),
                waits.worst(Wait.Kind.RESUMED).toMillis(),
                waits.worst(Wait.Kind.WRITE).toMillis(),
                rate);
    }

    private static Duration staleness(Waits waits) {
        return Collections.max(List.of(waits.worst(Wait.Kind.FRESHNESS), waits.worst(Wait.Kind.RESUMED)));
    }
}
