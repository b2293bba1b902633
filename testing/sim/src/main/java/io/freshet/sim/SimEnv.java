package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.Timer;
import io.freshet.runtime.Uptime;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One simulated loop. Using it from another loop, other than through {@link #execute}, fails the run. */
final class SimEnv implements Env, Network {
    final SimProcess process;
    final Set<SimLink<?, ?>> links = new LinkedHashSet<>();

    private final String name;
    private final SplittableRandom random;
    private final Scheduler scheduler;
    private final Usage usage = new Usage();
    private final Queue<Runnable> heldUp = new ArrayDeque<>();
    private boolean isHeld;
    private boolean closed;

    /** A protocol, and the loop that serves it. */
    record Server<Q, R>(SimEnv env, Protocol<Q, R> protocol, Acceptor<Q, R> acceptor) {}

    SimEnv(SimProcess process, String name, SplittableRandom random) {
        this.process = process;
        this.name = process.node.name() + "/" + name;
        this.random = random;
        this.scheduler = process.simulation.scheduler();
    }

    @Override
    public CurrentConfig current() {
        return process.config;
    }

    @Override
    public String build() {
        return process.build.name();
    }

    @Override
    public NodeSpec self() {
        return process.node.spec();
    }

    @Override
    public long nanoTime() {
        return process.nanoOrigin + scheduler.now();
    }

    @Override
    public long cpuNanos() {
        return usage.counts().cpuNanos(process.node.prices());
    }

    @Override
    public long busyNanos() {
        return cpuNanos();
    }

    @Override
    public long excusedNanos() {
        return 0;
    }

    @Override
    public long wallMicros() {
        return process.node.wallMicros();
    }

    @Override
    public Optional<Uptime> uptime() {
        return Optional.of(process.node.uptime());
    }

    @Override
    public RandomGenerator random() {
        checkThread();
        return random;
    }

    @Override
    public void execute(Runnable task) {
        scheduler.add(0, () -> run(task));
    }

    @Override
    public boolean inLoop() {
        return equals(scheduler.thread());
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        checkThread();
        if (delay.isPositive()) {
            account(Usage::timerSet);
        }
        return new LoopTimer(delay, task);
    }

    @Override
    public <T extends @Nullable Object> void offload(Supplier<T> work, Consumer<T> done) {
        checkThread();
        Runnable job = () -> {
            long before = process.node.disk().syncedNanos();
            T result = work.get();
            long syncing = process.node.disk().syncedNanos() - before;
            scheduler.add(syncing + process.node.drawHalfOffloadNanos(), () -> run(() -> done.accept(result)));
        };
        scheduler.add(process.node.drawHalfOffloadNanos(), () -> process.run(name + " (offloaded)", job));
    }

    @Override
    public Pool pool() {
        return process.pool;
    }

    @Override
    public Env fork(String loopName) {
        return process.newLoop(loopName);
    }

    @Override
    public void close() {
        checkThread();
        List.copyOf(links).forEach(SimLink::close);
        abort();
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public Disk disk() {
        return process.node.disk();
    }

    @Override
    public MeterRegistry metrics() {
        return process.metrics;
    }

    @Override
    public <Q, R> Service serve(Protocol<Q, R> protocol, Acceptor<Q, R> acceptor) {
        checkThread();
        Server<Q, R> server = new Server<>(this, protocol, acceptor);
        Check.that(process.servers.putIfAbsent(protocol.id(), server) == null, "%s is already served", protocol.id());
        return () -> process.servers.remove(protocol.id(), server);
    }

    @Override
    public <Q, R> Link<Q> connect(String node, Protocol<Q, R> protocol, Link.Listener<R> listener) {
        checkThread();
        return process.simulation.network().connect(this, node, protocol, listener);
    }

    @Override
    public void takeTraffic(Traffic each) {
        links.forEach(link -> link.takeTraffic(each));
    }

    @Override
    public String toString() {
        return name;
    }

    /** Runs code on this loop, now or when the process's pause is over. */
    void run(Runnable code) {
        process.run(this, () -> {
            if (isHeld) {
                heldUp.add(code);
            } else if (!closed) {
                process.simulation.takeTurn(name, code);
            }
        });
    }

    void hold(Duration time) {
        isHeld = true;
        scheduler.add(time.toNanos(), () -> {
            isHeld = false;
            while (!heldUp.isEmpty()) {
                run(heldUp.remove());
            }
        });
    }

    /** Counts something against this loop and its node. */
    void account(Consumer<Usage> event) {
        event.accept(usage);
        event.accept(process.node.usage());
    }

    void abort() {
        closed = true;
        process.forget(this);
        process.servers.values().removeIf(server -> equals(server.env()));
        List.copyOf(links).forEach(SimLink::abort);
    }

    void checkThread() {
        Object thread = scheduler.thread();
        if (thread != null && !equals(thread)) {
            throw new IllegalStateException(thread + " used the loop " + name + " without execute()");
        }
    }

    /** A timer can be cancelled even after it fell due during a pause. */
    private final class LoopTimer implements Timer {
        private final Timer event;
        private boolean cancelled;

        LoopTimer(Duration delay, Runnable task) {
            event = scheduler.add(
                    delay.toNanos(),
                    () -> run(() -> {
                        if (!cancelled) {
                            task.run();
                        }
                    }));
        }

        @Override
        public void cancel() {
            cancelled = true;
            event.cancel();
        }
    }
}
