package io.freshet.mirror.contents;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.mirror.runs.Run;
import io.freshet.mirror.runs.Space;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps the rows of one loop's views within a limit, and shares the threads that sort and merge them. Past the limit the biggest runs
 * move to a file, and at half as much again whoever adds rows has to wait. A view whose rows the disk refuses is given up.
 */
public final class RunMemory {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** The views are measured whenever this share of the limit has arrived. */
    private static final int MEASURED_SHARE = 16;

    /** A file takes at least this share of the limit, so that there are few even for thousands of small views. */
    private static final int FILE_SHARE = 8;

    /** Only the collector frees a file, and less than this is not worth asking it. */
    private static final long LEAST_RECLAIMED_BYTES = 32 << 20;

    /** Each has threads of its own, so that what readers wait for never waits for a long merge. */
    enum Work {
        SORT,
        INDEX,
        MERGE
    }

    private record Owned(RunSet owner, Run run) {}

    private final Env env;
    private final long limitBytes;
    private final Supplier<List<ViewContents>> views;
    private final int mostAtOnce;
    private final Map<Work, Integer> running = new EnumMap<>(Work.class);
    private final Set<RunSet> waitingForThread = new LinkedHashSet<>();
    private final List<Runnable> waitingForRoom = new ArrayList<>();
    private final Chores chores;
    private long heapBytes;
    private long unmeasuredBytes;

    /** For the results of the work that is under way. */
    private long reservedBytes;

    /** Of the files that are in use, or have been since the collector was last asked. */
    private long fileBytes;

    private boolean isSpilling;

    /** @param views those that are no longer listed need no closing */
    public RunMemory(Env env, long limitBytes, Supplier<List<ViewContents>> views) {
        this.env = env;
        this.limitBytes = limitBytes;
        this.views = views;
        this.chores = new Chores(env);
        this.mostAtOnce = Math.clamp(env.pool().threads() / 2, 2, 8);
        env.every(PERIOD, () -> {
            views.get().forEach(view -> view.runs().onTick());
            measure();
        });
    }

    /** Whether rows may be added, or should wait for the disk. */
    public boolean hasRoom() {
        return heapBytes <= limitBytes + limitBytes / 2 || (!isSpilling && reservedBytes == 0);
    }

    /** Whether rows that nobody awaits yet may be added: there is a thread to sort them, and they would not make others wait for the disk. */
    public boolean hasRoomToSpare() {
        return running.getOrDefault(Work.SORT, 0) < mostAtOnce
                && chores.isEmpty()
                && (heapBytes <= limitBytes + limitBytes / 8 || (!isSpilling && reservedBytes == 0));
    }

    /** Runs the action once there is room, which may be at once. */
    public void whenRoom(Runnable action) {
        if (hasRoom()) {
            action.run();
        } else {
            waitingForRoom.add(action);
        }
    }

    Chores chores() {
        return chores;
    }

    void noteAdded(long bytes) {
        unmeasuredBytes += bytes;
        if (unmeasuredBytes > limitBytes / MEASURED_SHARE) {
            measure();
        }
    }

    /** For work that is light enough for the loop. */
    Space onHeap() {
        return new Space(env, Long.MAX_VALUE);
    }

    /** How much is sorted at a time. */
    long sortedBytes() {
        return new Space(env, limitBytes / FILE_SHARE).sortedBytes();
    }

    /** Whether such work may start. If not, the set is told to tidy when that may have changed. */
    boolean hasThread(Work kind, RunSet asker) {
        if (asker.isGivenUp()) {
            return false;
        }
        if (running.getOrDefault(kind, 0) < mostAtOnce) {
            return true;
        }
        waitingForThread.add(asker);
        return false;
    }

