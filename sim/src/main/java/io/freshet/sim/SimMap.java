package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.codec.Codec;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.runtime.disk.DiskMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A map on a simulated disk. Its scratch dies with the process, so only its saved form is a file that faults can strike. */
final class SimMap implements DiskMap {
    private static final String FILE = "entries";
    private static final Codec<Saved> SAVED = Codec.of(Saved.class);

    private record Key(long place, byte[] bytes) implements Comparable<Key> {
        static Key firstAt(long place) {
            return new Key(place, new byte[0]);
        }

        @Override
        public int compareTo(Key other) {
            return place != other.place ? Long.compare(place, other.place) : Arrays.compareUnsigned(bytes, other.bytes);
        }
    }

    private record Entry(Key key, byte[] value) {}

    private record Saved(List<Entry> entries) {}

    private record Frozen(NavigableMap<Key, byte[]> entries) implements Snapshot {
        @Override
        public @Nullable Slice get(long place, Slice key) {
            byte[] value = entries.get(new Key(place, key.toBytes()));
            return value == null ? null : Slice.of(value);
        }

        @Override
        public void scan(long from, long to, RowMapView.Visitor visitor) {
            entries.subMap(Key.firstAt(from), Key.firstAt(to))
                    .forEach((key, value) -> visitor.visit(Slice.of(key.bytes), Slice.of(value)));
        }
    }

    /** Replaced, and never changed, once a snapshot may have it. */
    private NavigableMap<Key, byte[]> entries = new TreeMap<>();

    static @Nullable SimMap open(Disk disk, String prefix, List<SavedFile> files) {
        SavedFile saved = files.getFirst();
        if (!disk.exists(prefix + saved.name())) {
            return null;
        }
        try (DiskFile file = disk.open(prefix + saved.name())) {
            byte[] bytes = file.read(0, Math.toIntExact(file.size()));
            if (Hashing.hash(bytes) != saved.checksum()) {
                return null;
            }
            SimMap map = new SimMap();
            SAVED.decode(bytes).entries().forEach(entry -> map.entries.put(entry.key, entry.value));
            return map;
        }
    }

    List<SavedFile> save(Disk disk, String prefix) {
        byte[] bytes = SAVED.encode(new Saved(entries.entrySet().stream()
                .map(entry -> new Entry(entry.getKey(), entry.getValue()))
                .toList()));
        try (DiskFile file = disk.open(prefix + FILE)) {
            file.write(0, ByteBuffer.wrap(bytes));
            file.sync();
        }
        return List.of(new SavedFile(FILE, bytes.length, Hashing.hash(bytes)));
    }

    @Override
    public void write(Consumer<Writer> changes) {
        NavigableMap<Key, byte[]> next = new TreeMap<>(entries);
        Key[] last = {Key.firstAt(-1)};
        changes.accept((place, bytes, value) -> {
            Key key = new Key(place, bytes.toBytes());
            Check.that(last[0].compareTo(key) < 0, "the changes of a map are out of order");
            last[0] = key;
            if (value == null) {
                next.remove(key);
            } else {
                next.put(key, value.toBytes());
            }
        });
        entries = next;
    }

    @Override
    public Snapshot snapshot() {
        return new Frozen(entries);
    }

    @Override
    public DiskMap copy() {
        SimMap copy = new SimMap();
        copy.entries = entries;
        return copy;
    }
}
