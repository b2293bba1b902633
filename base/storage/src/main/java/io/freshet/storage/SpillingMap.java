package io.freshet.storage;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Filler;
import io.freshet.core.storage.PackedPages;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map that a {@link Storage} may move to disk. Until then it is a plain map on the heap, at no further cost. From then
 * on the heap has only the changes since its last spill.
 */
public final class SpillingMap implements RowMap {
    /** The length of a value that isn't there. */
    public static final int ABSENT = -1;

    /** Reserving moves the entries that are there, so it is only for a map that has few, and will have many times more. */
    private static final int MOST_MOVED_ENTRIES = 100_000;

    private static final int LEAST_GROWTH = 4;

    /** So many take a millisecond or two. */
    private static final int MOST_CHANGES_ON_THE_LOOP = 2_000;

    private RowMap rows;
    private long reservedBytes;

    /** Whether it is {@link #passing}. If so, no key of its has a {@linkplain Spilled#rankOf rank} outside these two. */
    private boolean isPassing;

    private long lowestRank = Long.MAX_VALUE;
    private long highestRank = Long.MIN_VALUE;

    /** Null until the map first spills. */
    private @Nullable Lower lower;

    /** What lies under {@link #rows}, and the totals of the whole. */
    private static final class Lower {
        RowMap removed = RowMap.inMemory();

        /** The layers that are on their way to disk, newest first. */
        List<Layer> frozen = List.of();

        @Nullable
        Spilled spilled;

        long floor;
        long size;
        long byteSize;

        /** Reads through to the live layers. Its totals are not kept up. */
        MapImage reader = new MapImage(List.of(), null, 0, 0, 0);

        Lower(long size, long byteSize) {
            this.size = size;
            this.byteSize = byteSize;
        }
    }

    private record LayerFiller(Filler top, Lower totals, RowMapView under) implements Filler {
        @Override
        public int prefetch(long[] places, int count) {
            return top.prefetch(places, count);
        }

        @Override
        public boolean add(long place, Slice key, Slice value) {
            return totals.removed.get(key) == null && under.get(key) == null && top.add(place, key, value);
        }

        @Override
        public void finish(long entries, long bytes) {
            top.finish(entries, bytes);
            totals.size += entries;
            totals.byteSize += bytes;
        }
    }

    /** An empty map. */
    public SpillingMap() {
        this(RowMap.inMemory());
    }

    /** Takes over a map on the heap. */
    public SpillingMap(RowMap rows) {
        this.rows = rows;
    }

    /**
     * Takes over an empty map for one transaction's changes. It spills before the tables do, whose rows every commit needs. Those commits
     * also search it, and read nothing if their keys lie above or below all of its own.
     */
    public static SpillingMap passing(RowMap empty) {
        SpillingMap map = new SpillingMap(empty);
        map.isPassing = true;
        return map;
    }

    /** It is no longer {@link #passing}. */
    public void stay() {
        isPassing = false;
    }

    boolean isPassing() {
        return isPassing;
    }

    @Override
    public long size() {
        return lower == null ? rows.size() : lower.size;
    }

    @Override
    public long byteSize() {
        return lower == null ? rows.byteSize() : lower.byteSize;
    }

    /** Whether a lookup may have to go to disk. */
    public boolean hasSpilled() {
        return lower != null;
    }

    @Override
    public @Nullable Slice get(Slice key) {
        return surelyLacks(key) ? null : reader().get(key);
    }

    /** What a lookup of this key would now read from disk, if anything. The key's bytes must not change. */
    public @Nullable EarlyRead earlyRead(Slice key) {
        return lower == null ? null : lower.reader.earlyRead(key);
    }

    @Override
    public long pageEnd(long place) {
        return reader().pageEnd(place);
    }

    @Override
    public void scan(long from, long to, Visitor visitor) {
        reader().scan(from, to, visitor);
    }

    @Override
    public void put(Slice key, Slice value) {
        replace(key, lower == null ? null : get(key), value);
    }

    @Override
    public boolean remove(Slice key) {
        if (lower == null) {
            return !surelyLacks(key) && rows.remove(key);
        }
        Slice old = get(key);
        if (old != null) {
            replace(key, old, null);
        }
        return old != null;
    }

    @Override
    public long addCount(long place, Slice key, long diff) {
        Check.that(!isPassing, "a passing map was given counts");
        return lower == null ? rows.addCount(place, key, diff) : RowMap.super.addCount(place, key, diff);
    }

    /** Puts or removes an entry whose present value the caller knows, which saves looking for it on disk. */
    public void replace(Slice key, @Nullable Slice present, @Nullable Slice value) {
        replace(key, lengthOf(present), value);
    }

    /** The same, for a caller that knows only how long the present value is, or that it is {@link #ABSENT}. */
    public void replace(Slice key, int presentLength, @Nullable Slice value) {
        if (lower != null) {
            Check.that(lower.floor == 0 || key.place() >= lower.floor, "a map was written where it had been drained");
            count(lower, key, presentLength, -1);
            count(lower, key, lengthOf(value), 1);
        }
        overwrite(key, value);
    }

