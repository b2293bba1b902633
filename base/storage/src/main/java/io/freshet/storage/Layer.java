package io.freshet.storage;

import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Changes in memory: the entries that were put, and the keys that were removed from what lies below. None is in both. */
record Layer(RowMapView rows, RowMapView removed) {
    /** What a page spends on each entry beyond its bytes, and the room that it keeps to grow into. */
    private static final int ENTRY_BYTES = 20;

    private static final double GROWING_ROOM = 1.25;
    /** Files are compacted when there are a dozen or so, or when they take as much as eight of this size. */
    private static final long LEAST_PART_BYTES = 64 << 20;

    private static final int MOST_PARTS = 4;
    private static final RowMapView NO_ROWS = RowMap.inMemory().image();

    private record Change(long place, Slice key, @Nullable Slice value) implements Comparable<Change> {
        @Override
        public int compareTo(Change other) {
            return place != other.place ? Long.compare(place, other.place) : key.compareUnsigned(other.key);
        }
    }

    /** Rows that lie on nothing. */
    static Layer of(RowMapView rows) {
        return new Layer(rows, NO_ROWS);
    }

    boolean decides(Slice key) {
        return rows.get(key) != null || removed.get(key) != null;
    }

    void applyTo(RowMap map) {
        rows.forEach(map::put);
        removed.forEach((key, _) -> map.remove(key));
    }

    long heapBytes() {
        return heapBytes(rows.size() + removed.size(), rows.byteSize() + removed.byteSize());
    }

    static long heapBytes(long entries, long bytes) {
        return (long) (bytes * GROWING_ROOM) + entries * ENTRY_BYTES;
    }

    long pageEnd(long place) {
        return Math.min(rows.pageEnd(place), removed.pageEnd(place));
    }

    /**
     * Pages are in order already, so only the entries of each need sorting.
     *
     * @return the highest {@linkplain Spilled#rankOf rank} of the keys
     */
    long writeTo(DiskMap.Writer writer) {
        return writeTo(writer, 0, RowMapView.END);
    }

    /** The same, on several threads if it is big. */
    long writeTo(DiskMap map, Pool pool) {
        long[] ceilings = new long[Math.clamp(Long.highestOneBit(rows.byteSize() / LEAST_PART_BYTES), 1, MOST_PARTS)];
        long width = RowMapView.END / ceilings.length;
        map.write(
                IntStream.range(0, ceilings.length)
                        .<Consumer<DiskMap.Writer>>mapToObj(
                                part -> writer -> ceilings[part] = writeTo(writer, part * width, (part + 1) * width))
                        .toList(),
                tasks -> SideBySide.run(
                        pool, MOST_PARTS, tasks.size(), part -> tasks.get(part).run()));
        return Arrays.stream(ceilings).max().orElseThrow();
    }

    private long writeTo(DiskMap.Writer writer, long start, long end) {
        long ceiling = Long.MIN_VALUE;
        List<Change> page = new ArrayList<>();
        for (long from = start; from < end; ) {
            long to = Math.min(end, pageEnd(from));
            rows.scan(from, to, (key, value) -> page.add(new Change(key.place(), key, value)));
            removed.scan(from, to, (key, _) -> page.add(new Change(key.place(), key, null)));
            Collections.sort(page);
            for (Change change : page) {
                ceiling = Math.max(ceiling, Spilled.rankOf(change.key));
                writer.write(
                        Spilled.keyOnDisk(change.place, change.key),
                        change.value == null ? null : change.value.toBytes());
            }
            page.clear();
            from = to;
        }
        return ceiling;
    }
}
