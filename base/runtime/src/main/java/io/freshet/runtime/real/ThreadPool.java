package io.freshet.runtime.real;

import io.freshet.runtime.Pool;
import io.freshet.runtime.Pool.Priority;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Each priority has its own threads, and the kernel ranks them. So a small task needn't wait for a long one to end, and the
 * ranks also hold against the process's loops. A process that computes nothing has no such threads.
 */
final class ThreadPool implements Pool {
    /** A fifth of a loop's share of a busy core, and a fourteenth. With less, the collector would wait long for them to stop. */
    static final int BULK_NICENESS = 7;

    private static final int SPARE_NICENESS = 12;

    /** Niceness ranks threads only within a process, so work that nobody waits for must leave cores to the machine's other nodes. */
    private static final int CORES_A_SPARE_THREAD = 5;

    private static final int LEAST_SPARE_THREADS = 4;
    private static final long IDLE_SECONDS = 60;

    /** A thread inherits the niceness of the one that starts it, and can't lower it. So this one starts them all. */
    private static final ThreadPoolExecutor STARTER =
            new ScheduledThreadPoolExecutor(1, Niceness.threads("starter-", 0));

    static {
        STARTER.prestartCoreThread();
    }

    private final int threads = Runtime.getRuntime().availableProcessors();
    private final MachineLoad load = new MachineLoad();
    private final StolenTime stolen = new StolenTime();
    private final Executor guard;
    private final ThreadPoolExecutor prompt;
    private final ThreadPoolExecutor bulk;
    private final ThreadPoolExecutor spare;

    /** {@code guard} runs a task in the calling thread, and deals with its failure. */
    ThreadPool(String node, Executor guard) {
        this.guard = guard;
        this.prompt = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Niceness.threads(node + "/prompt-", 0));
        this.bulk = bounded(threads, Niceness.threads(node + "/bulk-", BULK_NICENESS));
        int spareThreads = Math.max(Math.min(threads, LEAST_SPARE_THREADS), threads / CORES_A_SPARE_THREAD);
        this.spare = bounded(spareThreads, Niceness.threads(node + "/spare-", SPARE_NICENESS));
    }

    @Override
    public int threads() {
        return threads;
    }

    @Override
    public boolean isCrowded() {
        return load.isCrowded();
    }

    @Override
    public double stolenShare() {
        return stolen.share();
    }

    @Override
    public void execute(Priority priority, Runnable task) {
        ThreadPoolExecutor chosen = switch (priority) {
            case PROMPT -> prompt;
            case BULK -> bulk;
            case SPARE -> spare;
        };
        Runnable guarded = () -> guard.execute(task);
        boolean isTaken = (priority == Priority.PROMPT || chosen.getPoolSize() == chosen.getCorePoolSize())
                && chosen.getQueue().offer(guarded);
        if (!isTaken) {
            STARTER.execute(() -> chosen.execute(guarded));
        }
    }

    /** Waits for the tasks that it has, and drops any that come later. */
    void close() {
        for (ThreadPoolExecutor each : List.of(prompt, bulk, spare)) {
            each.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
            each.close();
        }
    }

    private static ThreadPoolExecutor bounded(int threads, ThreadFactory factory) {
        return new ThreadPoolExecutor(threads, threads, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
    }
}
