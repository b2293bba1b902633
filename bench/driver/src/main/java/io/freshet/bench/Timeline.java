package io.freshet.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.freshet.bench.drive.Run;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Memory;
import io.freshet.bench.measure.Tick;
import io.freshet.bench.measure.WorstWaits;
import io.freshet.bench.scenario.Cluster;
import io.freshet.bench.scenario.Stage;
import io.freshet.core.Frontier;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A benchmark's work of every second: it prints and keeps the latest figures, samples cost, and saves the history. */
final class Timeline implements AutoCloseable, Stage.Notes {
    /** The figures of the second that ended this long after the window opened. */
    record Second(long second, @JsonUnwrapped Tick tick) {}

    /** Something that the scenario did. */
    record Event(double second, String event) {}

    private static final double QUEUEING_MILLIS = 200;

    /** Linux walks a process's page tables to answer, and holds up its mappings meanwhile. */
    private static final int SECONDS_PER_MEMORY_SAMPLE = 5;

    private final Run run;
    private final Cluster cluster;
    private final PrintWriter out;
    private final Supplier<Insides> counted;
    private final Cost cost = new Cost();
    private final Memory memory = new Memory();
    private final List<Second> seconds = new CopyOnWriteArrayList<>();
    private final List<Event> events = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("timeline").daemon().factory());

    private final long started = Clock.now();
    private Insides insides = new Insides();
    private double warmUpSeconds;
    private volatile double lastEventSecond;
    private volatile boolean hasBacklog;
    private volatile boolean isLosing;
    private double worstWhileLosingMs;

    @SuppressWarnings("FutureReturnValueIgnored") // Failures go to the supervisor.
    Timeline(Run run, Cluster cluster, PrintWriter out) {
        this.run = run;
        this.cluster = cluster;
        this.out = out;
        this.counted = cluster.insides();
        run.meters().tick();
        timer.scheduleAtFixedRate(run.supervisor().watched(this::tick), 1, 1, TimeUnit.SECONDS);
    }

    /** Whether requests were queueing in the last second. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    void openWindow() {
        warmUpSeconds = Clock.secondsSince(started);
        var _ = counted.get();
        cost.sample(cluster.uses());
        run.meters().window().open();
    }

    void closeWindow() {
        run.meters().window().close();
        cost.sample(cluster.uses());
        insides = counted.get();
        memory.sample(cluster.memory());
    }

    /** Lets the load go on for so long after the window, while somebody takes machines away. */
    void watchLosses(Duration length) {
        isLosing = true;
        run.supervisor().sleep(length);
        // A wait that is still going on counts too.
        Frontier heads = run.meters().heads();
        run.supervisor()
                .await(
                        () -> run.meters().viewsBehind(heads).isEmpty(),
                        Bench.CATCH_UP_LIMIT,
                        () -> "some views are still behind " + heads);
        run.supervisor().sleep(Duration.ofSeconds(2));
        isLosing = false;
    }

    double worstWhileLosingMs() {
        return worstWhileLosingMs;
    }

    @Override
    public void note(String event) {
        remark(event);
        lastEventSecond = events.getLast().second();
    }

    @Override
    public void remark(String event) {
        Event noted = new Event(Clock.secondsSince(run.meters().window().start()), event);
        events.add(noted);
        out.printf("%5.0f s  ** %s%n", noted.second(), event);
    }

    Insides insides() {
        return insides;
    }

    double warmUpSeconds() {
        return warmUpSeconds;
    }

    Cost cost() {
        return cost;
    }

    Memory memory() {
        return memory;
    }

    /** From the scenario's last event to the end of the last second in which a view was over 2 s behind. */
    double recoverySeconds() {
        long lastStall = seconds.stream()
                .filter(second -> second.tick().viewsStalled() > 0)
                .mapToLong(Second::second)
                .max()
                .orElse(0);
        return Math.max(0, Math.round(10 * (lastStall - lastEventSecond)) / 10.0);
    }

    List<Second> seconds() {
        return List.copyOf(seconds);
    }

    List<Event> events() {
        return List.copyOf(events);
    }

    @Override
    public void close() {
        timer.close();
    }

    private void tick() {
        Tick tick = run.meters().tick();
        hasBacklog = Math.max(tick.commitP99Ms(), tick.readP99Ms()) > QUEUEING_MILLIS;
        if (run.meters().window().contains(Clock.now())) {
            Second second = new Second(seconds.size() + 1L, tick);
            seconds.add(second);
            out.printf("%5d s %s%n", second.second(), tick.line());
            cost.sample(cluster.uses());
            if (second.second() % SECONDS_PER_MEMORY_SAMPLE == 0) {
                memory.sample(cluster.memory());
            }
        } else if (isLosing) {
            WorstWaits.Millis waits = run.meters().worstWaits().take();
            worstWhileLosingMs = Math.max(worstWhileLosingMs, waits.stayed());
            out.printf(
                    "losing %4.0f s  stayed %5.0f  resumed %5.0f ms | commits stayed %5.0f  resumed %5.0f ms | %s%n",
                    Clock.secondsSince(run.meters().window().start()),
                    waits.stayed(),
                    waits.resumed(),
                    tick.commitUndoubtedMaxMs(),
                    tick.commitDoubtedMaxMs(),
                    tick.line());
        } else if (seconds.isEmpty()) {
            out.println("warm-up " + tick.line());
        }
        if (run.history() != null) {
            run.history().flushSome();
        }
    }
}
