package io.freshet.mirror.contents;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.mirror.runs.Run;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One view's rows, as a few runs and the changes that are not sorted yet. A change is only appended. Changes become a run when some
 * have gathered, and runs of like size are merged, so that each row is written a few times however big the view is.
 */
final class RunSet {
    /** So much is sorted or merged on the loop, in about a millisecond. */
    static final long LIGHT_BYTES = 256 << 10;

    /** Changes gather until they have the view's size, within these bounds, or until a read needs them sorted. */
    private static final long LEAST_SORTED_BYTES = 4 << 10;

    private static final long MOST_UNSORTED_BYTES = LIGHT_BYTES / 4 * 3;

    private static final long MOST_SORTED_BY_A_READ = 16 << 10;

    /** A run is merged with those smaller than it when they have so many times its size: while changes come, and once they rest. */
    private static final double BUSY_RATIO = 5;

    private static final double RESTING_RATIO = 1 / 8.0;

    /** A big step's runs are merged only once its subscribers have had their rows. */
    private static final Duration AFTER_A_BIG_STEP = Duration.ofMillis(500);

    private final Env env;
    private final RunMemory memory;
    private final Runnable onProgress;
    private final Unsorted unsorted = new Unsorted();

    /** What other threads are sorting, by the numbers of those jobs. */
    private final Map<Long, List<RowBatch>> sorting = new LinkedHashMap<>();

    /** The runs that other threads are making new ones of. */
    private final Set<Run> reserved = new HashSet<>();

    /** The biggest first. Readers keep the list, so it is replaced and never changed. */
    private List<Run> runs = List.of();

    private List<IndexKey> keys;

    /** Where its runs have gone, and with them the results of the work that was under way. */
    private @Nullable RunSet heir;

    private long sortingBytes;
    private long rowBytes;
    private long sorts;

    /** Readers wait for the sorts up to this one, and not for any that begin later. */
    private long awaitedSort = -1;

    /** Whether it has only pieces so far. If they are a difference's, the rows that they take back are not among them. */
    private boolean isLoading;

    private boolean isReleasing;
    private boolean isTidyDue;
    private boolean isGivenUp;
    private int quietTicks;

    /** @param onProgress told when a reader that had to wait may be able to go on */
    RunSet(Env env, RunMemory memory, List<IndexKey> keys, Runnable onProgress) {
        this.env = env;
        this.memory = memory;
        this.keys = keys;
        this.onProgress = onProgress;
    }

    /**
     * Adds changes, none of them an error.
     *
     * @param moreFollow whether nobody will read before many more have come
     */
    void add(RowBatch changes, boolean moreFollow) {
        if (changes.isEmpty()) {
            return;
        }
        unsorted.add(changes);
        quietTicks = 0;
        isLoading = moreFollow;
        if (unsorted.byteSize() > (moreFollow ? loadedBytes() : gatheredBytes())) {
            tidySoon();
        }
        memory.noteAdded(changes.byteSize());
    }

    /** Not at once, since subscribers get the changes first. */
    private void tidySoon() {
        if (!isTidyDue) {
            isTidyDue = true;
            env.schedule(Duration.ZERO, () -> {
                isTidyDue = false;
                tidy();
            });
        }
    }

    /** Adds runs that others may have too. */
    void addRuns(List<Run> more) {
        if (!more.isEmpty()) {
            setRuns(Stream.concat(runs.stream(), more.stream()).toList());
            quietTicks = 0;
            isLoading = false;
            tidySoon();
        }
    }

    /** Takes over the runs of a set that {@linkplain #isSorted is sorted}, and leaves it empty. It reads no row, and merges none yet. */
    void absorb(RunSet other) {
        Check.that(other.isSorted(), "a set with %d unsorted bytes was absorbed", other.byteSize() - other.rowBytes);
        reserved.addAll(other.reserved);
        isLoading = false;
        // Hundreds of views may do this in one turn, and their subscribers are waiting.
        setRuns(Stream.concat(runs.stream(), other.runs.stream()).toList());
        quietTicks = 0;
        if (keys.stream().allMatch(this::isBuilt)) {
            env.schedule(AFTER_A_BIG_STEP, () -> memory.chores().add(this::tidy));
        } else {
            tidySoon();
        }
        other.reserved.clear();
        other.setRuns(List.of());
        other.heir = this;
    }

