package io.freshet.checker.client;

import io.freshet.bench.Load;
import io.freshet.bench.Lumen;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Parallel;
import io.freshet.bench.measure.Tick;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.Oracle;
import io.freshet.bench.wire.Endpoint;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The benchmark's writers and dispatchers, on the same cluster and sources as the checker's own clients. */
public final class LumenLoad implements AutoCloseable {
    /** The record has what the checker's own subscribers see, and of Lumen's only the waits beyond this. */
    private static final int NOTED_MILLIS = 1000;

    private final Gateways gateways;
    private final Verdict verdict;
    private final PrintWriter out;
    private final @Nullable History history;
    private final Lumen lumen;
    private final SplittableRandom random;
    private long wrongSoFar;
    private boolean hasFailed;

    /** Loads the rows and fills the views. With no history, only phantoms and the order of frontiers are checked. */
    public LumenLoad(Gateways gateways, Load load, @Nullable History history, Verdict verdict, PrintWriter out)
            throws SQLException {
        this.gateways = gateways;
        this.verdict = verdict;
        this.out = out;
        this.history = history;
        this.random = new SplittableRandom(load.seed());
        List<Endpoint> endpoints =
                gateways.all().stream().map(Gateway::endpoint).toList();
        this.lumen = Lumen.prepare(
                new io.freshet.bench.drive.Gateways(endpoints, Map.of(), Subscriber.SILENCE), load, history, out);
    }

    public void start() {
        lumen.start(random, Duration.ofSeconds(1), out);
    }

    /** Only from now on do its subscribers leave a silent gateway, and are some of its reads kept to be recomputed. */
    public void endWarmUp() {
        lumen.run().meters().window().open();
    }

    /** Says that a position is one of the checker's own commits. */
    public void ignore(String source, long position) {
        lumen.writers().ignore(Source.valueOf(source.toUpperCase(Locale.ROOT)), position);
    }

    /** Reports the dispatchers' waits and findings since the last call, and returns the rate of commits. */
    public synchronized long report(Meter meter) {
        Tick tick = lumen.run().meters().tick();
        // Its figures don't say which gateway a subscriber was on. The checker's own probes cover the healthy one.
        Wait.Kind kind = gateways.all().stream().anyMatch(gateways::isStruck) ? Wait.Kind.RESUMED : Wait.Kind.FRESHNESS;
        tick.worstMsBySources()
                .forEach((sources, millis) ->
                        meter.add(new Wait(kind, List.of(sources.split("\\+", -1))), Math.round(millis * 1e6)));
        if (tick.worstMsBySources().values().stream().anyMatch(millis -> millis > NOTED_MILLIS)) {
            verdict.note("Lumen's subscribers waited, in ms by their views' sources: " + tick.worstMsBySources());
        }
        if (history != null) {
            history.flush();
        }
        checkFindings();
        return tick.commitsPerS();
    }

    /** Keeps every view's rows, and the sum of one subscriber of each, and stops writing. */
    public void finish() {
        try {
            if (history != null) {
                lumen.dispatchers().sampleSubscribers(random, Duration.ZERO);
                Pause.seconds(1);
                lumen.dispatchers().sampleWholeViews(1, out);
            }
            lumen.writers().finish();
        } catch (BenchException e) {
            verdict.broken(Promise.RECOVERS, "Lumen's clients could not finish: " + e.getMessage());
            hasFailed = true;
        }
        verdict.announce(
                "Lumen's commits with an unknown outcome: " + lumen.writers().unknownOutcomes());
        checkFindings();
    }

    /** Has DuckDB recompute what {@link #finish} kept. */
    public void recompute() throws SQLException {
        if (history == null || hasFailed) {
            return;
        }
        try (Oracle oracle = new Oracle(Workload.LUMEN, history)) {
            List<Optional<String>> differences = Parallel.map(
                    lumen.run().findings().samples(), Parallel.clientThreads(), (_, sample) -> oracle.judge(sample));
            differences.forEach(each -> verdict.check(Promise.LUMEN, each.isEmpty(), each::orElseThrow));
        }
    }

    @Override
    public void close() {
        lumen.close();
    }

    private synchronized void checkFindings() {
        lumen.writers()
                .takeStrays()
                .forEach(stray ->
                        verdict.broken(stray.isLate() ? Promise.NEVER_LATE : Promise.SAVED_ONCE, "Lumen: " + stray));
        Findings findings = lumen.run().findings();
        if (findings.wrongCount() > wrongSoFar) {
            wrongSoFar = findings.wrongCount();
            verdict.broken(Promise.LUMEN, findings.examples().getLast());
        }
        try {
            lumen.run().supervisor().sleep(Duration.ZERO);
        } catch (BenchException e) {
            if (!hasFailed) {
                verdict.broken(Promise.CLEAR_ERRORS, "Lumen's clients failed: " + e.getMessage());
            }
            hasFailed = true;
        }
    }
}
