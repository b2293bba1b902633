package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.storage.Tenant;
import io.freshet.storage.Volume;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowIndex} over what it has moved to disk. Signed changes add up in any order, so a change is only noted in memory,
 * and never waits for the disk.
 */
final class ViewIndex implements Tenant {
    private final KeyColumns columns;

    /** They take no more changes, and go to disk with the next spill. */
    private final List<RowIndex> frozen = new ArrayList<>(0);

    private RowIndex recent;
    private @Nullable DiskIndex spilled;

    ViewIndex(KeyColumns columns, long expectedBytes) {
        this.columns = columns;
        this.recent = new RowIndex(columns, expectedBytes);
    }

    KeyColumns columns() {
        return columns;
    }

    /** An index without a key that starts with the same rows, and shares their memory. Nothing may have spilled. */
    ViewIndex withoutKey() {
        freeze();
        ViewIndex keyless = new ViewIndex(KeyColumns.NONE, 0);
        keyless.frozen.addAll(frozen);
        return keyless;
    }

    /** See {@link RowIndex#add}. */
    void add(RowBatch changes, boolean distinct) {
        recent.add(changes, distinct);
    }

    /** Changes that add up to the rows with this key, among those of a few other keys. */
    Changes lookUp(Slice key) {
        Changes found = Changes.of(recent.lookUp(key));
        for (RowIndex older : frozen) {
            found = found.plus(Changes.of(older.lookUp(key)));
        }
        return spilled == null ? found : found.plus(spilled.rowsWith(key));
    }

    /** Changes that add up to all the rows. Only an index without a key can give them once it has spilled. */
    Changes all() {
        Changes inMemory = Changes.of(recent.all()).plus(Changes.of(frozenRows()));
        return spilled == null ? inMemory : inMemory.plus(spilled.rowsWith(Slice.EMPTY));
    }

    /** See {@link RowIndex#lazySum}. */
    @Nullable
    List<RowBatch> lazySum() {
        return frozen.isEmpty() && spilled == null ? recent.lazySum() : null;
    }

    @Override
    public long byteSize() {
        return heapBytes() + (spilled == null ? 0 : spilled.byteSize());
    }

    @Override
    public long heapBytes() {
        long bytes = recent.byteSize();
        for (RowIndex older : frozen) {
            bytes += older.byteSize();
        }
        return bytes;
    }

    @Override
    public @Nullable DiskMap onDisk() {
        return spilled == null ? null : spilled.volume().map();
    }

    @Override
    public @Nullable Volume volume() {
        return spilled == null ? null : spilled.volume();
    }

    @Override
    public void spillInto(Volume volume, Env env, Runnable done) {
        DiskIndex before = spilled == null ? DiskIndex.empty(columns, volume, heapBytes()) : spilled;
        freeze();
        before.write(env, volume, frozenRows(), after -> {
            spilled = after;
            frozen.clear();
            done.run();
        });
    }

    private void freeze() {
        frozen.add(recent);
        recent = new RowIndex(columns, 0);
    }

    private List<RowBatch> frozenRows() {
        return frozen.stream().flatMap(older -> older.all().stream()).toList();
    }
}