    /** Whether all its rows are in runs. */
    boolean isSorted() {
        return unsorted.byteSize() == 0 && sorting.isEmpty();
    }

    /** Changes that add up to all its rows. */
    Changes all() {
        List<RowBatch> loose = new ArrayList<>(unsorted.all());
        sorting.values().forEach(loose::addAll);
        return new Changes(loose, List.of(), runs);
    }

    List<IndexKey> keys() {
        return keys;
    }

    /** Keeps just these indexes, and builds the new ones. */
    void index(List<IndexKey> wanted) {
        keys = wanted;
        runs = runs.stream()
                .map(run -> reserved.contains(run) ? run : run.keeping(wanted))
                .toList();
        tidy();
    }

    boolean isBuilt(IndexKey key) {
        for (Run run : runs) {
            if (!run.has(key)) {
                return false;
            }
        }
        return true;
    }

    /** Gets ready for a read, and says whether that is best made now. */
    boolean settle(Filter filter) {
        if (unsorted.byteSize() > (unsorted.suits(filter) ? LIGHT_BYTES : 0)) {
            sortAll();
            merge();
        }
        if (isReleasing || unsorted.byteSize() + sortingBytes <= LIGHT_BYTES) {
            return true;
        }
        if (awaitedSort < 0) {
            awaitedSort = sorts + Math.ceilDiv(unsorted.byteSize(), memory.sortedBytes());
        }
        return false;
    }

    /** Changes that add up to at least the rows that have the filter's key. */
    Changes candidates(Filter filter) {
        List<RowBatch> loose = new ArrayList<>(1);
        if (unsorted.byteSize() > 0) {
            loose.addAll(unsorted.suits(filter) ? List.of(unsorted.mayPass(filter)) : unsorted.all());
        }
        // Each reader would sort these for itself.
        if (Batches.byteSize(loose) > MOST_SORTED_BY_A_READ && unsorted.byteSize() <= LIGHT_BYTES) {
            sortAll();
            merge();
            loose.clear();
        }
        sorting.values().forEach(loose::addAll);
        return new Changes(loose, List.of(), runs);
    }

    List<Run> runs() {
        return runs;
    }

    long byteSize() {
        return rowBytes + unsorted.byteSize() + sortingBytes;
    }

    long unsortedBytes() {
        return unsorted.byteSize();
    }

    long heapBytes() {
        return unsorted.byteSize()
                + sortingBytes
                + runs.stream().mapToLong(Run::heapBytes).sum();
    }

    long fileBytes() {
        return runs.stream().mapToLong(Run::fileBytes).sum();
    }

    List<Run> idleRuns() {
        return reserved.isEmpty()
                ? runs
                : runs.stream().filter(run -> !reserved.contains(run)).toList();
    }

    void onTick() {
        if (++quietTicks > 1) {
            if (unsorted.byteSize() > LEAST_SORTED_BYTES) {
                sortAll();
            }
            merge();
        }
    }

    /** Does or starts whatever is due. */
    void tidy() {
        if (unsorted.byteSize() > gatheredBytes()) {
            sortAll();
        }
        for (Run run : idleRuns()) {
            if (!keys.stream().allMatch(run::has)) {
                rewrite(RunMemory.Work.INDEX, List.of(run));
            }
        }
        merge();
    }

    /** Does {@link #sortAll} when the loop has time, if it is still wanted then. */
    void sortAllSoon(BooleanSupplier isWanted) {
        memory.chores().add(() -> {
            if (isWanted.getAsBoolean()) {
                sortAll();
            }
        });
    }

