package io.freshet.store.shard;

import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.store.protocol.ViewDelta;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does the work on a voter's differences that would hold up its loop: it adds up their loose changes, and moves their parts to files. */
public final class DifferenceKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(DifferenceKeeper.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final long MOST_FILE_BYTES = 32 << 20;

    /** A flush leaves so little loose, since it takes no time after the switch. */
    private static final long UNFLUSHED_BYTES = 2 << 10;

    private record Flush(Fork fork, Runnable done) {}

    private final Env env;
    private final Supplier<Shard> current;
    private final LongConsumer onParts;
    private final Deque<Flush> flushes = new ArrayDeque<>();
    private boolean isNetting;
    private boolean isFiling;
    private boolean isDiskFull;

    /** With when each was last found to be in use. */
    private final Map<HistoryFile, Long> files = new LinkedHashMap<>();

    /**
     * @param current changes when the voter loads a checkpoint
     * @param onParts hears of each view whose fork has got new parts here
     */
    public DifferenceKeeper(Env env, Supplier<Shard> current, LongConsumer onParts) {
        this.env = env;
        this.current = current;
        this.onParts = onParts;
    }

    public void start() {
        env.every(PERIOD, this::review);
    }

    /** Starts whatever is due. It costs next to nothing if nothing is. */
    public void work() {
        Shard shard = current.get();
        if (!isNetting && !flushes.isEmpty()) {
            Flush flush = flushes.remove();
            net(flush.fork.differences(), UNFLUSHED_BYTES, flush.done);
        } else if (!isNetting && shard.chores().hasNetting()) {
            net(shard.chores().takeNetting(), Long.MAX_VALUE, () -> {});
        }
        if (!isDiskFull
                && shard.chores().unfiledBytes()
                        > Math.min(MOST_FILE_BYTES, shard.history().maxStepBytes() / 4)) {
            file(shard, 0);
        }
    }

    /** Makes parts of what the fork has loose now, but for a little of each view. */
    public void flush(Fork fork, Runnable done) {
        flushes.add(new Flush(fork, done));
        work();
    }

    private void net(List<Difference> differences, long mostLooseBytes, Runnable done) {
        List<Difference.Netting> jobs = differences.stream()
                .filter(difference -> difference.looseBytes() > UNFLUSHED_BYTES)
                .map(Difference::startNetting)
                .toList();
        isNetting = true;
        env.offload(() -> jobs.forEach(Difference.Netting::compute), () -> {
            isNetting = false;
            for (Difference.Netting job : jobs) {
                if (job.finish(mostLooseBytes)) {
                    onParts.accept(job.view());
                }
            }
            done.run();
            work();
        });
    }

    private void review() {
        Shard shard = current.get();
        long now = env.nanoTime();
        Set<Part> unfiled = new HashSet<>();
        shard.differences()
                .flatMap(Difference::allParts)
                .flatMap(Part::withSource)
                .forEach(part -> {
                    HistoryFile file = part.file();
                    if (file == null) {
                        unfiled.add(part);
                    } else {
                        files.put(file, now);
                    }
                });
        shard.chores().keepUnfiled(unfiled);
        for (HistoryFile file : List.copyOf(files.keySet())) {
            if (now - files.getOrDefault(file, now) >= HistoryFiles.GRACE_NANOS
                    && !shard.history().isSavingAnyBefore(Long.MAX_VALUE)) {
                file.close();
                files.remove(file);
            }
        }
        if (shard.chores().unfiledBytes() > shard.history().maxBytes() / HistoryFiles.MOST_FILES) {
            file(shard, isDiskFull ? 0 : HistoryFiles.spareBytes(env));
        }
    }

    private record Written(
            @Nullable HistoryFile file, @Nullable DiskException failure) {}

    /** Does nothing unless the disk has so much room to spare. */
    private void file(Shard shard, long spareBytes) {
        if (isFiling) {
            return;
        }
        isFiling = true;
        List<Part> parts = shard.chores().takeUnfiled(MOST_FILE_BYTES);
        Disk disk = env.disk();
        env.offload(() -> tryWrite(disk, parts, spareBytes), written -> {
            isFiling = false;
            isDiskFull = written.failure != null;
            if (written.file != null) {
                files.put(written.file, env.nanoTime());
                for (int i = 0; i < parts.size(); i++) {
                    parts.get(i).moveTo(written.file, i);
                }
                work();
            } else {
                parts.forEach(shard.chores()::file);
                checkRoom(shard, written.failure);
            }
        });
    }

    private static Written tryWrite(Disk disk, List<Part> parts, long spareBytes) {
        try {
            if (disk.freeBytes() < spareBytes) {
                return new Written(null, null);
            }
            List<ViewDelta> deltas =
                    parts.stream().map(part -> new ViewDelta(0, part.rows())).toList();
            return new Written(new HistoryFile(disk, List.of(deltas)), null);
        } catch (DiskException e) {
            return new Written(null, e);
        }
    }

    /** As with its maps, a voter stops if they fit neither in memory nor on disk. */
    private void checkRoom(Shard shard, @Nullable DiskException failure) {
        if (failure != null && shard.chores().unfiledBytes() > Heap.BYTES / 4) {
            throw failure;
        }
        if (failure != null) {
            LOG.warn("A big step stays in memory: {}", failure.getMessage());
        }
    }
}
