package io.freshet.runtime.real;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.Timer;
import io.freshet.runtime.Uptime;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.net.Network;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A real loop: one Netty event loop. Sockets of other protocols can share it through {@link #eventLoop}. */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report their own failures.
public final class NettyEnv implements Env {
    // Netty would run queued tasks for a whole second before it looked at sockets or timers again.
    private static final long TURN_NANOS = 1_000_000;

    private final Host host;
    private final EventLoop loop;
    private final SpacedTurns turns;
    private final NettyNetwork network;
    private final RandomGenerator random = new SplittableRandom(Handshake.randomLong());
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean draining = new AtomicBoolean();
    private @Nullable OwnDelays ownDelays;
    private volatile boolean closed;
    private volatile LongSupplier turnSpacing = () -> 0;

    /** Finding it takes several times as long as reading a clock, and a command that reads none needn't load it. */
    private static final class Threads {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
    }

    NettyEnv(Host host, String name) {
        this(host, name, false);
    }

    private NettyEnv(Host host, String name, boolean isForked) {
        this.host = host;
        DefaultThreadFactory threads = new DefaultThreadFactory(host.self.name() + "/" + name, true);
        AtomicReference<SpacedTurns> made = new AtomicReference<>();
        this.loop = new MultiThreadIoEventLoopGroup(1, threads, executor -> {
                    made.set(new SpacedTurns(Sockets.ioHandler().newHandler(executor), () -> turnSpacing.getAsLong()));
                    return made.get();
                })
                .next();
        this.turns = Check.notNull(made.get(), "the loop's handler");
        this.network = new NettyNetwork(this, host);
        host.loops.add(this);
        // Hundreds of workers may only stand by, so theirs are watched from the loops that they fork for work.
        if (host.self.role() != Role.TOOL && (host.self.role() != Role.WORKER || isForked)) {
            execute(new StallWatch(this));
        }
    }

    /**
     * Starts a loop for a command or a test that only opens links. Its disk is the working directory.
     *
     * @param onFailure gets any exception that escapes a callback
     */
    public static NettyEnv tool(ClusterConfig config, String name, Consumer<Throwable> onFailure) {
        return tool(new CurrentConfig(config), name, onFailure);
    }

    /** The same, for one that speaks other versions than its build's. */
    public static NettyEnv tool(CurrentConfig current, String name, Consumer<Throwable> onFailure) {
        return new NettyEnv(new Host(current, NodeSpec.tool(name), new FolderDisk(Path.of("")), onFailure), "main");
    }

    /** The Netty loop. Its channels must be of the classes that {@link Sockets} names. */
    public EventLoop eventLoop() {
        return loop;
    }

    /** Has the loop look at its sockets no oftener than this says, in nanoseconds. It is asked on the loop, in every turn. */
    public void spaceTurns(LongSupplier nanos) {
        turnSpacing = nanos;
    }

    @Override
    public long busyNanos() {
        return System.nanoTime() - turns.idleNanos();
    }

    @Override
    public CurrentConfig current() {
        return host.current;
    }

    @Override
    public NodeSpec self() {
        return host.self;
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long cpuNanos() {
        return Threads.BEAN.getCurrentThreadCpuTime();
    }

    @Override
    public Optional<LongSupplier> cpuClock() {
        long thread = Thread.currentThread().threadId();
        return Optional.of(() -> Threads.BEAN.getThreadCpuTime(thread));
    }

    @Override
    public long excusedNanos() {
        if (ownDelays == null) {
            ownDelays = new OwnDelays(host.self);
        }
        return ownDelays.nanos();
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    @Override
    public Optional<Uptime> uptime() {
        return KernelUptime.read();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        if (!closed) {
            tasks.add(task);
            if (!draining.get() && draining.compareAndSet(false, true)) {
                atEndOfTurn(this::drain);
            }
        }
    }

    @Override
    public boolean inLoop() {
        return loop.inEventLoop();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        if (closed) {
            return () -> {};
        }
        Future<?> scheduled = loop.schedule(() -> run(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public <T extends @Nullable Object> void offload(Supplier<T> work, Consumer<T> done) {
        offload(host.offloaded, work, done);
    }

    @Override
    public <T extends @Nullable Object> void offloadBulk(Supplier<T> work, Consumer<T> done) {
        offload(host.offloadedBulk, work, done);
    }

    private <T extends @Nullable Object> void offload(Executor threads, Supplier<T> work, Consumer<T> done) {
        threads.execute(() -> host.guard(() -> {
            T result = work.get();
            execute(() -> done.accept(result));
        }));
    }

    @Override
    public Pool pool() {
        return host.pool;
    }

    @Override
    public NettyEnv fork(String name) {
        return new NettyEnv(host, name, true);
    }

    /** Unlike most methods, this may be called from any thread. */
    @Override
    public void close() {
        closed = true;
        host.loops.remove(this);
        host.servers.values().removeIf(server -> equals(server.env()));
        atEndOfTurn(() -> {
            network.closeLinks();
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Disk disk() {
        return host.disk;
    }

    @Override
    public CompositeMeterRegistry metrics() {
        return host.metrics;
    }

    @Override
    public void aboutToSendDelta() {
        host.freezeIfAsked();
    }

    NettyNetwork links() {
        return network;
    }

    /** Runs the node's own code now, on this loop. */
    void run(Runnable code) {
        if (!closed) {
            host.guard(code);
        }
    }

    /** Runs a step once the sockets that are ready, or the tasks of this turn, have been dealt with. */
    void atEndOfTurn(Runnable step) {
        try {
            loop.execute(step);
        } catch (RejectedExecutionException e) {
            if (!closed) {
                throw e;
            }
        }
    }

    private void drain() {
        long deadline = System.nanoTime() + TURN_NANOS;
        do {
            for (Runnable task; (task = tasks.poll()) != null; ) {
                run(task);
                if (!tasks.isEmpty() && System.nanoTime() - deadline > 0) {
                    schedule(Duration.ZERO, this::drain);
                    return;
                }
            }
            draining.set(false);
        } while (!tasks.isEmpty() && draining.compareAndSet(false, true));
    }
}
