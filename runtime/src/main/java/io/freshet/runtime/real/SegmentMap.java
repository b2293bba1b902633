package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.core.Hashing;
import io.freshet.core.storage.DiskMap;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * A trial of a store of our own: immutable mapped files of compressed blocks, with their filters and first keys on the heap.
 * It has no checksums, can't be saved, and merges in the writer's thread.
 */
final class SegmentMap implements DiskMap {
    private static final int BLOCK_BYTES = 2048;
    private static final int GROWTH = 3;
    private static final byte[] REMOVED = {};
    private static final LZ4Compressor PACK = LZ4Factory.fastestInstance().fastCompressor();
    private static final LZ4SafeDecompressor UNPACK =
            LZ4Factory.fastestInstance().safeDecompressor();

    private record Segment(MemorySegment file, byte[][] firstKeys, long[] starts, long[] filter, long entries) {
        static long bitsOf(long hash) {
            return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
        }

        static int wordOf(long hash, long[] filter) {
            return (int) (((hash >>> 32) * filter.length) >>> 32);
        }

        boolean mayHave(long hash) {
            return (filter[wordOf(hash, filter)] & bitsOf(hash)) == bitsOf(hash);
        }

        int blockOf(byte[] key) {
            int found = Arrays.binarySearch(firstKeys, key, Arrays::compareUnsigned);
            return found >= 0 ? found : Math.max(0, ~found - 1);
        }

        ByteBuffer block(int index) {
            byte[] packed = file.asSlice(starts[index], starts[index + 1] - starts[index])
                    .toArray(ValueLayout.JAVA_BYTE);
            byte[] plain = new byte[ByteBuffer.wrap(packed).getInt()];
            UNPACK.decompress(packed, 4, packed.length - 4, plain, 0);
            return ByteBuffer.wrap(plain);
        }
    }

    /** Walks one segment in one direction. */
    private static final class Cursor {
        final Segment segment;
        final int step;
        final List<Integer> offsets = new ArrayList<>();
        ByteBuffer data;
        int block;
        int at;
        byte @Nullable [] key;

        Cursor(Segment segment, byte[] from, boolean forward) {
            this.segment = segment;
            this.step = forward ? 1 : -1;
            this.block = segment.blockOf(from);
            this.data = load();
            while (at < offsets.size() && compareAt(offsets.get(at), from) < 0) {
                at++;
            }
            at -= forward ? 1 : 0;
            advance();
        }

        ByteBuffer load() {
            ByteBuffer loaded = segment.block(block);
            offsets.clear();
            for (int offset = 0;
                    offset < loaded.limit();
                    offset += 8 + loaded.getInt(offset) + Math.max(0, loaded.getInt(offset + 4))) {
                offsets.add(offset);
            }
            return loaded;
        }

        int compareAt(int offset, byte[] other) {
            return Arrays.compareUnsigned(
                    data.array(), offset + 8, offset + 8 + data.getInt(offset), other, 0, other.length);
        }

        void advance() {
            at += step;
            if (at < 0 || at >= offsets.size()) {
                block += step;
                if (block < 0 || block >= segment.firstKeys.length) {
                    key = null;
                    return;
                }
                data = load();
                at = step > 0 ? 0 : offsets.size() - 1;
            }
            int offset = offsets.get(at);
            key = Arrays.copyOfRange(data.array(), offset + 8, offset + 8 + data.getInt(offset));
        }

        byte[] value() {
            int offset = offsets.get(at);
            int start = offset + 8 + data.getInt(offset);
            return data.getInt(offset + 4) < 0
                    ? REMOVED
                    : Arrays.copyOfRange(data.array(), start, start + data.getInt(offset + 4));
        }
    }

    private record View(List<Segment> newestFirst) implements Snapshot {
        @Override
        public byte @Nullable [] get(byte[] key) {
            long hash = Hashing.hash(key);
            for (Segment segment : newestFirst) {
                if (segment.mayHave(hash)) {
                    Cursor cursor = new Cursor(segment, key, true);
                    if (Arrays.equals(cursor.key, key)) {
                        byte[] value = cursor.value();
                        return value == REMOVED ? null : value;
                    }
                }
            }
            return null;
        }

        @Override
        public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
            merge(
                    from,
                    true,
                    (key, value) -> (to == null || Arrays.compareUnsigned(key, to) < 0)
                            && (value == REMOVED || visitor.visit(key, value)));
        }

        @Override
        public void scanBack(byte[] before, Visitor visitor) {
            merge(before, false, (key, value) -> value == REMOVED || visitor.visit(key, value));
        }

