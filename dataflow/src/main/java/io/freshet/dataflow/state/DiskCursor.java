package io.freshet.dataflow.state;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.DiskMap;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over counts on disk, which moves only in the direction of its last search. It reads ahead by a page that
 * grows, since most searches want an entry or two and some want millions.
 */
final class DiskCursor implements SortedBag.Cursor {
    private static final int FIRST_PAGE = 3;
    private static final int MAX_PAGE = 512;
    private static final int MAX_PAGE_BYTES = 256 << 10;

    private final DiskMap.Snapshot entries;
    private final List<byte[]> keys = new ArrayList<>();
    private final LongArrayList counts = new LongArrayList();
    private int wanted;
    private long bytes;
    private boolean exhausted;
    private int at;

    DiskCursor(DiskMap.Snapshot entries) {
        this.entries = entries;
    }

    static long countOf(byte @Nullable [] value) {
        return value == null ? 0 : RowFormat.word(value, 0);
    }

    static byte @Nullable [] valueOf(long count) {
        return count == 0 ? null : new RowBuilder().addWord(count).toBytes();
    }

    @Override
    public boolean seek(ByteArrayList key) {
        return read(key.toByteArray(), true, FIRST_PAGE);
    }

    @Override
    public boolean seekBefore(ByteArrayList key) {
        return read(key.toByteArray(), false, FIRST_PAGE);
    }

    @Override
    public boolean next() {
        return ++at < keys.size()
                || (!exhausted && read(Arrays.copyOf(keys.getLast(), keys.getLast().length + 1), true, 4 * wanted));
    }

    @Override
    public boolean previous() {
        return ++at < keys.size() || (!exhausted && read(keys.getLast(), false, 4 * wanted));
    }

    @Override
    public int prefix() {
        return ByteBuffer.wrap(Arrays.copyOf(keys.get(at), Integer.BYTES)).getInt();
    }

    @Override
    public long count() {
        return counts.getLong(at);
    }

    @Override
    public void copyKey(ByteArrayList out) {
        out.clear();
        out.addElements(0, keys.get(at));
    }

    private boolean read(byte[] from, boolean forward, int page) {
        keys.clear();
        counts.clear();
        wanted = Math.min(page, MAX_PAGE);
        bytes = 0;
        at = 0;
        exhausted = true;
        if (forward) {
            entries.scan(from, null, this::take);
        } else {
            entries.scanBack(from, this::take);
        }
        return !keys.isEmpty();
    }

    private boolean take(byte[] key, byte[] value) {
        keys.add(key);
        counts.add(countOf(value));
        bytes += key.length;
        exhausted = keys.size() < wanted && bytes < MAX_PAGE_BYTES;
        return exhausted;
    }
}
