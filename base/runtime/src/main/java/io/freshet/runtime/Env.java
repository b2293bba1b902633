package io.freshet.runtime;

import io.freshet.core.Heap;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.net.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One single-threaded loop of a node, and everything that code on it may use of the outside world.
 *
 * <p>Every callback runs on the loop. An exception that escapes one stops the node. {@link #execute}, the clocks and
 * the plain getters may be called from any thread, and the rest only on the loop.
 */
public interface Env extends Executor {
    /** Where the process keeps its cluster file and membership. */
    CurrentConfig current();

    /** The cluster that this node belongs to, with the latest membership that it has heard of. */
    default ClusterConfig config() {
        return current().get();
    }

    /** Runs the task on this loop after each change of {@link #config}'s nodes. Cancel it before closing the loop. */
    default Timer onMembership(Runnable task) {
        return new MembershipWatch(this, task);
    }

    /** The name of the build that this process runs. */
    default String build() {
        return ThisBuild.NAME;
    }

    /** This node, as it was when it started. */
    NodeSpec self();

    /** Nanoseconds on a monotonic clock. Only differences within one process mean anything. */
    long nanoTime();

    /** The CPU time that this loop has used so far. Ask only on the loop, and not for each message. */
    long cpuNanos();

    /** This loop's {@link #cpuNanos}, for other threads to read. It is empty where a turn takes no time. Ask on the loop. */
    default Optional<LongSupplier> cpuClock() {
        return Optional.empty();
    }

    /** A clock that runs while the loop has work, whether it has a core or waits for one. Ask on the loop. */
    long busyNanos();

    /** How long this loop has been held up in ways that say nothing of its machine, as by its own collector. Ask on the loop, and rarely. */
    long excusedNanos();

    /** Microseconds since 1970 on the machine's clock, which may jump either way. */
    long wallMicros();

    /** The machine's uptime, unless it can't be read just now. It counts a suspension, which {@link #nanoTime} leaves out. Ask rarely. */
    Optional<Uptime> uptime();

    /** This loop's random numbers. They are not fit for secrets. */
    RandomGenerator random();

    /** Runs the task on the loop, after those already queued and never inside this call. */
    @Override
    void execute(Runnable task);

    /** Whether the caller is running on this loop. */
    boolean inLoop();

    /** Runs a task once the loop has read whatever is in its sockets now. Call it on the loop. */
    default void afterNextPoll(Runnable task) {
        execute(() -> schedule(Duration.ZERO, task));
    }

    /** Runs the task once, after the delay. Even with no delay, messages that have arrived are handled first. */
    Timer schedule(Duration delay, Runnable task);

    /** Runs the task again and again, each time one period after the last. Runs missed in a pause are not made up. */
    default Timer every(Duration period, Runnable task) {
        return new RepeatingTimer(this, period, task);
    }

    /**
     * Runs blocking or heavy work on another thread, then hands its result to {@code done} on the loop. Several pieces
     * of work may run at once and finish in any order. The work must not touch the loop's mutable state, or wait for a
     * loop. If it throws, the node stops.
     */
    <T extends @Nullable Object> void offload(Supplier<T> work, Consumer<T> done);

    /** Like {@link #offload(Supplier, Consumer)}, for work without a result. */
    default void offload(Runnable work, Runnable done) {
        this.<Boolean>offload(
                () -> {
                    work.run();
                    return true;
                },
                _ -> done.run());
    }

    /** Like {@link #offload(Supplier, Consumer)}, on a thread that gives way to the loops when cores are short. */
    default <T extends @Nullable Object> void offloadBulk(Supplier<T> work, Consumer<T> done) {
        offload(work, done);
    }

    /** The process's threads for computing. Work that blocks belongs in {@link #offload}. */
    Pool pool();

    /** Runs the tasks on the {@link #pool}, and then hands their results to {@code done} on the loop, in the tasks' order. */
    default <T> void compute(Pool.Priority priority, List<? extends Supplier<T>> tasks, Consumer<List<T>> done) {
        AtomicReferenceArray<T> results = new AtomicReferenceArray<>(tasks.size());
        AtomicInteger left = new AtomicInteger(tasks.size() + 1);
        Runnable countDown = () -> {
            if (left.decrementAndGet() == 0) {
                execute(() -> done.accept(IntStream.range(0, results.length())
                        .mapToObj(results::get)
                        .toList()));
            }
        };
        IntStream.range(0, tasks.size()).forEach(place -> {
            Supplier<T> task = tasks.get(place);
            pool().execute(priority, () -> {
                results.set(place, task.get());
                countDown.run();
            });
        });
        countDown.run();
    }

    /**
     * Starts another loop in the same process, with the same disk and address. Get onto it with its {@link #execute}.
     *
     * @param name names the loop's thread
     */
    Env fork(String name);

    /** Ends this loop: its links close, its protocols are no longer served, and its timers and tasks never run. */
    void close();

    /** This loop's view of the network. */
    Network network();

    /** The node's folder. */
    Disk disk();

    /** How much of the heap this loop's tables and views may take, before they spill to its disk. */
    default long mapMemoryBytes() {
        ClusterSetting<Long> setting = ClusterSetting.STORAGE_MEMORY_BYTES;
        // A primary also holds the rows that statements compute and return, which can't spill.
        return self().role() == Role.SOURCE && !config().settings().containsKey(setting.name())
                ? Heap.forCachesBesideRequests() / 3
                : config().get(setting);
    }

    /** The node's metrics, shared by its loops. */
    MeterRegistry metrics();

    /** Marks the instant at which a finished delta is in hand and not yet sent, where an injected freeze takes hold. */
    default void aboutToSendDelta() {}
}
