package io.freshet.store.shard;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the older steps of a voter's history off the heap. Hardly any is read again, and they would be most of its memory.
 * While the disk is short of room they stay where they are.
 */
public final class HistoryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    static final int MOST_FILES = 64;

    /** Mirrors that keep up have had a step by then. */
    private static final Duration HEAP_AGE = Duration.ofSeconds(3);

    /** A mirror that is being sent steps which have just expired has this long to take them. */
    static final long GRACE_NANOS = Duration.ofSeconds(20).toNanos();

    /** A smaller step would leave nearly as much behind on the heap. */
    private static final long LEAST_STEP_BYTES = 1000;

    /** Some steps of one history, which all have numbers below {@code end}. */
    private static final class Batch {
        final History history;
        final List<AppliedStep> steps = new ArrayList<>();
        long end;
        long bytes;
        long wantedNanos;

        Batch(History history, long start) {
            this.history = history;
            this.end = start;
        }
    }

    private final Env env;
    private final Supplier<Shard> current;
    private final Map<HistoryFile, Batch> filed = new LinkedHashMap<>();
    private Batch gathered;
    private boolean busy;
    private long fileBytes;

    /** @param current changes when the voter loads a checkpoint */
    public HistoryFiles(Env env, Supplier<Shard> current) {
        this.env = env;
        this.current = current;
        this.gathered = new Batch(current.get().history(), 0);
    }

    public void start() {
        env.metrics().gauge("freshet.store.history.filed.bytes", this, files -> files.fileBytes);
        env.every(PERIOD, () -> {
            new LinkedHashMap<>(filed).forEach(this::review);
            gather(current.get().history());
            if (!busy && gathered.bytes > gathered.history.maxBytes() / MOST_FILES) {
                write(gathered);
                gathered = new Batch(gathered.history, gathered.end);
            }
        });
    }

    private void gather(History history) {
        if (!isKept(gathered)) {
            gathered = new Batch(history, history.evicted());
        }
        for (AppliedStep step; (step = history.ifOlderThan(HEAP_AGE, gathered.end)) != null; gathered.end++) {
            if (!step.hasDifferences() && step.byteSize() >= LEAST_STEP_BYTES) {
                gathered.steps.add(step);
                gathered.bytes += step.byteSize();
            }
        }
    }

    private boolean isKept(Batch batch) {
        return batch.history.equals(current.get().history()) && batch.end > batch.history.evicted();
    }

    private void write(Batch batch) {
        busy = true;
        Disk disk = env.disk();
        long needed = batch.bytes + spareBytes(env);
        env.<Optional<HistoryFile>>offload(() -> tryWrite(disk, batch.steps, needed), written -> {
            busy = false;
            written.ifPresent(file -> {
                for (int i = 0; i < batch.steps.size(); i++) {
                    batch.steps.get(i).moveTo(file.rowsOf(i));
                }
                batch.wantedNanos = env.nanoTime();
                fileBytes += file.byteSize();
                filed.put(file, batch);
            });
        });
    }

    /** What must stay free of the disk, while rows could as well stay on the heap. */
    static long spareBytes(Env env) {
        return 4 * env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
    }

    private static Optional<HistoryFile> tryWrite(Disk disk, List<AppliedStep> steps, long neededBytes) {
        try {
            return disk.freeBytes() < neededBytes
                    ? Optional.empty()
                    : Optional.of(new HistoryFile(
                            disk, steps.stream().map(AppliedStep::deltas).toList()));
        } catch (DiskException e) {
            LOG.warn("The views' history stays in memory: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private void review(HistoryFile file, Batch batch) {
        if (isKept(batch) && !batch.steps.isEmpty()) {
            batch.wantedNanos = env.nanoTime();
            ViewDirectory views = current.get().directory();
            if (!busy && file.bytesOf(view -> views.find(view) != null) < file.byteSize() / 4) {
                takeBack(batch, views);
            }
        } else if (!busy
                && env.nanoTime() - batch.wantedNanos >= GRACE_NANOS
                && !batch.history.isSavingAnyBefore(batch.end)) {
            file.close();
            fileBytes -= file.byteSize();
            filed.remove(file);
        }
    }

    /** Brings back the little that is left of steps whose other views have been dropped, so that their file can go. */
    private void takeBack(Batch batch, ViewDirectory views) {
        busy = true;
        LongSet left = LongOpenHashSet.toSet(views.all().stream().mapToLong(StoredView::id));
        env.offload(() -> batch.steps.forEach(step -> step.keepOnHeap(left::contains)), () -> {
            busy = false;
            batch.steps.clear();
        });
    }
}
