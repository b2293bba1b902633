package io.freshet.runtime.real;

import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps garbage out of the room that a heap has beyond its {@link Heap plan}. The serial collector has no soft limit: it
 * leaves its old generation alone until the whole heap is full, and the memory then stays taken.
 */
final class HeapWatch implements Runnable {
    private static final Duration PERIOD = Duration.ofMillis(200);
    private static final String SERIAL_COLLECTOR = "MarkSweepCompact";

    private final long plannedBytes;
    private final LongSupplier usedBytes;
    private final Runnable collect;
    private long liveBytes;

    HeapWatch(long plannedBytes, LongSupplier usedBytes, Runnable collect) {
        this.plannedBytes = plannedBytes;
        this.usedBytes = usedBytes;
        this.collect = collect;
    }

    /** Does nothing unless the launcher has given this JVM such room. */
    static void start(Env env) {
        Runtime jvm = Runtime.getRuntime();
        if (Heap.BYTES < jvm.maxMemory()
                && ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .anyMatch(collector -> collector.getName().equals(SERIAL_COLLECTOR))) {
            env.every(PERIOD, new HeapWatch(Heap.BYTES, () -> jvm.totalMemory() - jvm.freeMemory(), System::gc));
        }
    }

    /** A collection costs as much as is live, so it waits until the heap has twice that. */
    @Override
    public void run() {
        long used = usedBytes.getAsLong();
        liveBytes = Math.min(liveBytes, used);
        if (used > Math.max(plannedBytes, 2 * liveBytes)) {
            collect.run();
            liveBytes = usedBytes.getAsLong();
        }
    }
}
