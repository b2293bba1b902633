package io.freshet.storage;

import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The part of a map that is on disk, as it was at one time. There a key comes after four bytes of its place. */
public final class Spilled {
    private static final int PAGE_ENTRIES = 512;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int RECENT_READS = 256;
    private static final int RECENT_READS_IN_A_PACK = 2;
    private static final int MAX_RECENT_BYTES = 1 << 10;

    /** A map on disk. Once two forks lie on it, neither may write it: each takes a copy when it next spills. */
    static final class Files {
        final DiskMap map;

        /** Null unless the map is a {@linkplain Packs pack}, which nobody writes. */
        final @Nullable Integer slot;

        boolean shared;

        Files(DiskMap map, @Nullable Integer slot) {
            this.slot = slot;
            this.map = map;
        }
    }

    record Read(Slice key, @Nullable Slice value) {
        boolean isShort() {
            return key.length() + (value == null ? 0 : value.length()) <= MAX_RECENT_BYTES;
        }
    }

    private final Files files;
    private final long size;
    private final long byteSize;
    private final DiskMap.Snapshot entries;

    /** No key on disk has a higher rank. New keys mostly do, so looking for a duplicate of one reads nothing. */
    private final long ceiling;

    /** How many places hold a page's worth of entries. */
    private final long pageWidth;

    /** A change reads its key several times on its way. Threads may race here, since a record is safe to publish so. */
    private final @Nullable Read[] recent;

    /** The files as they are now, which hold about so many entries and bytes. */
    Spilled(Files files, long size, long byteSize, long ceiling) {
        long pages = Math.max(size / PAGE_ENTRIES, Math.min(2 * size, byteSize / PAGE_BYTES));
        this.files = files;
        this.size = size;
        this.byteSize = byteSize;
        this.ceiling = ceiling;
        this.entries = files.slot == null ? files.map.snapshot() : new PackSlot(files.map.snapshot(), files.slot);
        this.recent = new Read[files.slot == null ? RECENT_READS : RECENT_READS_IN_A_PACK];
        this.pageWidth = Math.max(1, RowMapView.END / Long.highestOneBit(2 * pages + 1));
    }

    static byte[] keyOnDisk(long place, Slice key) {
        return ByteBuffer.allocate(Integer.BYTES + key.length())
                .putInt((int) place)
                .put(key.data(), key.offset(), key.length())
                .array();
    }

    /** A number that rises with a key's first value, as serial numbers, times and time-ordered UUIDs do. */
    static long rankOf(Slice key) {
        byte[] data = key.data();
        int end = key.offset() + key.length();
        if (!key.isEmpty()
                && RowFormat.tag(data, key.offset()) == RowFormat.WORD
                && RowFormat.skip(data, key.offset()) <= end) {
            return RowFormat.word(data, key.offset());
        }
        long firstBytes = 0;
        for (int at = key.offset(); at < key.offset() + Long.BYTES; at++) {
            firstBytes = firstBytes << Byte.SIZE | (at < end ? data[at] & 0xFF : 0);
        }
        return firstBytes >>> 1;
    }

    long ceiling() {
        return ceiling;
    }

    Files files() {
        return files;
    }

    long pageEnd(long place) {
        return (place | (pageWidth - 1)) + 1;
    }

    @Nullable
    Slice get(Slice key) {
        if (!mayHave(key)) {
            return null;
        }
        long place = key.place();
        Read last = recent[slotOf(place)];
        if (last != null && last.key.equals(key)) {
            return last.value;
        }
        Read read = read(place, key);
        if (read.isShort()) {
            remember(place, read);
        }
        return read.value;
    }

    boolean mayHave(Slice key) {
        return rankOf(key) <= ceiling;
    }

    Read read(long place, Slice key) {
        byte[] onDisk = keyOnDisk(place, key);
        byte[] found = entries.get(onDisk);
        return new Read(keyIn(onDisk), found == null ? null : Slice.of(found));
    }

    void remember(long place, Read read) {
        recent[slotOf(place)] = read;
    }

    private int slotOf(long place) {
        return (int) place & (recent.length - 1);
    }

    /** About how many entries there are. */
    public long size() {
        return size;
    }

    /** About how long their keys and values are together. */
    public long byteSize() {
        return byteSize;
    }

    /** As {@link RowMapView#scan}. */
    public void scan(long from, long to, RowMapView.Visitor visitor) {
        entries.scan(
                keyOnDisk(from, Slice.EMPTY),
                to == RowMapView.END ? null : keyOnDisk(to, Slice.EMPTY),
                (key, value) -> {
                    visitor.visit(keyIn(key), Slice.of(value));
                    return true;
                });
    }

    private static Slice keyIn(byte[] onDisk) {
        return new Slice(onDisk, Integer.BYTES, onDisk.length - Integer.BYTES);
    }
}
