package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.codec.Codec;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A map on a simulated disk. Its scratch dies with the process, so only its saved form is a file that faults can strike. */
public final class SimMap implements DiskMap {
    private static final String FILE = "entries";
    private static final Codec<Saved> SAVED = Codec.of(Saved.class);

    private record Saved(Map<byte[], byte[]> entries) {}

    private record Frozen(NavigableMap<byte[], byte[]> entries, SimDisk disk) implements Snapshot {
        @Override
        public byte @Nullable [] get(byte[] key) {
            disk.noteLookup();
            return entries.get(key);
        }

        @Override
        public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
            visit(to == null ? entries.tailMap(from) : entries.subMap(from, to), visitor);
        }

        @Override
        public void scanBack(byte[] before, Visitor visitor) {
            visit(entries.headMap(before, false).descendingMap(), visitor);
        }

        private static void visit(Map<byte[], byte[]> part, Visitor visitor) {
            for (Map.Entry<byte[], byte[]> entry : part.entrySet()) {
                if (!visitor.visit(entry.getKey(), entry.getValue())) {
                    return;
                }
            }
        }
    }

    private final SimDisk disk;

    /** Replaced, and never changed, once a snapshot may have it. */
    private NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

    SimMap(SimDisk disk) {
        this.disk = disk;
    }

    static @Nullable SimMap open(SimDisk disk, String prefix, List<SavedFile> files) {
        SavedFile saved = files.getFirst();
        if (!disk.exists(prefix + saved.name())) {
            return null;
        }
        try (DiskFile file = disk.open(prefix + saved.name())) {
            byte[] bytes = file.read(0, Math.toIntExact(file.size()));
            if (Hashing.hash(bytes) != saved.checksum()) {
                return null;
            }
            SimMap map = new SimMap(disk);
            map.entries.putAll(SAVED.decode(bytes).entries());
            return map;
        }
    }

    List<SavedFile> save(String prefix) {
        byte[] bytes = SAVED.encode(new Saved(entries));
        try (DiskFile file = disk.open(prefix + FILE)) {
            file.write(0, ByteBuffer.wrap(bytes));
            file.sync();
        }
        return List.of(new SavedFile(FILE, bytes.length, Hashing.hash(bytes)));
    }

    @Override
    public void write(Consumer<Writer> changes) {
        NavigableMap<byte[], byte[]> next = new TreeMap<>(entries);
        byte[][] last = {null};
        changes.accept((key, value) -> {
            Check.that(Arrays.compareUnsigned(last[0], key) < 0, "the changes of a map are out of order");
            last[0] = key;
            if (value == null) {
                next.remove(key);
            } else {
                next.put(key, value);
            }
        });
        entries = next;
    }

    @Override
    public Snapshot snapshot() {
        return new Frozen(entries, disk);
    }

    @Override
    public DiskMap copy() {
        SimMap copy = new SimMap(disk);
        copy.entries = entries;
        return copy;
    }
}