    void sortAll() {
        while (unsorted.byteSize() > LIGHT_BYTES && memory.hasThread(RunMemory.Work.SORT, this)) {
            List<RowBatch> batches = unsorted.take(memory.sortedBytes());
            long bytes = Batches.byteSize(batches);
            long number = ++sorts;
            List<IndexKey> wanted = keys;
            sorting.put(number, batches);
            sortingBytes += bytes;
            memory.start(
                    this, RunMemory.Work.SORT, bytes, wanted.size(), space -> Run.of(batches, wanted, space), run -> {
                        sorting.remove(number);
                        sortingBytes -= bytes;
                        replace(List.of(), run);
                    });
        }
        if (unsorted.byteSize() > 0 && unsorted.byteSize() <= LIGHT_BYTES) {
            // Sorting the keys of the rows that remain is cheaper than merging those of all.
            boolean isOutgrown = reserved.isEmpty() && !runs.isEmpty() && rowBytes <= unsorted.byteSize();
            Run sorted = Run.of(unsorted.take(LIGHT_BYTES), isOutgrown ? List.of() : keys, memory.onHeap());
            install(
                    isOutgrown ? runs : List.of(),
                    isOutgrown
                            ? Run.merge(
                                    Stream.concat(runs.stream(), Stream.of(sorted))
                                            .toList(),
                                    keys,
                                    memory.onHeap())
                            : sorted);
        }
    }

    /** There is no room for it. Its rows are still right, but no more work is done on them. */
    void giveUp() {
        if (heir != null) {
            heir.giveUp();
            return;
        }
        isGivenUp = true;
        onProgress.run();
    }

    boolean isGivenUp() {
        return isGivenUp;
    }

    void reserve(List<Run> inputs) {
        reserved.addAll(inputs);
    }

    /** Takes the result of work on another thread. */
    void replace(List<Run> inputs, Run result) {
        if (heir != null) {
            heir.replace(inputs, result);
            return;
        }
        inputs.forEach(reserved::remove);
        install(inputs, result.keeping(keys));
        tidy();
        boolean releases = awaitedSort >= 0
                && (sorts >= awaitedSort || unsorted.byteSize() <= LIGHT_BYTES)
                && sorting.keySet().stream().allMatch(number -> number > awaitedSort);
        awaitedSort = releases ? -1 : awaitedSort;
        isReleasing = releases;
        onProgress.run();
        isReleasing = false;
    }

    /** How much gathers while many more rows follow. Whoever waits for the last of them waits for this much to be sorted. */
    private long loadedBytes() {
        return Math.min(memory.sortedBytes(), Math.max(2 * LIGHT_BYTES, rowBytes / 8));
    }

    private long gatheredBytes() {
        return Math.clamp(rowBytes, LEAST_SORTED_BYTES, MOST_UNSORTED_BYTES);
    }

    private void merge() {
        List<Run> idle = idleRuns();
        long smaller = 0;
        long negative = 0;
        for (Run run : idle) {
            smaller += run.rowBytes();
            negative += run.negativeBytes();
        }
        // Each row that is taken back cancels another, so half of all this is then waste.
        boolean isWasteful = !isLoading && reserved.isEmpty() && 4 * negative >= smaller;
        double ratio = quietTicks > 1 ? RESTING_RATIO : BUSY_RATIO;
        for (int first = 0; first < idle.size() - 1; first++) {
            long own = idle.get(first).rowBytes();
            smaller -= own;
            if (isWasteful || own <= LEAST_SORTED_BYTES || (double) smaller >= ratio * (double) own) {
                rewrite(RunMemory.Work.MERGE, idle.subList(first, idle.size()));
                return;
            }
        }
    }

    private void rewrite(RunMemory.Work kind, List<Run> inputs) {
        List<IndexKey> wanted = keys;
        long bytes = inputs.stream().mapToLong(Run::rowBytes).sum();
        if (bytes <= LIGHT_BYTES) {
            install(inputs, Run.merge(inputs, wanted, memory.onHeap()));
        } else if (memory.hasThread(kind, this)) {
            reserve(inputs);
            memory.start(
                    this,
                    kind,
                    bytes,
                    wanted.size(),
                    space -> Run.merge(inputs, wanted, space),
                    run -> replace(inputs, run));
        }
    }

    private void install(List<Run> inputs, Run result) {
        List<Run> next = new ArrayList<>(runs);
        next.removeAll(inputs);
        if (result.size() > 0) {
            next.add(result);
        }
        setRuns(next);
    }

    private void setRuns(List<Run> all) {
        List<Run> next = new ArrayList<>(all);
        next.sort(Comparator.comparingLong(Run::rowBytes).reversed());
        runs = next;
        rowBytes = next.stream().mapToLong(Run::rowBytes).sum();
    }
}