    /** Makes a run off the loop, in files if there is no room for about so many bytes of rows more. Each index may take as much again. */
    void start(RunSet owner, Work kind, long bytes, int indexes, Function<Space, Run> work, Consumer<Run> done) {
        boolean fits = heapBytes + reservedBytes + bytes <= limitBytes;
        Space space = new Space(env, fits ? limitBytes / 2 : limitBytes / FILE_SHARE);
        long reserved = Math.min(bytes * (1 + indexes), space.mostHeapBytes());
        reservedBytes += reserved;
        running.merge(kind, 1, Integer::sum);
        Consumer<Optional<Run>> finish = made -> {
            reservedBytes -= reserved;
            running.merge(kind, -1, Integer::sum);
            if (made.isPresent()) {
                fileBytes += kind == Work.INDEX ? 0 : made.get().fileBytes();
                // Its indexes would otherwise go uncounted until the views are next measured.
                heapBytes += Math.max(0, made.get().heapBytes() - bytes);
                done.accept(made.get());
            } else {
                giveUp(owner);
            }
            onProgress();
        };
        if (kind == Work.MERGE) {
            env.offloadBulk(() -> ifRoom(() -> work.apply(space)), finish);
        } else {
            env.offload(() -> ifRoom(() -> work.apply(space)), finish);
        }
    }

    private static <T> Optional<T> ifRoom(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (SqlException e) {
            if (e.state() != SqlState.DISK_FULL) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private void giveUp(RunSet set) {
        set.giveUp();
        env.disk().reclaimMaps();
    }

    private void onProgress() {
        List<RunSet> sets = List.copyOf(waitingForThread);
        waitingForThread.clear();
        sets.forEach(RunSet::tidy);
        if (heapBytes > limitBytes) {
            measure();
        }
        if (hasRoom()) {
            List<Runnable> waiting = List.copyOf(waitingForRoom);
            waitingForRoom.clear();
            waiting.forEach(Runnable::run);
        }
    }

    private void measure() {
        unmeasuredBytes = 0;
        List<RunSet> sets = views.get().stream().map(ViewContents::runs).toList();
        heapBytes = sets.stream().mapToLong(RunSet::heapBytes).sum();
        long usedFileBytes = sets.stream().mapToLong(RunSet::fileBytes).sum();
        if (fileBytes - usedFileBytes > Math.max(LEAST_RECLAIMED_BYTES, usedFileBytes / 2)) {
            fileBytes = usedFileBytes;
            env.disk().reclaimMaps();
        }
        if (heapBytes > limitBytes && !isSpilling) {
            if (sets.stream().mapToLong(RunSet::unsortedBytes).sum() > limitBytes / 2) {
                sets.forEach(RunSet::sortAll);
            }
            spill(sets);
        }
    }

    private void spill(List<RunSet> sets) {
        List<Owned> biggestFirst = sets.stream()
                .flatMap(set -> set.idleRuns().stream().map(run -> new Owned(set, run)))
                .filter(owned -> owned.run.heapBytes() > 0)
                .sorted(Comparator.comparingLong((Owned owned) -> -owned.run.heapBytes()))
                .toList();
        long wanted = heapBytes - limitBytes + limitBytes / FILE_SHARE;
        long bytes = 0;
        int count = 0;
        while (count < biggestFirst.size() && bytes < wanted) {
            bytes += biggestFirst.get(count++).run.heapBytes();
        }
        // The rest is being sorted or merged, and will be measured again when that ends.
        if (bytes < limitBytes / FILE_SHARE || count == 0) {
            return;
        }
        List<Owned> chosen = biggestFirst.subList(0, count);
        List<Run> runs = chosen.stream().map(Owned::run).toList();
        chosen.forEach(owned -> owned.owner.reserve(List.of(owned.run)));
        isSpilling = true;
        env.<Optional<List<Run>>>offload(() -> ifRoom(() -> Run.spill(runs, onHeap())), spilled -> {
            isSpilling = false;
            if (spilled.isEmpty()) {
                giveUp(Collections.max(sets, Comparator.comparingLong(RunSet::heapBytes)));
            }
            List<Run> results = spilled.orElse(runs);
            for (int i = 0; i < runs.size(); i++) {
                fileBytes += results.get(i).fileBytes() - runs.get(i).fileBytes();
                chosen.get(i).owner.replace(List.of(runs.get(i)), results.get(i));
            }
            onProgress();
        });
    }
}
