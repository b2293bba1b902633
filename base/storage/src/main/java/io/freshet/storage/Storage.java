package io.freshet.storage;

import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one loop's maps within {@link Env#mapMemoryBytes}. Past that it spills the biggest, or many small ones together, and at half as
 * much again it holds up whoever writes them. Below that, maps {@linkplain Residence move} only as their owners ask.
 */
public final class Storage {
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** Each map on disk has files and caches of its own, so one under this share of the memory isn't worth them. */
    private static final int LEAST_SPILLED_SHARE = 256;

    /** A {@linkplain SpillingMap#passing passing} map that has this share of the memory spills before any bigger one. */
    private static final int LEAST_PASSING_SHARE = 32;

    /** Once there are this many on disk, only a map of the following share of the memory is. The others go into {@link Packs}. */
    private static final int MANY_ON_DISK = 64;

    private static final int MOST_PACKED_SHARE = 4;

    /** The maps are measured whenever this share of the memory has been written. */
    private static final int MEASURED_SHARE = 32;

    /** Losing less than this, in memory, is not worth a checkpoint. */
    private static final long LEAST_SHRINKAGE_BYTES = 64 << 20;

    /** Once twice the limit is on disk, a lookup would seldom find its row in memory anyway. Then only this much is kept, to gather writes. */
    private static final long WRITE_BUFFER_BYTES = 128 << 20;

    private final Env env;
    private final LongSupplier limit;
    private final List<MapOwner> owners = new ArrayList<>();
    private final List<Runnable> waitingForRoom = new ArrayList<>();
    private final Queue<Runnable> waitingSaves = new ArrayDeque<>();
    private final Packs packs = new Packs();
    private final Residence residence;

    private Set<DiskMap> onDisk = Set.of();
    private Runnable onShrunk = () -> {};

    /** The size of the maps on disk when they were last saved, or the most that it has been if they have not. */
    private long savedBytes;

    /** The most that all maps have held, in memory or on disk, since they last shrank. */
    private long peakBytes;

    private boolean hasSaved;
    private long spilledBytes;
    private long limitBytes;
    private long heapBytes;
    private long unmeasuredBytes;

    /** Whether a spill or a save is under way. */
    private boolean busy;

    public Storage(Env env) {
        this(env, env::mapMemoryBytes);
    }

    /** Storage with a limit of its own. */
    public Storage(Env env, LongSupplier limit) {
        this.env = env;
        this.limit = limit;
        this.residence = new Residence(env);
        this.limitBytes = limit.getAsLong();
        env.every(PERIOD, this::measure);
    }

    /** Looks after this owner's maps until the result is run. */
    public Runnable watch(MapOwner owner) {

        owners.add(owner);
        return () -> owners.remove(owner);
    }

    /** Those of the watched maps that this owner lists are seldom searched, so they go to files even while there is room. */
    public void keepInFiles(MapOwner owner) {
        residence.keepInFiles(owner);
    }

    /** Those that this one lists are searched all the time, and never drained. They come back from their files when there is room. */
    public void keepOnHeap(MapOwner owner) {
        residence.keepOnHeap(owner);
    }

    /** Says when half of what was saved or held has gone, so that only another checkpoint would free its files. */
    public void whenShrunk(Runnable action) {
        onShrunk = action;
    }

    /** Says when a map has {@linkplain #keepInFiles gone to its files}, so that a checkpoint now has little to write. */
    public void whenFiled(Runnable action) {
        residence.whenFiled(action);
    }

    /** To be told of about how much has been put into the maps. */
    public void noteWritten(long bytes) {
        unmeasuredBytes += bytes;
        if (unmeasuredBytes > limitBytes / MEASURED_SHARE) {
            measure();
        }
    }

    /** Whether writers may go on, or should wait for the disk. */
    public boolean hasRoom() {
        return !busy || heapBytes <= limitBytes + limitBytes / 2;
    }

    /** Whether a writer that can wait may go on, without bringing the others close to having to. */
    public boolean hasRoomToSpare() {
        return !busy || heapBytes <= bytesWithoutSpare();
    }

    private long bytesWithoutSpare() {
        return limitBytes + limitBytes / 4;
    }

    private long bytesBeforeSpill() {
        return owners.stream().anyMatch(MapOwner::isReplacingMaps) ? bytesWithoutSpare() : limitBytes;
    }

    /** About how much more the maps may take before one spills or, if one is spilling, before writers wait. */
    public long roomBytes() {
        return Math.max(0, (busy ? limitBytes + limitBytes / 2 : limitBytes) - heapBytes);
    }

    /** Runs the action once there is room, which may be at once. */
    public void whenRoom(Runnable action) {
        if (hasRoom()) {
            action.run();
        } else {
            waitingForRoom.add(action);
        }
    }

    /** Runs the action once there is {@linkplain #hasRoomToSpare room to spare}, which may be at once. */
    public void whenRoomToSpare(Runnable action) {
        if (hasRoomToSpare()) {
            action.run();
        } else {
            waitingForRoom.add(() -> whenRoomToSpare(action));
        }
    }

    /**
     * Saves maps on disk for images that were taken in this turn of the loop. No later spill reaches them first.
     *
     * @param prefixOf where each map's files go, by its index
     */
    public void save(List<DiskMap> maps, IntFunction<String> prefixOf, Consumer<List<List<DiskMap.SavedFile>>> done) {
        Disk disk = env.disk();
        waitingSaves.add(() -> env.<List<List<DiskMap.SavedFile>>>offload(
                () -> IntStream.range(0, maps.size())
                        .mapToObj(index -> disk.saveMap(maps.get(index), prefixOf.apply(index)))
                        .toList(),
                files -> {
                    onIdle();
                    done.accept(files);
                }));
        savedBytes = 0;
        measure();
        savedBytes = spilledBytes;
        hasSaved = true;
    }

