package io.freshet.bench.boards;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.scenario.Cluster;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.postgresql.PGConnection;

/** One run: it loads the yard, commits at a steady rate, connects all the screens at once, and then times what they get. */
public final class Boards {
    private static final int SCREENS_A_PROCESS = 5000;
    private static final int SECONDS_BEFORE_CONNECTING = 10;

    private final Cluster cluster;
    private final List<Long> gatewayPids;
    private final Yard yard;
    private final PrintWriter out;
    private final Recorder commitMicros = new Recorder(2);
    private volatile int lastCommit = Integer.MAX_VALUE;
    private long startNanos;

    public Boards(Cluster cluster, List<Long> gatewayPids, Yard yard, PrintWriter out) {
        this.cluster = cluster;
        this.gatewayPids = gatewayPids;
        this.yard = yard;
        this.out = out;
    }

    /** Prints its figures, and fails if an answer was wrong. */
    public void run(int queries, int warmUpSeconds, int seconds) throws IOException, SQLException {
        List<Endpoint> gateways = List.copyOf(cluster.gateways().values());
        List<Process> processes = new ArrayList<>();
        try (Connection connection = gateways.getFirst().connect();
                Statement sql = connection.createStatement()) {
            for (String statement : yard.setup()) {
                sql.execute(statement);
            }
            long base = Frontier.parse(Check.notNull(
                            connection.unwrap(PGConnection.class).getParameterStatus("freshet.frontier"),
                            "the view's frontier"))
                    .position("yard");
            startNanos = System.nanoTime();
            CompletableFuture<?> writing = CompletableFuture.runAsync(
                    () -> write(sql), Thread.ofPlatform().daemon()::start);
            sleepUntil(SECONDS_BEFORE_CONNECTING * Yard.COMMITS_A_SECOND);

            long began = Clock.now();
            ThreadTimes before = ThreadTimes.of(gatewayPids);
            int screens = Math.ceilDiv(queries, Screen.QUERIES);
            for (int from = 0; from < screens; from += SCREENS_A_PROCESS) {
                processes.add(new ProcessBuilder(
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                                "-XX:+UseZGC",
                                "-Xmx3g",
                                "-cp",
                                System.getProperty("java.class.path"),
                                Screens.class.getName())
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start());
                tell(
                        processes.getLast(),
                        new Screens.Orders(
                                yard, gateways, from, Math.min(screens, from + SCREENS_A_PROCESS), base, startNanos));
            }
            for (Process process : processes) {
                var _ = answerOf(process);
            }
            double connecting = Clock.secondsSince(began);
            out.printf(
                    "Connecting, gateways' cores: %s%n",
                    ThreadTimes.of(gatewayPids).since(before, connecting));
            out.printf("%,d queries on %,d connections were all current after %.1f s%n", queries, screens, connecting);
            measure(processes, warmUpSeconds, seconds);
            writing.join();
        } finally {
            lastCommit = 0;
            processes.forEach(Process::destroy);
        }
    }

    private void measure(List<Process> processes, int warmUpSeconds, int seconds) throws IOException {
        int first = (int) ((System.nanoTime() - startNanos) * Yard.COMMITS_A_SECOND / Clock.SECOND)
                + (1 + warmUpSeconds) * Yard.COMMITS_A_SECOND;
        lastCommit = first + seconds * Yard.COMMITS_A_SECOND;
        for (Process process : processes) {
            tell(process, new Screens.Timing(first, lastCommit));
        }
        sleepUntil(first);
        Supplier<Insides> insides = cluster.insides();
        commitMicros.reset();
        Cost cost = new Cost();
        cost.sample(uses(processes));
        ThreadTimes before = ThreadTimes.of(gatewayPids);
        sleepUntil(lastCommit);
        cost.sample(uses(processes));
        out.printf("Gateways' cores: %s%n", ThreadTimes.of(gatewayPids).since(before, seconds));
        out.printf(
                "Cores: %s; gateways' MB: %s%n",
                cost.cpuSecondsPer(seconds), cost.peakMemoryMb().get("gateway"));
        insides.get().stages().forEach((stage, ms) -> out.printf("%s %.1f/%.1f; ", stage, ms.p50(), ms.p99()));
        out.printf("p50/p99 ms%nFrom due to acknowledged: %s%n", describe(commitMicros.getIntervalHistogram(), 1000));
        report(processes, seconds);
    }

    private void report(List<Process> processes, int seconds) throws IOException {
        List<Screens.Findings> all = new ArrayList<>();
        Histogram freshness = new Histogram(2);
        Histogram lag = new Histogram(2);
        for (Process process : processes) {
            all.add(Screen.JSON.readValue(answerOf(process), Screens.Findings.class));
            freshness.add(Screens.decode(all.getLast().freshnessMicros()));
            lag.add(Screens.decode(all.getLast().lagMillis()));
        }
        ToLongFunction<ToLongFunction<Screens.Findings>> sum =
                figure -> all.stream().mapToLong(figure).sum();
        out.printf(
                "A second: %,d events, %,d of them with rows, %,d kB%n",
                sum.applyAsLong(Screens.Findings::events) / seconds,
                sum.applyAsLong(Screens.Findings::changing) / seconds,
                sum.applyAsLong(Screens.Findings::bytes) / seconds / 1000);
        out.printf("From the moment to the event's encoding: %s%n", describe(lag, 1));
        out.printf(
                "%,d answers checked, %d wrong%n",
                sum.applyAsLong(Screens.Findings::checked), sum.applyAsLong(Screens.Findings::wrong));
        out.printf("From a commit's being due to its row on a screen: %s%n", describe(freshness, 1000));
        if (sum.applyAsLong(Screens.Findings::wrong) > 0) {
            throw new IOException("some answers were wrong");
        }
    }

    private List<Cost.Use> uses(List<Process> processes) {
        Stream<Cost.Use> drivers = processes.stream()
                .map(process -> new Cost.Use(
                        "screens-" + process.pid(),
                        "screens",
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
                        0));
        return Stream.concat(cluster.uses().stream(), drivers).toList();
    }

    private static String describe(Histogram values, double perMilli) {
        return "p50 %.0f, p90 %.0f, p99 %.0f, max %.0f ms"
                .formatted(
                        (double) values.getValueAtPercentile(50) / perMilli,
                        (double) values.getValueAtPercentile(90) / perMilli,
                        (double) values.getValueAtPercentile(99) / perMilli,
                        (double) values.getMaxValue() / perMilli);
    }

    /** Open loop: a commit that is late counts from when it was due. */
    private void write(Statement sql) {
        try {
            for (int commit = 1; commit <= lastCommit; commit++) {
                String text = yard.commit(commit);
                sleepUntil(commit);
                sql.execute(text);
                commitMicros.recordValue((System.nanoTime() - Screens.dueNanos(startNanos, commit)) / 1000);
            }
        } catch (SQLException e) {
            throw new IllegalStateException("a commit has failed", e);
        }
    }

    private void sleepUntil(int commit) {
        for (long due = Screens.dueNanos(startNanos, commit); System.nanoTime() < due; ) {
            LockSupport.parkNanos(due - System.nanoTime());
        }
    }

    private static void tell(Process process, Object message) throws IOException {
        process.outputWriter(UTF_8)
                .append(Screen.JSON.writeValueAsString(message))
                .append('\n')
                .flush();
    }

    private static String answerOf(Process process) throws IOException {
        String line = process.inputReader(UTF_8).readLine();
        if (line == null) {
            throw new IOException("a process of screens has failed");
        }
        return line;
    }
}
