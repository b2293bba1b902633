package io.freshet.runtime.real;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.freshet.core.Heap;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import javax.management.NotificationEmitter;

/**
 * Starts G1's marking by how much the old generation has grown. G1 goes by how full the heap is, so it marks without a break in
 * one that is kept near the size of its contents. {@code journal/memory-plan.md} has the measurements. A heap that is growing fast is also
 * given {@linkplain HeapGrowth room} at each marking: see {@code journal/room-in-the-heap.md}.
 */
final class MarkingPace {
    /** What the launcher sets to leave the choice to this class. */
    private static final String THRESHOLD = "InitiatingHeapOccupancyPercent";

    private static final String NEVER = "100";

    /** G1's own threshold, which here is of the most that the heap may have. Past it a heap marks even while it loads. */
    private static final double HALF_FULL = 0.45;

    /** Past this it marks without a break. */
    private static final double CROWDED = 0.7;

    private static final double GROWTH = 0.15;
    private static final long LEAST_GROWTH_BYTES = 16 << 20;

    /** What has died where nothing grows is found too, in this part of the time. */
    private static final int TIME_PER_MARKING_TIME = 30;

    private static final long LEAST_REST_NANOS = 10_000_000_000L;

    /** What grows a heap at first is a checkpoint, and no garbage. */
    private static final long LOADING_NANOS = 10_000_000_000L;

    /** One prepares them, and the news of an earlier one may come late. */
    private static final int COLLECTIONS_BEFORE_MIXED = 2;

    private final long halfFullBytes;
    private final long crowdedBytes;
    private final HeapGrowth growth;
    private final double leastGrowthBytes;
    private final long loadedNanos;
    private long leastBytes;
    private long givenRoomBytes;
    private long lastBytesAfterMixed;
    private long collections;
    private long beganNanos;
    private long restUntil;
    private boolean isMarking;

    /** A node with a big young generation makes much garbage, and each cycle would cost it two more pauses. */
    MarkingPace(long maxBytes, long plannedBytes, long youngBytes, long nowNanos) {
        this.growth = new HeapGrowth(plannedBytes, youngBytes, nowNanos);
        this.halfFullBytes = (long) (HALF_FULL * maxBytes);
        this.leastGrowthBytes = (double) Math.max(LEAST_GROWTH_BYTES, youngBytes / 2);
        this.crowdedBytes = (long) (CROWDED * maxBytes);
        this.loadedNanos = nowNanos + LOADING_NANOS;
        this.restUntil = loadedNanos;
    }

    /** Does nothing unless the JVM's own threshold is off. The executor's thread waits for each cycle. */
    static void start(Executor executor) {
        MemoryPoolMXBean old = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Old Gen"))
                .findAny()
                .orElse(null);
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (old == null || !jvm.getVMOption(THRESHOLD).getValue().equals(NEVER)) {
            return;
        }
        Runtime heap = Runtime.getRuntime();
        long youngBytes = Long.parseLong(jvm.getVMOption("MaxNewSize").getValue());
        MarkingPace pace = new MarkingPace(heap.maxMemory(), Heap.BYTES, youngBytes, System.nanoTime());
        FreeRatios ratios = new FreeRatios(jvm);
        Runnable mark = () -> {
            ratios.mark(pace.freePercent());
            pace.ended(old.getUsage().getUsed(), System.nanoTime());
        };
        after("G1 Young Generation", () -> {
            if (pace.begins(old.getUsage().getUsed(), old.getCollectionUsage().getUsed(), System.nanoTime())) {
                executor.execute(mark);
            }
        });
        HeapPages pages = new HeapPages(executor, youngBytes);
        AtomicLong size = new AtomicLong();
        Runnable supply = () -> {
            long now = heap.totalMemory();
            if (now > size.getAndSet(now) && pace.freePercent() > 0) {
                pages.supply();
            }
        };
        after("G1 Young Generation", supply);
        after("G1 Concurrent GC", supply);
    }

    private static void after(String pauses, Runnable listener) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector.getName().equals(pauses) && collector instanceof NotificationEmitter news) {
                news.addNotificationListener((_, _) -> listener.run(), null, null);
            }
        }
    }

    /**
     * Hears of a collection, and says whether to mark now. A cycle's garbage goes in the mixed collections that follow it, which
     * another cycle would call off. Only a heap that has begun to grow much faster doesn't wait for them.
     *
     * @param bytesAfterMixed what the last collection that took in old regions left of them
     */
    synchronized boolean begins(long oldBytes, long bytesAfterMixed, long nowNanos) {
        boolean isReclaiming = ++collections <= COLLECTIONS_BEFORE_MIXED || bytesAfterMixed != lastBytesAfterMixed;
        lastBytesAfterMixed = bytesAfterMixed;
        leastBytes = Math.min(leastBytes, oldBytes);
        growth.collected(oldBytes, nowNanos);
        boolean isLoading = nowNanos - loadedNanos <= 0;
        double allowedGrowth = Math.max(Math.max(leastGrowthBytes, GROWTH * leastBytes), givenRoomBytes / 2.0);
        boolean hasGrown = oldBytes - leastBytes > allowedGrowth && (!isLoading || oldBytes > halfFullBytes);
        boolean isDue = hasGrown || oldBytes > crowdedBytes || nowNanos - restUntil > 0;
        boolean needsRoom = !isLoading && growth.roomBytes() > 2 * givenRoomBytes + leastGrowthBytes;
        if (isMarking || !(needsRoom || (isDue && !isReclaiming))) {
            return false;
        }
        isMarking = true;
        givenRoomBytes = growth.roomBytes();
        beganNanos = nowNanos;
        return true;
    }

    /** How much of the heap the next marking should leave free, or 0 if no more than usual. */
    synchronized int freePercent() {
        return growth.freePercent();
    }

    synchronized void ended(long oldBytes, long nowNanos) {
        isMarking = false;
        collections = 0;
        leastBytes = oldBytes;
        restUntil = nowNanos + Math.max(LEAST_REST_NANOS, TIME_PER_MARKING_TIME * (nowNanos - beganNanos));
    }
}