    @Override
    public MapImage image() {
        if (lower == null) {
            return new MapImage(List.of(Layer.of(rows.image())), null, 0, size(), byteSize());
        }
        List<Layer> layers = stack(new Layer(rows.image(), lower.removed.image()), lower.frozen);
        return new MapImage(layers, lower.spilled, lower.floor, lower.size, lower.byteSize);
    }

    @Override
    public SpillingMap fork() {
        SpillingMap fork = new SpillingMap(rows.fork());
        if (lower != null) {
            Lower copy = new Lower(lower.size, lower.byteSize);
            copy.removed = lower.removed.fork();
            copy.floor = lower.floor;
            fork.layOn(copy, lower.frozen, lower.spilled);
            if (lower.spilled != null) {
                lower.spilled.files().shared = true;
            }
        }
        return fork;
    }

    @Override
    public void prefetch(long[] places, int count) {
        rows.prefetch(places, count);
    }

    /** It looks for each key on disk too. */
    @Override
    public Filler filler(long entries, long bytes) {
        return filler(entries, bytes, false);
    }

    /** The same, for a caller that may know that every key is new. */
    public Filler filler(long entries, long bytes, boolean allNew) {
        Check.that(!isPassing, "a passing map was filled");
        Filler inMemory = rows.filler(entries, bytes);
        Lower below = lower;
        if (below == null) {
            return inMemory;
        }
        Check.that(below.floor == 0, "a map was filled after it had been drained");
        RowMapView under = new MapImage(allNew ? List.of() : below.frozen, allNew ? null : below.spilled, 0, 0, 0);
        return new LayerFiller(inMemory, below, under);
    }

    /**
     * Prepares for about so many more entries, as far as they fit the room, if it has few in memory. They count as being
     * there from now on.
     */
    public void reserve(long entries, long bytes, long roomBytes) {
        double share = Math.min(1, (double) (roomBytes + reservedBytes) / (1 + Layer.heapBytes(entries, bytes)));
        long fitting = (long) (entries * share);
        long fittingBytes = (long) (bytes * share);
        long heapBytes = Layer.heapBytes(fitting, fittingBytes);
        if (rows.size() < Math.min(MOST_MOVED_ENTRIES, fitting / LEAST_GROWTH) && heapBytes > 2 * reservedBytes) {
            RowMap planned = RowMap.inMemory(fitting, fittingBytes + fitting * MapPieces.LENGTH_BYTES);
            Filler filler = planned.filler(0, 0);
            rows.forEach((key, value) -> filler.add(key.place(), key, value));
            filler.finish(rows.size(), rows.byteSize());
            rows = planned;
            reservedBytes = heapBytes;
            if (lower != null) {
                layOn(lower, lower.frozen, lower.spilled);
            }
        }
    }

    /** Pages must be drained in order, and nothing may be put where one has been. */
    @Override
    public long drainPage(long place, Visitor visitor) {
        Lower below = lower;
        if (below == null) {
            return rows.drainPage(place, visitor);
        }
        long end = pageEnd(place);
        scan(place, end, (key, value) -> {
            count(below, key, value.length(), -1);
            visitor.visit(key, value);
        });
        below.floor = end;
        layOn(below, below.frozen, below.spilled);
        return end;
    }

    /** Takes the next of the pieces that {@link MapPieces} made of an image. The map starts empty. */
    public void load(MapPiece piece, List<DiskMap> onDisk) {
        switch (piece) {
            case MapPiece.Entries(byte[] packed) -> MapPieces.unpack(packed, (key, value) -> replace(key, null, value));
            case MapPiece.OnDisk(int index, long size, long byteSize, Long ceiling, Integer slot) ->
                layOn(
                        new Lower(size, byteSize),
                        List.of(),
                        new Spilled(
                                new Spilled.Files(onDisk.get(index), slot),
                                size,
                                byteSize,
                                Objects.requireNonNullElse(ceiling, Long.MAX_VALUE)));
            case MapPiece.Expected(long entries, long bytes) -> rows = RowMap.inMemory(entries, bytes);
            case MapPiece.Pages(byte[] packed) -> {
                if (lower == null) {
                    PackedPages.unpack(packed, rows);
                } else {
                    PackedPages.forEach(packed, (key, value) -> replace(key, null, value));
                }
            }
            case MapPiece.Changes(byte[] packed) -> MapPieces.unpack(packed, this::overwrite);
        }
    }

    /** About how much of the heap it takes. */
    public long heapBytes() {
        long bytes =
                Math.max(reservedBytes, (lower == null ? Layer.of(rows) : new Layer(rows, lower.removed)).heapBytes());
        for (Layer layer : lower == null ? List.<Layer>of() : lower.frozen) {
            bytes += layer.heapBytes();
        }
        return bytes;
    }

    public @Nullable DiskMap onDisk() {
        return lower == null || lower.spilled == null ? null : lower.spilled.files().map;
    }

    /** As {@link MapImage#ownFiles}. */
    public @Nullable Spilled ownFiles() {
        return lower == null ? null : lower.reader.ownFiles();
    }