    private void onIdle() {
        busy = false;
        measure();
        if (hasRoom()) {
            List<Runnable> waiting = List.copyOf(waitingForRoom);
            waitingForRoom.clear();
            waiting.forEach(Runnable::run);
        }
    }

    private void measure() {
        Census census = new Census();
        owners.forEach(owner -> owner.forEachMap(census));
        long allowed = limit.getAsLong();
        limitBytes = Math.clamp(
                allowed - (census.spilledBytes - census.passingSpilledBytes) / 2,
                Math.min(allowed, WRITE_BUFFER_BYTES),
                allowed);
        heapBytes = census.heapBytes;
        unmeasuredBytes = 0;
        if (!census.onDisk.containsAll(onDisk)) {
            env.disk().reclaimMaps();
        }
        onDisk = census.onDisk;
        spilledBytes = census.spilledBytes;
        peakBytes = Math.max(peakBytes, census.bytes);
        if (spilledBytes < savedBytes / 2 || peakBytes - census.bytes > Math.max(census.bytes, LEAST_SHRINKAGE_BYTES)) {
            savedBytes = spilledBytes;
            peakBytes = census.bytes;
            env.execute(onShrunk);
        } else if (!hasSaved) {
            savedBytes = Math.max(savedBytes, spilledBytes);
        }
        if (busy) {
            return;
        }
        if (!waitingSaves.isEmpty()) {
            busy = true;
            waitingSaves.remove().run();
        } else if (heapBytes > bytesBeforeSpill() && census.biggest != null) {
            residence.rest();
            spill(census, census.biggest);
        } else {
            pack(packs.stragglers(census.packable));
            busy = busy
                    || residence.start(allowed - allowed / 4 - heapBytes, onDisk.size() < MANY_ON_DISK, this::onIdle);
        }
    }

    private boolean isWorthFiles(Census census) {
        return census.biggestBytes > limitBytes / LEAST_SPILLED_SHARE;
    }

    private void spill(Census census, SpillingMap biggest) {
        SpillingMap passing = census.biggestPassing;
        if (passing != null && passing.heapBytes() > limitBytes / LEAST_PASSING_SHARE && onDisk.size() < MANY_ON_DISK) {
            busy = true;
            passing.spill(env, this::onIdle, failure -> onUnwritten(List.of(passing), failure));
        } else if (biggest.hasOwnFiles()
                || !fitsAPack(biggest)
                || (isWorthFiles(census) && onDisk.size() < MANY_ON_DISK)) {
            busy = true;
            biggest.spill(env, this::onIdle, failure -> onUnwritten(List.of(biggest), failure));
        } else {
            List<SpillingMap> stragglers = packs.stragglers(census.packable);
            pack(
                    stragglers.isEmpty()
                            ? census.packable.stream()
                                    .filter(map -> map.heapBytes() > 0 && fitsAPack(map))
                                    .toList()
                            : stragglers);
        }
    }

    private boolean fitsAPack(SpillingMap map) {
        return map.byteSize() < limitBytes / MOST_PACKED_SHARE;
    }

    private void pack(List<SpillingMap> candidates) {
        if (!candidates.isEmpty()) {
            busy = true;
            List<SpillingMap> chosen = Packs.choose(candidates, limitBytes);
            Packs.spill(env, chosen, this::onIdle, failure -> onUnwritten(chosen, failure));
        }
    }

    /** Without the biggest, the others may fit in memory. */
    private void onUnwritten(List<SpillingMap> maps, DiskException failure) {
        SpillingMap biggest = Collections.max(maps, Comparator.comparingLong(SpillingMap::heapBytes));
        owners.stream()
                .filter(owner -> owner.owns(biggest))
                .findFirst()
                .ifPresent(owner -> owner.giveUp(biggest, failure));
        env.disk().reclaimMaps();
        onIdle();
    }

    private static final class Census implements Consumer<SpillingMap> {
        final Set<DiskMap> onDisk = new HashSet<>();

        /** The maps that have no files of their own, and aren't empty. */
        final List<SpillingMap> packable = new ArrayList<>();

        long bytes;
        long heapBytes;
        long spilledBytes;
        long biggestBytes;

        @Nullable
        SpillingMap biggest;

        @Nullable
        SpillingMap biggestPassing;

        long passingSpilledBytes;

        @Override
        public void accept(SpillingMap map) {
            bytes += map.byteSize();
            long inMemory = map.heapBytes();
            heapBytes += inMemory;
            if (inMemory > biggestBytes) {
                biggest = map;
                biggestBytes = inMemory;
            }
            if (map.isPassing() && (biggestPassing == null || inMemory > biggestPassing.heapBytes())) {
                biggestPassing = map;
            }
            DiskMap spilled = map.onDisk();
            boolean ownsFiles = true;
            if (!map.hasOwnFiles() && (spilled != null || inMemory > 0)) {
                ownsFiles = false;
                packable.add(map);
            }
            if (spilled != null && (onDisk.add(spilled) || !ownsFiles)) {
                spilledBytes += map.byteSize();
                passingSpilledBytes += map.isPassing() ? map.byteSize() : 0;
            }
        }
    }
}
