package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's simulated folder. Replace its contents only while the node is not running. */
public final class SimDisk implements Disk {
    private final SplittableRandom random;
    private final LongSupplier wallMicros;
    private final TreeMap<String, Long> written = new TreeMap<>();
    private final TreeMap<String, SimFile> files = new TreeMap<>();
    private final List<SimScratchFile> scratch = new ArrayList<>();
    private long capacity = 1L << 40;
    private boolean isScratchFull;
    private final BooleanSupplier isOnLoop;
    private boolean refusesMaps;
    private int mapsRefused;
    private long lookupsOnLoops;
    private long syncNanos;
    private long syncedNanos;

    /** What a disk held at one time. */
    public static final class Copy {
        private final TreeMap<String, SimFile> files = new TreeMap<>();

        private Copy() {}
    }

    SimDisk(SplittableRandom random, LongSupplier wallMicros, BooleanSupplier isOnLoop) {
        this.isOnLoop = isOnLoop;
        this.wallMicros = wallMicros;
        this.random = random;
    }

    /** Deletes everything. */
    public void wipe() {
        files.clear();
    }

    /** Copies everything, synced or not. */
    public Copy copy() {
        Copy copy = new Copy();
        files.forEach((path, file) -> copy.files.put(path, file.copy()));
        return copy;
    }

    /** Replaces everything with an earlier copy. */
    public void restore(Copy copy) {
        files.clear();
        copy.files.forEach((path, file) -> files.put(path, file.copy()));
    }

    /** Flips one bit in one of the files whose path starts with the prefix, if any has contents. */
    public void flipBit(String prefix) {
        List<SimFile> candidates = files.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
                .filter(file -> file.size() > 0)
                .toList();
        if (!candidates.isEmpty()) {
            candidates.get(random.nextInt(candidates.size())).flipBit(random);
        }
    }

    /** Changes bytes all over the scratch files that have been made on it. */
    public void spoilScratchFiles() {
        scratch.forEach(SimScratchFile::spoil);
    }

    void setSyncTime(Duration each) {
        syncNanos = each.toNanos();
    }

    /** How long all syncs have taken, beyond the time of any offloaded work. */
    long syncedNanos() {
        return syncedNanos;
    }

    /** Sets the disk's size. A write that would pass it is cut short and fails. */
    public void setCapacity(long bytes) {
        capacity = bytes;
    }

    /** Scratch files don't count toward the capacity. */
    public void setScratchFull(boolean isFull) {
        isScratchFull = isFull;
    }

    /** Nor do maps. */
    public void refuseMaps() {
        refusesMaps = true;
    }

    /** How many lookups in its maps a loop has had to wait for. */
    public long lookupsOnLoops() {
        return lookupsOnLoops;
    }

    void noteLookup() {
        lookupsOnLoops += isOnLoop.getAsBoolean() ? 1 : 0;
    }

    public int mapsRefused() {
        return mapsRefused;
    }

    /** The size of all files together. */
    public long usedBytes() {
        return files.values().stream().mapToLong(SimFile::size).sum();
    }

    @Override
    public DiskFile open(String path) {
        return new Handle(path, files.computeIfAbsent(path, _ -> new SimFile()));
    }

    @Override
    public boolean exists(String path) {
        return files.containsKey(path);
    }

    @Override
    public long writtenMicros(String path) {
        return written.getOrDefault(path, 0L);
    }

    @Override
    public List<String> list(String folder) {
        String prefix = folder.isEmpty() ? "" : folder + "/";
        return files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                .map(path -> path.substring(prefix.length()))
                .filter(name -> !name.contains("/"))
                .toList();
    }

    @Override
    public void rename(String from, String to) {
        files.put(to, Check.notNull(files.remove(from), from));
    }

    @Override
    public void delete(String path) {
        files.remove(path);
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacity - usedBytes());
    }

    @Override
    public DiskMap newMap() {
        if (refusesMaps) {
            mapsRefused++;
            throw new DiskException("cannot create a map: No space left on device", null);
        }
        return new SimMap(this);
    }

    @Override
    public List<DiskMap.SavedFile> saveMap(DiskMap map, String prefix) {
        return ((SimMap) map).save(prefix);
    }

    @Override
    public @Nullable DiskMap openMap(String prefix, List<DiskMap.SavedFile> saved) {
        return SimMap.open(this, prefix, saved);
    }

    @Override
    public void reclaimMaps() {}

    @Override
    public ScratchFile newFile() {
        if (isScratchFull) {
            throw new DiskException("cannot create a scratch file: No space left on device", null);
        }
        scratch.removeIf(SimScratchFile::isClosed);
        scratch.add(new SimScratchFile());
        return scratch.getLast();
    }

    @Override
    public void saveFile(ScratchFile file, String path) {
        ((SimScratchFile) file).save(this, path);
    }

    @Override
    public ScratchFile openFile(String path) {
        return SimScratchFile.open(this, path);
    }

    void losePower() {
        files.values().forEach(file -> file.losePower(random));
    }

    private final class Handle implements DiskFile {
        private final String path;
        private final SimFile file;
        private boolean closed;

        Handle(String path, SimFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long size() {
            return file().size();
        }

        @Override
        public byte[] read(long position, int length) {
            return file().read(Math.toIntExact(position), length);
        }

        @Override
        public void write(long position, ByteBuffer bytes) {
            Check.that(position <= size(), "a write at %d leaves a hole in %s", position, path);
            long room = size() - position + freeBytes();
            byte[] fitting = new byte[(int) Math.min(bytes.remaining(), room)];
            bytes.get(fitting);
            file.write(Math.toIntExact(position), fitting);
            written.put(path, wallMicros.getAsLong());
            if (bytes.hasRemaining()) {
                throw new DiskException("cannot write " + path + ": No space left on device", null);
            }
        }

        @Override
        public void truncate(long size) {
            file().truncate(Math.toIntExact(size));
            written.put(path, wallMicros.getAsLong());
        }

        @Override
        public void sync() {
            file().sync();
            syncedNanos += syncNanos;
        }

        @Override
        public void close() {
            closed = true;
        }

        private SimFile file() {
            Check.that(!closed, "%s is closed", path);
            return file;
        }
    }
}
