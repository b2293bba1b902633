package io.freshet.bench.branch;

import io.freshet.bench.drive.Audiences;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.Progress;
import io.freshet.bench.drive.Run;
import io.freshet.bench.drive.Supervisor;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.measure.WorstWaits;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.KeptSamples;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Holds and times some of a driver's subscribers, for one run. */
public final class Branch {
    /** Makes the report, in JSON, of a run that has ended. */
    @FunctionalInterface
    public interface Reporter {
        String report(Run run, int reconnects, double worstAfterwardsMs) throws IOException;
    }

    private static final long PING_NANOS = 100 * Clock.MILLISECOND;
    private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(3);
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Line line;
    private final Note.Brief brief;
    private final Run run;
    private final PrintWriter out;
    private final Audiences audiences;
    private final SplittableRandom random;
    private final FarClock clock = new FarClock();

    /** Every acknowledgement until then has been recorded. */
    private volatile long knownUntil;

    private volatile @Nullable Frontier lastHeads;
    private volatile boolean isClosed;
    private double worstAfterwardsMs;

    private Branch(Line line, Note.Brief brief, Collection<Endpoint> all, Path scratch, PrintWriter out)
            throws IOException {
        this.line = line;
        this.brief = brief;
        this.out = out;
        this.random = new SplittableRandom(brief.seed());
        Meters meters = new Meters(Frontier.of(brief.loaded()), brief.rate());
        this.run = new Run(new Supervisor(), meters, new Findings(), new History(scratch), brief.copy(), false);
        List<Endpoint> usable = all.stream()
                .filter(each -> brief.gateways().contains(each.toString()))
                .toList();
        if (usable.size() != brief.gateways().size()) {
            throw new BenchException("this cluster file lacks some of the driver's gateways");
        }
        int count = brief.audiences().stream().mapToInt(List::size).sum();
        this.audiences =
                new Audiences(run, new Gateways(usable, Map.of()).losing(brief.losing()), count, () -> knownUntil);
    }

    /** Waits for the driver at this address, and returns when it has the branch's report. */
    public static void serve(
            String host, int port, Collection<Endpoint> gateways, Path scratch, Reporter reporter, PrintWriter out)
            throws IOException {
        try (Line line = new Line(connect(host, port))) {
            if (!(line.greeting() instanceof Note.Challenge(String nonce))) {
                throw new BenchException(host + ":" + port + " is no driver");
            }
            line.send(
                    new Note.Proof(Line.digest(nonce, gateways.iterator().next().password())));
            out.println("Waiting for the driver to load and fill");
            if (!(line.receive() instanceof Note.Brief brief)) {
                throw new BenchException(host + ":" + port + " is no driver");
            }
            try {
                new Branch(line, brief, gateways, scratch, out).work(reporter);
            } catch (BenchException e) {
                line.send(new Note.Failed(String.valueOf(e.getMessage())));
                throw e;
            }
        }
    }

    static Socket connect(String host, int port) throws IOException {
        long deadline = Clock.now() + Branches.JOIN_LIMIT.toNanos();
        while (true) {
            try {
                return new Socket(host, port);
            } catch (ConnectException e) {
                if (Clock.now() > deadline) {
                    throw new BenchException("no driver listens at " + host + ":" + port);
                }
                LockSupport.parkNanos(PING_NANOS);
            }
        }
    }

    private void work(Reporter reporter) throws IOException {
        // So the clock is known before any commit.
        line.send(new Note.Ping(Clock.now()));
        Thread hearing = Thread.ofPlatform()
                .name("driver")
                .daemon()
                .start(run.supervisor().watched(this::hear));
        Thread pings = Thread.ofPlatform()
                .name("pings")
                .daemon()
                .start(run.supervisor().watched(this::ping));
        try (audiences) {
            Progress subscribing = new Progress(
                    out, "Subscribing %,d audiences", brief.audiences().size());
            audiences.subscribe(brief.audiences(), random.split(), subscribing);
            subscribing.finish();
            line.send(new Note.Subscribed());
            Frontier heads = watch();
            run.supervisor()
                    .await(
                            () -> run.meters().viewsBehind(heads).isEmpty(),
                            CATCH_UP_LIMIT,
                            () -> "some views are still behind " + heads);
            audiences.sample(random, Duration.ZERO);
            run.supervisor().sleep(SECOND);
        } finally {
            pings.interrupt();
        }
        tick();
        String report = reporter.report(run, audiences.reconnects(), worstAfterwardsMs);
        line.send(new Note.Result(report, KeptSamples.text(run.findings().samples())));
        try {
            // The driver closes the line once it has read this. A reset from here could overtake it.
            hearing.join();
        } catch (InterruptedException e) {
            throw BenchException.of(e);
        }
    }

    private Frontier watch() {
        while (true) {
            Frontier heads = lastHeads;
            if (heads != null) {
                return heads;
            }
            run.supervisor().sleep(SECOND);
            tick();
        }
    }

    private void tick() {
        String figures = run.meters().tick().freshnessLine();
        WorstWaits.Millis waits = run.meters().worstWaits().take();
        worstAfterwardsMs = Math.max(worstAfterwardsMs, waits.stayed());
        double second = Clock.secondsSince(run.meters().window().start());
        if (isClosed) {
            out.printf(
                    "losing %4.0f s  stayed %5.0f  resumed %5.0f ms | %s%n",
                    second, waits.stayed(), waits.resumed(), figures);
        } else {
            out.println((second < 0 ? "warm-up " : "%5.0f s ".formatted(second)) + figures);
        }
    }

    private void ping() {
        while (!Thread.currentThread().isInterrupted()) {
            line.send(new Note.Ping(Clock.now()));
            LockSupport.parkNanos(PING_NANOS);
        }
    }

    private void hear() {
        while (true) {
            switch (line.receive()) {
                case Note.Pong(long sent, long heard) -> clock.tripTook(sent, heard);
                case Note.Acknowledged(long asOf, Map<String, long[]> commits) -> {
                    commits.forEach(this::record);
                    knownUntil = clock.here(asOf);
                }
                case Note.Opened(long lengthNanos) -> {
                    run.meters().window().open();
                    audiences.sample(random, Duration.ofNanos(lengthNanos));
                }
                case Note.Closed _ -> {
                    run.meters().window().close();
                    isClosed = true;
                }
                case Note.Finish(Map<String, Long> heads) -> lastHeads = Frontier.of(heads);
                case Note other -> throw new BenchException("the driver has sent " + other);
            }
        }
    }

    private void record(String source, long[] positionsAndTimes) {
        Acks acks = run.meters().acks(source);
        for (int i = 0; i < positionsAndTimes.length; i += 2) {
            acks.record(positionsAndTimes[i], clock.here(positionsAndTimes[i + 1]));
        }
    }
}
