package io.freshet.storage;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.DiskException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves maps by how they are used, while a {@link Storage} has room and nothing to do. Those that are only written go to files, and
 * those that are searched come back to the heap. Nothing depends on a move, so one that fails is only put off.
 * {@code journal/tables-in-files.md} has the measurements.
 */
final class Residence {
    private static final Logger LOG = LoggerFactory.getLogger(Residence.class);

    /** After memory was short or the disk has failed, the same may well happen again. */
    private static final long REST_NANOS = Duration.ofSeconds(30).toNanos();

    /** A map with less than this share of the buffer isn't worth a file. */
    private static final int LEAST_SHARE = 16;

    /** Each compaction rewrites a level, so with more on disk the buffer is this share of that. */
    private static final int SHARE_OF_FILES = 32;

    /** The files, and their compaction. */
    private static final int DISK_PER_BYTE = 4;

    private final Env env;
    private final long bufferBytes;

    /** A burst gathers for this long, so the faster changes come, the bigger their files are and the less often they are compacted. */
    private final long gatheringNanos;

    private final List<MapOwner> written = new ArrayList<>();
    private final List<MapOwner> searched = new ArrayList<>();
    private Runnable onFiled = () -> {};
    private long lastWithinBuffer;
    private long restUntil;

    Residence(Env env) {
        this.env = env;
        this.bufferBytes = env.config().get(ClusterSetting.STORAGE_BUFFER_BYTES);
        this.gatheringNanos = env.config().get(ClusterSetting.STORAGE_GATHERING).toNanos();
        this.lastWithinBuffer = env.nanoTime();
        this.restUntil = env.nanoTime();
    }

    void keepInFiles(MapOwner owner) {
        written.add(owner);
    }

    void keepOnHeap(MapOwner owner) {
        searched.add(owner);
    }

    void whenFiled(Runnable action) {
        onFiled = action;
    }

    /** Memory was short. */
    void rest() {
        restUntil = env.nanoTime() + REST_NANOS;
    }

    /**
     * Starts a move if one is due, and says whether it did.
     *
     * @param roomBytes how much more the heap may take
     * @param mayOpenMore whether a map may get its first files
     */
    boolean start(long roomBytes, boolean mayOpenMore, Runnable done) {
        Optional<SpillingMap> leaving = nextToLeave(mayOpenMore);
        Optional<SpillingMap> returning = mapsOf(searched).stream()
                .filter(map -> map.hasOwnFiles() && Layer.heapBytes(map.size(), map.byteSize()) < roomBytes)
                .findFirst();
        if (env.nanoTime() - restUntil < 0 || (leaving.isEmpty() && returning.isEmpty())) {
            return false;
        }
        Consumer<DiskException> failed = failure -> {
            LOG.warn("A table stays where it is for now: {}. Check the disk.", failure.getMessage());
            rest();
            done.run();
        };
        if (returning.isPresent()) {
            returning.get().bringBack(env, done, failed);
        } else {
            Runnable filed = () -> {
                done.run();
                onFiled.run();
            };
            leaving.get().spill(env, filed, failed);
        }
        return true;
    }

    private Optional<SpillingMap> nextToLeave(boolean mayOpenMore) {
        List<SpillingMap> maps = mapsOf(written);
        long onDisk = maps.stream()
                .filter(SpillingMap::hasOwnFiles)
                .mapToLong(SpillingMap::byteSize)
                .sum();
        long allowed = Math.max(bufferBytes, onDisk / SHARE_OF_FILES);
        maps.removeIf(map -> map.heapBytes() <= allowed / LEAST_SHARE || !(mayOpenMore || map.hasOwnFiles()));
        long held = maps.stream().mapToLong(SpillingMap::heapBytes).sum();
        if (held <= allowed) {
            lastWithinBuffer = env.nanoTime();
        }
        if (env.nanoTime() - lastWithinBuffer <= gatheringNanos) {
            return Optional.empty();
        }
        long reserve = env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
        return maps.stream()
                .max(Comparator.comparingLong(SpillingMap::heapBytes))
                .filter(map -> env.disk().freeBytes() - 2 * reserve > DISK_PER_BYTE * map.byteSize());
    }

    private static List<SpillingMap> mapsOf(List<MapOwner> owners) {
        List<SpillingMap> maps = new ArrayList<>();
        owners.forEach(owner -> owner.forEachMap(maps::add));
        return maps;
    }
}
