package io.freshet.bench.branch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Desk;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.Run;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.verify.KeptSamples;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** A driver's side of its branches. There may be none. */
public final class Branches implements AutoCloseable {
    /** How many there are, and the port at which they find the driver. */
    public record Plan(int count, int port) {}

    static final Duration JOIN_LIMIT = Duration.ofMinutes(5);

    private static final Duration ANSWER_LIMIT = Duration.ofMinutes(5);
    private static final long FEED_NANOS = 10 * Clock.MILLISECOND;

    private final List<Line> lines = new ArrayList<>();
    private final AtomicInteger subscribed = new AtomicInteger();
    private final Queue<Note.Result> results = new ConcurrentLinkedQueue<>();
    private volatile boolean isOver;

    /** Returns when all have joined. */
    public Branches(Plan plan, String password, PrintWriter out) throws IOException {
        if (plan.count == 0) {
            return;
        }
        out.printf("Waiting for %d branches on port %d%n", plan.count, plan.port);
        try (ServerSocket listener = new ServerSocket(plan.port)) {
            listener.setSoTimeout((int) JOIN_LIMIT.toMillis());
            while (lines.size() < plan.count) {
                admit(new Line(listener.accept()), password, out);
            }
        } catch (SocketTimeoutException _) {
            throw new BenchException("only %d of %d branches have joined".formatted(lines.size(), plan.count));
        }
    }

    /** Gives each branch its share of the audiences, and returns the driver's own. */
    public List<List<Desk>> deal(
            List<List<Desk>> audiences,
            Run run,
            int rate,
            Gateways gateways,
            List<String> losing,
            SplittableRandom random) {
        Map<String, Long> loaded = new HashMap<>();
        run.meters()
                .heads()
                .sources()
                .forEach(source -> loaded.put(source, run.meters().acks(source).loaded()));
        List<String> addresses =
                gateways.shared().stream().map(Endpoint::toString).toList();
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            line.send(new Note.Brief(
                    run.copy(), rate, loaded, addresses, losing, random.nextLong(), share(audiences, i + 1)));
            start("branch", run, () -> hear(line, run));
        }
        return share(audiences, 0);
    }

    /** Returns when all their subscribers have a frontier. They are told of the commits from then on. */
    public void awaitSubscribed(Run run) {
        run.supervisor()
                .await(() -> subscribed.get() == lines.size(), ANSWER_LIMIT, () -> "a branch has not subscribed");
        lines.forEach(line -> start("acknowledgements", run, () -> feed(line, run)));
    }

    public void openWindow(Duration length) {
        lines.forEach(line -> line.send(new Note.Opened(length.toNanos())));
    }

    public void closeWindow() {
        lines.forEach(line -> line.send(new Note.Closed()));
    }

    /** Returns when their views hold these positions, and their samples are among the run's. */
    public void finish(Run run, Frontier heads) throws IOException {
        lines.forEach(line -> line.send(new Note.Finish(heads.toMap())));
        run.supervisor().await(() -> results.size() == lines.size(), ANSWER_LIMIT, () -> "a branch has not reported");
        isOver = true;
        for (Note.Result result : results) {
            KeptSamples.parse(result.samples(), Check.notNull(run.history(), "the history"))
                    .forEach(run.findings()::sample);
        }
    }

    /** In JSON. */
    public List<String> reports() {
        return results.stream().map(Note.Result::report).toList();
    }

    @Override
    public void close() throws IOException {
        isOver = true;
        for (Line line : lines) {
            line.close();
        }
    }

    private void admit(Line line, String password, PrintWriter out) throws IOException {
        String nonce = UUID.randomUUID().toString();
        try {
            line.send(new Note.Challenge(nonce));
            if (line.greeting() instanceof Note.Proof(String digest)
                    && digest != null
                    && MessageDigest.isEqual(
                            digest.getBytes(UTF_8), Line.digest(nonce, password).getBytes(UTF_8))) {
                lines.add(line);
                return;
            }
        } catch (IOException | BenchException _) {
            // It is refused like any other stranger.
        }
        out.println("Refused " + line.peer() + ", which is no branch with this cluster's file");
        line.close();
    }

    /** The driver is part 0, and gets half as many as a branch, since it also has the commits and the reads. */
    private List<List<Desk>> share(List<List<Desk>> audiences, int part) {
        return IntStream.range(0, audiences.size())
                .filter(index -> Math.ceilDiv(index % (2 * lines.size() + 1), 2) == part)
                .mapToObj(audiences::get)
                .toList();
    }

    private void start(String name, Run run, Runnable work) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                if (!isOver) {
                    run.supervisor().fail(e);
                }
            }
        });
    }

    private void hear(Line line, Run run) {
        while (true) {
            switch (line.receive()) {
                case Note.Ping(long sent) -> line.send(new Note.Pong(sent, Clock.now()));
                case Note.Subscribed _ -> subscribed.incrementAndGet();
                case Note.Failed(String why) ->
                    run.supervisor().fail("the branch on " + line.peer() + " failed: " + why);
                case Note.Result result -> {
                    results.add(result);
                    return;
                }
                case Note other -> throw new BenchException("a branch has sent " + other);
            }
        }
    }

    private void feed(Line line, Run run) {
        Map<String, AckScan> scans = new HashMap<>();
        run.meters()
                .heads()
                .sources()
                .forEach(source -> scans.put(source, new AckScan(run.meters().acks(source))));
        while (!isOver) {
            long asOf = Clock.now();
            Map<String, long[]> commits = new HashMap<>();
            scans.forEach((source, scan) -> commits.put(source, scan.next()));
            line.send(new Note.Acknowledged(asOf, commits));
            LockSupport.parkNanos(FEED_NANOS);
        }
    }
}
