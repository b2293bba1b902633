package io.freshet.bench.profile;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Durations;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.NodeProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The profile of a cluster on this machine. It takes about a fifth of a core, which counts as the driver's. */
public final class Sampler implements Profile {
    /** A prime, so that it keeps step with no tick of the cluster's. */
    private static final long GLANCE_MILLIS = 23;

    private static final long STAGES_MILLIS = 100;
    private static final long SCAN_MILLIS = 500;

    private final Proc proc = Proc.OF_THIS_MACHINE;
    private final Threads threads = new Threads(proc);
    private final Supplier<List<NodeProcess>> processes;
    private final Supplier<Insides> insides;
    private final StringBuilder text = new StringBuilder();
    private final CompletableFuture<Void> health = new CompletableFuture<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("profile").daemon().factory());

    /** Between periods, these gather what is then thrown away. */
    private Period period = new Period("", Clock.now());

    private Span span = new Span("", Clock.now(), proc.machine());
    private boolean isKept;
    private long lastScan = Clock.now();
    private long lastGlance = Clock.now();

    /** @param insides gives what the nodes have counted since it was last asked */
    public Sampler(Supplier<List<NodeProcess>> processes, Supplier<Insides> insides) {
        this.processes = processes;
        this.insides = insides;
        every(GLANCE_MILLIS, this::glance);
        every(STAGES_MILLIS, this::readStages);
        every(SCAN_MILLIS, this::scan);
    }

    @Override
    public void begin(String name, String firstSpan) {
        long now = Clock.now();
        thread.execute(guarded(() -> nextPeriod(name, firstSpan, now)));
    }

    @Override
    public void goOn(String name) {
        thread.execute(guarded(() -> nextSpan(name)));
    }

    @Override
    public void finished(String phase, Durations.Summary finishes) {
        thread.execute(guarded(() -> period.addPhase(phase, finishes)));
    }

    @Override
    public void pause() {
        thread.execute(guarded(() -> nextPeriod(null, "", Clock.now())));
    }

    @Override
    public String text() {
        health.getNow(null);
        return text.toString();
    }

    @Override
    public void close() {
        thread.close();
    }

    private void nextPeriod(@Nullable String name, String firstSpan, long began) {
        nextSpan(firstSpan);
        readStages();
        if (isKept) {
            text.append(period.text());
        }
        isKept = name != null;
        period = new Period(name == null ? "" : name, began);
    }

    private void nextSpan(String name) {
        scan();
        Proc.Machine machine = proc.machine();
        period.addSpan(span.text(lastScan, machine));
        span = new Span(name, lastScan, machine);
    }

    private void scan() {
        long now = Clock.now();
        threads.scan(processes.get(), now - lastScan, span);
        lastScan = now;
    }

    private void glance() {
        long now = Clock.now();
        threads.glance(now - lastGlance, span);
        lastGlance = now;
    }

    private void readStages() {
        period.add(insides.get(), Clock.now());
    }

    private void every(long millis, Runnable task) {
        var _ = thread.scheduleWithFixedDelay(guarded(task), 0, millis, TimeUnit.MILLISECONDS);
    }

    /** A failure comes out of {@link #text}. */
    private Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                health.completeExceptionally(e);
            }
        };
    }
}
