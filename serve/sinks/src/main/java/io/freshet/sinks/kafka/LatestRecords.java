package io.freshet.sinks.kafka;

import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Scratch;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A digest of the value that a topic has for each key, in each partition. Past a few megabytes it is kept on disk. */
final class LatestRecords {
    private static final int MEMORY_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 96;
    private static final byte[] ABSENT = {};

    private final Scratch scratch;
    private final NavigableMap<byte[], byte[]> recent = new TreeMap<>(Arrays::compareUnsigned);
    private long recentBytes;
    private @Nullable DiskMap disk;
    private DiskMap.@Nullable Snapshot spilled;

    LatestRecords(Scratch scratch) {
        this.scratch = scratch;
    }

    /** A null value deletes. */
    void put(int partition, byte[] key, byte @Nullable [] value) {
        set(entryOf(partition, key), value == null ? ABSENT : digest(value));
    }

    /** Forgets a key, and says whether it had this value. */
    boolean remove(int partition, byte[] key, byte[] value) {
        byte[] held = take(partition, key);
        return held.length > 0 && Arrays.equals(held, digest(value));
    }

    /** Forgets a key, and says whether it had any value. */
    boolean forget(int partition, byte[] key) {
        return take(partition, key).length > 0;
    }

    private byte[] take(int partition, byte[] key) {
        byte[] entry = entryOf(partition, key);
        byte[] held = recent.get(entry);
        if (held == null && spilled != null) {
            held = spilled.get(entry);
        }
        if (held == null) {
            return ABSENT;
        }
        set(entry, ABSENT);
        return held;
    }

    /** Visits each key that is left, with its partition. */
    void forEach(ObjIntConsumer<byte[]> visitor) {
        DiskMap.Visitor present = (entry, digest) -> {
            if (digest.length > 0) {
                visitor.accept(
                        Arrays.copyOfRange(entry, Integer.BYTES, entry.length),
                        ByteBuffer.wrap(entry).getInt());
            }
            return true;
        };
        if (disk == null) {
            recent.forEach(present::visit);
        } else {
            spill().scan(ABSENT, null, present);
        }
    }

    private void set(byte[] entry, byte[] digest) {
        if (recent.put(entry, digest) == null) {
            recentBytes += entry.length + ENTRY_OVERHEAD_BYTES;
        }
        if (recentBytes > MEMORY_BYTES) {
            spilled = spill();
        }
    }

    private DiskMap.Snapshot spill() {
        disk = disk == null ? scratch.newMap() : disk;
        disk.write(
                writer -> recent.forEach((entry, digest) -> writer.write(entry, digest.length == 0 ? null : digest)));
        recent.clear();
        recentBytes = 0;
        return disk.snapshot();
    }

    private static byte[] entryOf(int partition, byte[] key) {
        return ByteBuffer.allocate(Integer.BYTES + key.length)
                .putInt(partition)
                .put(key)
                .array();
    }

    private static byte[] digest(byte[] value) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(value);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}
