package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowCounts;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.storage.Volume;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows with their counts on disk, in the order of their key's hash and then of their own places. So the rows of
 * one key lie together, and can be read a stretch of places at a time however many they are.
 */
final class DiskIndex {
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MAX_TALLIES = 2048;
    private static final int BYTES_PER_TALLY = 128;

    /** Sorting takes several times the memory of the rows, so they are sorted in this many bits' worth of parts. */
    private static final int PART_BITS = 6;

    private static final int PAGE_BYTES = 32 << 10;

    private record Change(byte[] key, long diff) {}

    private final KeyColumns columns;
    private final Volume volume;
    private final int slot;

    /** The size of the rows by the first bits of their key's hash, which bounds a lookup before it reads anything. */
    private final long[] tallies;

    private final long byteSize;

    private DiskIndex(KeyColumns columns, Volume volume, int slot, long[] tallies) {
        this.columns = columns;
        this.volume = volume;
        this.slot = slot;
        this.tallies = tallies;
        this.byteSize = Arrays.stream(tallies).sum();
    }

    /** There may be thousands of small ones, whose tallies must take far less than their rows did. */
    static DiskIndex empty(KeyColumns columns, Volume volume, long expectedBytes) {
        long tallies = Long.highestOneBit(Math.clamp(expectedBytes / BYTES_PER_TALLY, 2, MAX_TALLIES));
        return new DiskIndex(columns, volume, volume.newSlot(), new long[(int) tallies]);
    }

    Volume volume() {
        return volume;
    }

    long byteSize() {
        return byteSize;
    }

    /** This must be the latest. The result stays as it is, and any thread may read it. */
    Changes rowsWith(Slice key) {
        long hash = key.hash();
        long bytes = tallies[tallyOf(hash)];
        return bytes == 0
                ? Changes.NONE
                : new Changes(List.of(), List.of(RowCounts.of(new OfKey(volume.read(slot), hash, bytes))));
    }

    /** Writes the changes off the loop, and gives the index that has them in {@code target}. This must be the latest. */
    void write(Env env, Volume target, List<RowBatch> changes, Consumer<DiskIndex> done) {
        boolean moves = !target.equals(volume);
        int targetSlot = moves ? target.newSlot() : slot;
        DiskMap.Snapshot left = moves ? volume.read(slot) : null;
        target.write(
                env,
                targetSlot,
                files -> {
                    if (left != null) {
                        files.write(writer -> left.scan(new byte[0], null, (key, count) -> {
                            writer.write(key, count);
                            return true;
                        }));
                    }
                    return new DiskIndex(columns, target, targetSlot, write(files, changes));
                },
                after -> {
                    target.count(after.byteSize - (moves ? 0 : byteSize));
                    done.accept(after);
                });
    }

    /** Returns the new tallies. */
    private long[] write(Volume.Slot files, List<RowBatch> changes) {
        long[] after = tallies.clone();
        DiskMap.Snapshot entries = files.snapshot();
        files.write(writer -> partsOf(changes)
                .forEach(part -> inOrder(part.take()).forEach(change -> write(change, entries, writer, after))));
        return after;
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

    private void write(Change change, DiskMap.Snapshot entries, DiskMap.Writer writer, long[] sizes) {
        byte[] before = entries.get(change.key);
        long count = Math.addExact(before == null ? 0 : RowFormat.word(before, 0), change.diff);
        int entriesAdded = (count == 0 ? 0 : 1) - (before == null ? 0 : 1);
        sizes[tallyOf(ByteBuffer.wrap(change.key).getLong())] += (long) entriesAdded * (change.key.length - Long.BYTES);
        byte[] word = new byte[RowFormat.SLACK];
        writer.write(change.key, count == 0 ? null : Arrays.copyOf(word, RowFormat.putWord(word, 0, count)));
    }

    private int tallyOf(long hash) {
        return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(tallies.length)));
    }

    private static byte[] keyOnDisk(long hash, long place, Slice row) {
        return ByteBuffer.allocate(PREFIX_BYTES + row.length())
                .putLong(hash)
                .putInt((int) place)
                .put(row.data(), row.offset(), row.length())
                .array();
    }

    /** The rows of one hash. Its sizes are upper bounds. */
    private static final class OfKey implements RowMapView {
        private final DiskMap.Snapshot entries;
        private final long hash;
        private final long bytes;

        OfKey(DiskMap.Snapshot entries, long hash, long bytes) {
            this.entries = entries;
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