    /** Whether it has spilled, and not into a {@linkplain Packs pack}. */
    boolean hasOwnFiles() {
        return lower != null && lower.spilled != null && lower.spilled.files().slot == null;
    }

    /** Moves what is in memory to disk, off the loop. It can be used meanwhile. No other spill is under way. One that fails loses nothing. */
    public void spill(Env env, Runnable done, Consumer<DiskException> failed) {
        MapImage whole = freeze();
        Lower below = Check.notNull(lower, "a frozen map's lower part");
        Spilled present = hasOwnFiles() ? below.spilled : null;
        boolean shared = present != null && present.files().shared;
        // What lies in a pack has to be written again.
        List<Layer> layers = present == null && below.spilled != null ? List.of(Layer.of(whole)) : below.frozen;
        Disk disk = env.disk();
        Pool pool = env.pool();
        Spills.<Spilled>run(
                env,
                () -> {
                    Spilled.Files target = present != null && !shared
                            ? present.files()
                            : new Spilled.Files(
                                    present == null
                                            ? disk.newMap()
                                            : present.files().map.copy(),
                                    null);
                    long highest = present == null ? Long.MIN_VALUE : present.ceiling();
                    for (Layer layer : layers.reversed()) {
                        highest = Math.max(highest, layer.writeTo(target.map, pool));
                    }
                    return new Spilled(target, whole.size(), whole.byteSize(), highest);
                },
                spilled -> {
                    thaw(spilled);
                    done.run();
                },
                failed);
    }

    /**
     * Makes it a plain map on the heap again, off the loop. It can be used meanwhile, but not drained. No spill is under way. A
     * failure loses nothing.
     */
    void bringBack(Env env, Runnable done, Consumer<DiskException> failed) {
        MapImage whole = freeze();
        Pool pool = env.pool();
        Spills.<RowMap>run(env, () -> whole.toHeap(pool), all -> catchUp(env, all, Long.MAX_VALUE, done), failed);
    }

    /** Adds the changes that have come since {@code all} was made: off the loop too, for as long as they are many and get fewer. */
    private void catchUp(Env env, RowMap all, long lastChanges, Runnable done) {
        Lower below = Check.notNull(lower, "a frozen map's lower part");
        Check.that(below.floor == 0, "a map was drained on its way back to the heap");
        Layer changes = new Layer(rows.image(), below.removed.image());
        long count = rows.size() + below.removed.size();
        if (count > MOST_CHANGES_ON_THE_LOOP && count < lastChanges) {
            var _ = freeze();
            env.offload(() -> changes.applyTo(all), () -> catchUp(env, all, count, done));
            return;
        }
        changes.applyTo(all);
        Check.that(all.size() == below.size, "a map of %d entries came back with %d", below.size, all.size());
        rows = all;
        reservedBytes = 0;
        lower = null;
        done.run();
    }

    /** Starts a spill: later changes go to a new layer. Returns all that lies under it. */
    MapImage freeze() {
        Lower below = lower == null ? new Lower(size(), byteSize()) : lower;
        List<Layer> frozen = stack(new Layer(rows.image(), below.removed.image()), below.frozen);
        rows = RowMap.inMemory();
        reservedBytes = 0;
        below.removed = RowMap.inMemory();
        layOn(below, frozen, below.spilled);
        return new MapImage(frozen, below.spilled, below.floor, below.size, below.byteSize);
    }

    /** Ends a spill, whose files have all that was frozen. */
    void thaw(Spilled spilled) {
        layOn(Check.notNull(lower, "a frozen map's lower part"), List.of(), spilled);
    }

    private boolean surelyLacks(Slice key) {
        if (!isPassing) {
            return false;
        }
        long rank = Spilled.rankOf(key);
        return rank < lowestRank || rank > highestRank;
    }

    private RowMapView reader() {
        return lower == null ? rows : lower.reader;
    }

    private void layOn(Lower below, List<Layer> frozen, @Nullable Spilled spilled) {
        below.frozen = frozen;
        below.spilled = spilled;
        below.reader = new MapImage(stack(new Layer(rows, below.removed), frozen), spilled, below.floor, 0, 0);
        lower = below;
    }

    private void overwrite(Slice key, @Nullable Slice value) {
        if (isPassing) {
            long rank = Spilled.rankOf(key);
            lowestRank = Math.min(lowestRank, rank);
            highestRank = Math.max(highestRank, rank);
        }
        if (value == null) {
            rows.remove(key);
        } else {
            rows.put(key, value);
        }
        if (lower != null && value == null) {
            lower.removed.put(key, Slice.EMPTY);
        } else if (lower != null && lower.removed.size() > 0) {
            lower.removed.remove(key);
        }
    }

    private static int lengthOf(@Nullable Slice value) {
        return value == null ? ABSENT : value.length();
    }

    private static void count(Lower totals, Slice key, int valueLength, int sign) {
        if (valueLength != ABSENT) {
            totals.size += sign;
            totals.byteSize += sign * ((long) key.length() + valueLength);
        }
    }

    private static List<Layer> stack(Layer top, List<Layer> below) {
        return Stream.concat(Stream.of(top), below.stream()).toList();
    }
}
