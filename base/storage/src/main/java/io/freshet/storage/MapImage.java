package io.freshet.storage;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Filler;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link SpillingMap} at one time: layers in memory over what is on disk, in which a key's topmost entry counts. */
public final class MapImage implements RowMapView {
    /** A new primary's commits read its files until the copy is whole. */
    private static final int MOST_HELPERS = 5;

    /** The newest first. */
    private final List<Layer> layers;

    private final @Nullable Spilled spilled;

    /** The entries before this place have been drained. */
    private final long floor;

    private final long size;
    private final long byteSize;

    /** Sees changes. A null value stands for a removal. */
    interface ChangeVisitor {
        void visit(Slice key, @Nullable Slice value);
    }

    MapImage(List<Layer> layers, @Nullable Spilled spilled, long floor, long size, long byteSize) {
        this.layers = layers;
        this.spilled = spilled;
        this.floor = floor;
        this.size = size;
        this.byteSize = byteSize;
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public long byteSize() {
        return byteSize;
    }

    @Override
    public @Nullable Slice get(Slice key) {
        if (floor > 0 && key.place() < floor) {
            return null;
        }
        for (Layer layer : layers) {
            Slice value = layer.rows().get(key);
            if (value != null || layer.removed().get(key) != null) {
                return value;
            }
        }
        return spilled == null ? null : spilled.get(key);
    }

    /** See {@link SpillingMap#earlyRead}. */
    @Nullable
    EarlyRead earlyRead(Slice key) {
        if (spilled == null || !spilled.mayHave(key)) {
            return null;
        }
        for (Layer layer : layers) {
            if (layer.decides(key)) {
                return null;
            }
        }
        return new EarlyRead(spilled, key);
    }

    @Override
    public long pageEnd(long place) {
        if (place < floor) {
            return floor;
        }
        return Math.min(pageEndInMemory(place), spilled == null ? END : spilled.pageEnd(place));
    }

    @Override
    public void scan(long from, long to, Visitor visitor) {
        long start = Math.max(from, floor);
        if (start >= to) {
            return;
        }
        for (int depth = 0; depth < layers.size(); depth++) {
            layers.get(depth).rows().scan(start, to, unlessDecidedAbove(depth, visitor));
        }
        if (spilled != null) {
            spilled.scan(start, to, unlessDecidedAbove(layers.size(), visitor));
        }
    }

    /** The entries that have files of their own, for as long as those are the same. Null if there are none, or some have been drained. */
    public @Nullable Spilled ownFiles() {
        return floor > 0 || slot() != null ? null : spilled;
    }

    /** Whether a lookup may have to go to disk. */
    public boolean hasSpilled() {
        return spilled != null;
    }

    /** What lies over {@link #ownFiles}, the topmost first. A removed key has an empty value. */
    public List<RowMapView> inMemory() {
        return layers.stream()
                .flatMap(layer -> Stream.of(layer.rows(), layer.removed()))
                .toList();
    }

    /** Copies every entry into a new map, on several threads. */
    RowMap toHeap(Pool pool) {
        RowMap all = RowMap.inMemory(size, byteSize + size * MapPieces.LENGTH_BYTES);
        Filler filler = all.filler(size, byteSize);
        long width = END / Filler.STRETCHES;
        long[] entries = new long[Filler.STRETCHES];
        long[] bytes = new long[Filler.STRETCHES];
        SideBySide.run(pool, MOST_HELPERS, Filler.STRETCHES, stretch -> {
            long[] added = new long[2];
            scan(stretch * width, (stretch + 1) * width, (key, value) -> {
                Check.that(filler.add(key.place(), key, value), "a map has a key twice");
                added[0]++;
                added[1] += key.length() + value.length();
            });
            entries[stretch] = added[0];
            bytes[stretch] = added[1];
        });
        filler.finish(Arrays.stream(entries).sum(), Arrays.stream(bytes).sum());
        return all;
    }

    /** The map on disk that {@link #scanChanges} amends, or null if there is none that a checkpoint can refer to. */
    @Nullable
    DiskMap onDisk() {
        return spilled == null || floor > 0 ? null : spilled.files().map;
    }

    /** What a checkpoint says of {@link #onDisk}, which has this place among its maps. */
    MapPiece.OnDisk describeOnDisk(int index) {
        return new MapPiece.OnDisk(index, size, byteSize, spilled == null ? null : spilled.ceiling(), slot());
    }

    /** Null unless {@link #onDisk} is a pack. */
    @Nullable
    Integer slot() {
        return spilled == null ? null : spilled.files().slot;
    }

    /** Whether the {@linkplain #newest newest layer} has every entry, and nothing else. */
    boolean isOneLayer() {
        return layers.size() == 1 && spilled == null && floor == 0;
    }

    /** The newest layer's rows. */
    RowMapView newest() {
        return layers.getFirst().rows();
    }

    /** Visits a page of what is in memory, and returns where the next starts. */
    long scanChanges(long from, ChangeVisitor visitor) {
        long to = pageEndInMemory(from);
        for (int depth = 0; depth < layers.size(); depth++) {
            layers.get(depth).rows().scan(from, to, unlessDecidedAbove(depth, visitor::visit));
            layers.get(depth).removed().scan(from, to, unlessDecidedAbove(depth, (key, _) -> visitor.visit(key, null)));
        }
        return to;
    }

    private long pageEndInMemory(long place) {
        long end = END;
        for (Layer layer : layers) {
            end = Math.min(end, layer.pageEnd(place));
        }
        return end;
    }

    private Visitor unlessDecidedAbove(int depth, Visitor visitor) {
        if (depth == 0) {
            return visitor;
        }
        return (key, value) -> {
            for (int above = 0; above < depth; above++) {
                if (layers.get(above).decides(key)) {
                    return;
                }
            }
            visitor.visit(key, value);
        };
    }
}
