package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A thread that works out the waits of some loops' subscribers, so that a loop only notes when each frontier arrived. It takes the
 * arrivals in order, each once the acknowledgements that came before it are known.
 */
final class Timings implements AutoCloseable {
    private static final long PERIOD_NANOS = 5 * Clock.MILLISECOND;

    private record Arrival(long time, Runnable timing) {}

    private final LongSupplier knownUntil;
    private final Queue<Arrival> waiting = new ConcurrentLinkedQueue<>();
    private final Thread thread;

    Timings(LongSupplier knownUntil, Supervisor supervisor) {
        this.knownUntil = knownUntil;
        this.thread = Thread.ofPlatform().name("timings").daemon().start(supervisor.watched(this::work));
    }

    void arrived(long time, Runnable timing) {
        waiting.add(new Arrival(time, timing));
    }

    /** Returns when all that had arrived, and could be timed, has been. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void work() {
        while (!Thread.currentThread().isInterrupted()) {
            release();
            LockSupport.parkNanos(PERIOD_NANOS);
        }
        release();
    }

    private void release() {
        long known = knownUntil.getAsLong();
        for (Arrival next = waiting.peek(); next != null && next.time <= known; next = waiting.peek()) {
            waiting.remove().timing.run();
        }
    }
}
