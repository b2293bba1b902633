package io.freshet.mirror.follow;

import io.freshet.mirror.contents.RunMemory;
import io.freshet.mirror.runs.Space;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.DiskException;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shares one loop's part of a mirror's memory among its views: half for their rows, an eighth for what long transactions need, and a
 * quarter for recent steps. The first two spill, and the views with most history give up their oldest steps.
 */
final class MirrorMemory implements MapOwner {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** The views are measured whenever this share of the memory has arrived. */
    private static final int MEASURED_SHARE = 32;

    private final long limitBytes;
    private final Supplier<Stream<FollowedView>> views;
    private final RunMemory rows;
    private final Storage storage;
    private long unmeasuredBytes;
    private long historyBytes;

    MirrorMemory(Env env, int loops, Supplier<Stream<FollowedView>> views) {
        this.limitBytes = env.mapMemoryBytes() / loops;
        this.views = views;
        this.historyBytes = limitBytes / 4;
        this.rows = new RunMemory(
                env,
                limitBytes / 2,
                () -> views.get().flatMap(FollowedView::allContents).toList());
        this.storage = new Storage(env, () -> limitBytes / 8);
        env.every(PERIOD, this::measure);
        var _ = storage.watch(this);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        views.get().forEach(view -> view.forEachMap(visitor));
    }

    @Override
    public void giveUp(SpillingMap map, DiskException cause) {
        Space.warnOf(cause);
        views.get().filter(view -> view.owns(map)).findFirst().ifPresent(FollowedView::endForWantOfRoom);
    }

    RunMemory rows() {
        return rows;
    }

    /** Whether more may arrive, or should wait for the disk. */
    boolean hasRoom() {
        return rows.hasRoom() && storage.hasRoom();
    }

    void whenRoom(Runnable action) {
        rows.whenRoom(() -> storage.whenRoom(action));
    }

    /** The most that one view may keep of its recent steps. */
    long historyBytes() {
        return historyBytes;
    }

    void noteArrived(long bytes) {
        storage.noteWritten(bytes);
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
