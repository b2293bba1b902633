package io.freshet.mirror.follow;

import io.freshet.mirror.contents.RunMemory;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shares one loop's part of a mirror's memory among its views: five eighths for their rows, with what big steps and long transactions
 * need, and a quarter for recent steps. The rows spill, and the views with most history give up their oldest steps.
 */
final class MirrorMemory {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** The views are measured whenever this share of the memory has arrived. */
    private static final int MEASURED_SHARE = 32;

    private final long limitBytes;
    private final Supplier<Stream<FollowedView>> views;
    private final RunMemory rows;

    private long unmeasuredBytes;
    private long historyBytes;

    MirrorMemory(Env env, int loops, Supplier<Stream<FollowedView>> views) {
        this.limitBytes = env.mapMemoryBytes() / loops;
        this.views = views;
        this.historyBytes = limitBytes / 4;
        this.rows = new RunMemory(
                env,
                limitBytes / 8 * 5,
                () -> views.get().flatMap(FollowedView::allContents).toList());

        env.every(PERIOD, this::measure);
    }

    RunMemory rows() {
        return rows;
    }

    /** Whether more may arrive, or should wait for the disk. */
    boolean hasRoom() {
        return rows.hasRoom();
    }

    void whenRoom(Runnable action) {
        rows.whenRoom(action);
    }

    /** The most that one view may keep of its recent steps. */
    long historyBytes() {
        return historyBytes;
    }

    void noteArrived(long bytes) {

        unmeasuredBytes += bytes;
        if (unmeasuredBytes > limitBytes / MEASURED_SHARE) {
            measure();
        }
    }

    private void measure() {
        unmeasuredBytes = 0;
        long allHistory = views.get().mapToLong(FollowedView::historyBytes).sum();
        historyBytes = allHistory > limitBytes / 4 ? historyBytes / 2 : Math.min(limitBytes / 4, 2 * historyBytes + 1);
    }
}
