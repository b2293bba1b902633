package io.freshet.runtime.real;

import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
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

    /** The last garbage of a load would stay for good, so a heap that is quick to collect waits no longer than 10 s. */
    private static final int PATIENT_PERIODS = 50;

    private static final long QUICK_LIVE_BYTES = 160 << 20;

    /** More than the young generation holds, so that an idle node is left alone. */
    private static final long WORTHWHILE_BYTES = 32 << 20;

    private final long plannedBytes;
    private final long quickLiveBytes;
    private final LongSupplier usedBytes;
    private final Runnable collect;
    private long liveBytes;
    private long periods;

    HeapWatch(long plannedBytes, long quickLiveBytes, LongSupplier usedBytes, Runnable collect) {
        this.plannedBytes = plannedBytes;
        this.quickLiveBytes = quickLiveBytes;
        this.usedBytes = usedBytes;
        this.collect = collect;
    }

    /** Does nothing unless the launcher has given this JVM such room. */
    static void start(Env env) {
        Runtime jvm = Runtime.getRuntime();
        if (Heap.BYTES < jvm.maxMemory()
                && ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .anyMatch(collector -> collector.getName().equals(SERIAL_COLLECTOR))) {
            // A controller's heap doesn't shrink, so an early collection would only cost its leader a pause.
            long quickLiveBytes = env.self().role() == Role.CONTROLLER ? 0 : QUICK_LIVE_BYTES;
            env.every(
                    PERIOD,
                    new HeapWatch(Heap.BYTES, quickLiveBytes, () -> jvm.totalMemory() - jvm.freeMemory(), System::gc));
        }
    }

    /** A collection costs as much as is live, so it waits until the heap has twice that. */
    @Override
    public void run() {
        long used = usedBytes.getAsLong();
        liveBytes = Math.min(liveBytes, used);
        boolean isOverdue =
                ++periods > PATIENT_PERIODS && liveBytes < quickLiveBytes && used - liveBytes > WORTHWHILE_BYTES;
        if (used > plannedBytes && (used > 2 * liveBytes || isOverdue)) {
            periods = 0;
            collect.run();
            liveBytes = usedBytes.getAsLong();
        }
    }
}