        void merge(byte[] from, boolean forward, Visitor visitor) {
            Cursor[] cursors = new Cursor[newestFirst.size()];
            Arrays.setAll(cursors, index -> new Cursor(newestFirst.get(index), from, forward));
            while (true) {
                Cursor nearest = null;
                for (Cursor cursor : cursors) {
                    if (cursor.key != null
                            && (nearest == null || Arrays.compareUnsigned(cursor.key, nearest.key) * cursor.step < 0)) {
                        nearest = cursor;
                    }
                }
                byte[] key = nearest == null ? null : nearest.key;
                if (key == null || !visitor.visit(key, nearest.value())) {
                    return;
                }
                for (Cursor cursor : cursors) {
                    if (Arrays.equals(cursor.key, key)) {
                        cursor.advance();
                    }
                }
            }
        }
    }

    private final Supplier<Path> files;
    private List<Segment> segments = List.of();

    SegmentMap(Supplier<Path> files) {
        this.files = files;
    }

    @Override
    public void write(Consumer<Writer> changes) {
        List<Segment> next = new ArrayList<>(segments);
        Segment added = build(changes);
        if (added != null) {
            int merged = 0;
            long entries = added.entries;
            while (merged < next.size() && next.get(merged).entries < GROWTH * entries) {
                entries += next.get(merged++).entries;
            }
            next.addFirst(added);
            if (merged > 0) {
                boolean all = merged + 1 == next.size();
                View inputs = new View(List.copyOf(next.subList(0, merged + 1)));
                next.subList(0, merged + 1).clear();
                Segment result = build(writer -> inputs.merge(new byte[0], true, (key, value) -> {
                    if (value != REMOVED || !all) {
                        writer.write(key, value == REMOVED ? null : value);
                    }
                    return true;
                }));
                if (result != null) {
                    next.addFirst(result);
                }
            }
        }
        segments = List.copyOf(next);
    }

    @Override
    public Snapshot snapshot() {
        return new View(segments);
    }

    @Override
    public DiskMap copy() {
        SegmentMap copy = new SegmentMap(files);
        copy.segments = segments;
        return copy;
    }

    private @Nullable Segment build(Consumer<Writer> changes) {
        Path path = files.get();
        try {
            Files.createDirectories(path.getParent());
            try (FileChannel out = FileChannel.open(path, CREATE_NEW, READ, WRITE)) {
                Builder builder = new Builder(out);
                changes.accept(builder);
                return builder.finish();
            } finally {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Builder implements Writer {
        final FileChannel out;
        final ByteArrayList block = new ByteArrayList();
        final ByteArrayList pending = new ByteArrayList();
        final List<byte[]> firstKeys = new ArrayList<>();
        final LongArrayList starts = LongArrayList.of(0);
        final LongArrayList hashes = new LongArrayList();

        Builder(FileChannel out) {
            this.out = out;
        }

        @Override
        public void write(byte[] key, byte @Nullable [] value) {
            if (block.isEmpty()) {
                firstKeys.add(key);
            }
            int at = block.size();
            block.size(at + 8);
            ByteBuffer.wrap(block.elements()).putInt(at, key.length).putInt(at + 4, value == null ? -1 : value.length);
            block.addElements(block.size(), key);
            block.addElements(block.size(), value == null ? REMOVED : value);
            hashes.add(Hashing.hash(key));
            if (block.size() >= BLOCK_BYTES) {
                endBlock(1 << 20);
            }
        }

        void endBlock(int flushAt) {
            if (!block.isEmpty()) {
                byte[] packed = PACK.compress(block.elements(), 0, block.size());
                pending.addElements(
                        pending.size(),
                        ByteBuffer.allocate(4).putInt(block.size()).array());
                pending.addElements(pending.size(), packed);
                starts.add(starts.getLong(starts.size() - 1) + 4 + packed.length);
                block.clear();
            }
            if (pending.size() >= flushAt) {
                try {
                    for (ByteBuffer bytes = ByteBuffer.wrap(pending.elements(), 0, pending.size());
                            bytes.hasRemaining(); ) {
                        out.write(bytes);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                pending.clear();
            }
        }

        @Nullable
        Segment finish() throws IOException {
            endBlock(0);
            if (hashes.isEmpty()) {
                return null;
            }
            out.force(false);
            long[] filter = new long[hashes.size() / 5 + 1];
            hashes.forEach((long hash) -> filter[Segment.wordOf(hash, filter)] |= Segment.bitsOf(hash));
            MemorySegment file = out.map(FileChannel.MapMode.READ_ONLY, 0, out.size(), Arena.ofAuto());
            return new Segment(file, firstKeys.toArray(byte[][]::new), starts.toLongArray(), filter, hashes.size());
        }
    }
}
