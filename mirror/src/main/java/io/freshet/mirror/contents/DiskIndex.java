package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowCounts;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows with their counts on disk at one time, in the order of their key's hash and then of their own places. So the rows of
 * one key lie together, and can be read a stretch of places at a time however many they are. Any thread may read it.
 */
final class DiskIndex {
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int TALLY_BITS = 11;

    /** Sorting takes several times the memory of the rows, so they are sorted in this many bits' worth of parts. */
    private static final int PART_BITS = 6;

    private static final int PAGE_BYTES = 32 << 10;

    private record Change(byte[] key, long diff) {}

    private final KeyColumns columns;
    private final DiskMap map;
    private final DiskMap.Snapshot entries;

    /** The size of the rows by the first bits of their key's hash, which bounds a lookup before it reads anything. */
    private final long[] tallies;

    private final long byteSize;

    /** Takes an empty map. */
    DiskIndex(KeyColumns columns, DiskMap map) {
        this(columns, map, new long[1 << TALLY_BITS]);
    }

    private DiskIndex(KeyColumns columns, DiskMap map, long[] tallies) {
        this.columns = columns;
        this.map = map;
        this.entries = map.snapshot();
        this.tallies = tallies;
        this.byteSize = Arrays.stream(tallies).sum();
    }

    DiskMap map() {
        return map;
    }

    long byteSize() {
        return byteSize;
    }

    Changes rowsWith(Slice key) {
        long hash = key.hash();
        long bytes = tallies[tallyOf(hash)];
        return bytes == 0 ? Changes.NONE : new Changes(List.of(), List.of(RowCounts.of(new OfKey(hash, bytes))));
    }

    /** Writes the changes, and gives the index that has them. This one must be the latest. */
    DiskIndex plus(List<RowBatch> changes) {
        long[] after = tallies.clone();
        map.write(writer ->
                partsOf(changes).forEach(part -> inOrder(part.take()).forEach(change -> write(change, writer, after))));
        return new DiskIndex(columns, map, after);
    }

    private List<Batches> partsOf(List<RowBatch> changes) {
        List<Batches> parts =
                Stream.generate(Batches::new).limit(1 << PART_BITS).toList();
        RowBuilder scratch = new RowBuilder();
        for (RowBatch batch : changes) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                long hash = (columns.isEmpty() ? Slice.of(row) : columns.keyOf(row, scratch)).hash();
                parts.get((int) (hash >>> (Long.SIZE - PART_BITS))).add(row);
            }
        }
        return parts;
    }

    private List<Change> inOrder(List<RowBatch> part) {
        List<Change> changes = new ArrayList<>();
        RowBuilder scratch = new RowBuilder();
        for (RowBatch batch : RowSum.of(part)) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                Slice whole = Slice.of(row);
                changes.add(
                        new Change(keyOnDisk(columns.keyOf(row, scratch).hash(), whole.place(), whole), row.diff()));
            }
        }
        changes.sort(Comparator.comparing(Change::key, Arrays::compareUnsigned));
        return changes;
    }

    private void write(Change change, DiskMap.Writer writer, long[] sizes) {
        byte[] before = entries.get(change.key);
        long count = Math.addExact(before == null ? 0 : RowFormat.word(before, 0), change.diff);
        int entriesAdded = (count == 0 ? 0 : 1) - (before == null ? 0 : 1);
        sizes[tallyOf(ByteBuffer.wrap(change.key).getLong())] += (long) entriesAdded * (change.key.length - Long.BYTES);
        byte[] word = new byte[RowFormat.SLACK];
        writer.write(change.key, count == 0 ? null : Arrays.copyOf(word, RowFormat.putWord(word, 0, count)));
    }

    private static int tallyOf(long hash) {
        return (int) (hash >>> (Long.SIZE - TALLY_BITS));
    }

    private static byte[] keyOnDisk(long hash, long place, Slice row) {
        return ByteBuffer.allocate(PREFIX_BYTES + row.length())
                .putLong(hash)
                .putInt((int) place)
                .put(row.data(), row.offset(), row.length())
                .array();
    }

    /** The rows of one hash. Its sizes are upper bounds. */
    private final class OfKey implements RowMapView {
        private final long hash;
        private final long bytes;

        OfKey(long hash, long bytes) {
            this.hash = hash;
            this.bytes = bytes;
        }

        @Override
        public long size() {
            return bytes;
        }

        @Override
        public long byteSize() {
            return bytes;
        }

        @Override
        public @Nullable Slice get(Slice row) {
            byte[] count = entries.get(keyOnDisk(hash, row.place(), row));
            return count == null ? null : Slice.of(count);
        }

        @Override
        public long pageEnd(long place) {
            return (place | (END / Long.highestOneBit(bytes / PAGE_BYTES + 1) - 1)) + 1;
        }

        @Override
        public void scan(long from, long to, Visitor visitor) {
            if (from < to) {
                entries.scan(keyOnDisk(hash, from, Slice.EMPTY), boundAt(to), (key, count) -> {
                    visitor.visit(new Slice(key, PREFIX_BYTES, key.length - PREFIX_BYTES), Slice.of(count));
                    return true;
                });
            }
        }

        private byte @Nullable [] boundAt(long place) {
            if (place < END) {
                return keyOnDisk(hash, place, Slice.EMPTY);
            }
            return hash == -1 ? null : keyOnDisk(hash + 1, 0, Slice.EMPTY);
        }
    }
}
