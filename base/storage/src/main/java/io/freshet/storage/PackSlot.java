package io.freshet.storage;

import io.freshet.core.storage.DiskMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One member's part of a {@linkplain Packs pack}, in which each key comes after four bytes of its slot. */
record PackSlot(DiskMap.Snapshot pack, int slot) implements DiskMap.Snapshot {
    private static final byte[] FIRST_KEY = {};

    static DiskMap.Writer writer(DiskMap.Writer pack, int slot) {
        return (key, value) -> pack.write(keyInPack(slot, key), value);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return pack.get(keyInPack(slot, key));
    }

    @Override
    public void scan(byte[] from, byte @Nullable [] to, DiskMap.Visitor visitor) {
        pack.scan(
                keyInPack(slot, from),
                to == null ? keyInPack(slot + 1, FIRST_KEY) : keyInPack(slot, to),
                ownEntries(visitor));
    }

    @Override
    public void scanBack(byte[] before, DiskMap.Visitor visitor) {
        pack.scanBack(keyInPack(slot, before), ownEntries(visitor));
    }

    private DiskMap.Visitor ownEntries(DiskMap.Visitor visitor) {
        return (key, value) -> ByteBuffer.wrap(key).getInt() == slot
                && visitor.visit(Arrays.copyOfRange(key, Integer.BYTES, key.length), value);
    }

    private static byte[] keyInPack(int slot, byte[] key) {
        return ByteBuffer.allocate(Integer.BYTES + key.length)
                .putInt(slot)
                .put(key)
                .array();
    }
}
