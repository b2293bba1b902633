package io.freshet.mirror.follow;

import io.freshet.mirror.contents.ViewContents;
import io.freshet.runtime.Env;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shares one loop's part of a mirror's memory among its views: half for rows in indexes, a quarter for rows on their way to disk, and a
 * quarter for recent steps. The biggest views' indexes spill first, and those with most history give up their oldest steps.
 */
final class MirrorMemory {
    /** Reads add indexes while nothing arrives. */
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** The views are measured whenever this share of the memory has arrived. */
    private static final int MEASURED_SHARE = 32;

    private final long limitBytes;
    private final long indexBytes;
    private final Supplier<Stream<FollowedView>> views;
    private final Storage storage;
    private long unmeasuredBytes;
    private long historyBytes;

    MirrorMemory(Env env, int loops, Supplier<Stream<FollowedView>> views) {
        this.limitBytes = env.mapMemoryBytes() / loops;
        this.indexBytes = Math.min(env.mapMemoryBytes() / 4, limitBytes / 2);
        this.views = views;
        this.historyBytes = limitBytes / 4;
        this.storage = new Storage(env, () -> limitBytes / 4);
        env.every(PERIOD, this::measure);
        var _ = storage.watchSpillables(visitor -> views.get().forEach(view -> view.forEachSpillable(visitor)));
    }

    Storage storage() {
        return storage;
    }

    /** The most that one view may keep in indexes. A query over them copies them three times. */
    long indexBytes() {
        return indexBytes;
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

        List<ViewContents> all = views.get().flatMap(FollowedView::allContents).toList();
        long indexed = all.stream().mapToLong(ViewContents::indexedBytes).sum();
        while (!all.isEmpty()) {
            ViewContents biggest = Collections.max(all, Comparator.comparingLong(ViewContents::indexedBytes));
            if (indexed <= limitBytes / 2 && biggest.indexedBytes() <= indexBytes()) {
                return;
            }
            indexed -= biggest.indexedBytes();
            biggest.startSpilling();
        }
    }
}
