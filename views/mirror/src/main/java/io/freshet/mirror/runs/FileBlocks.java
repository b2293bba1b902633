package io.freshet.mirror.runs;

import io.freshet.runtime.disk.DiskException;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Blocks in a mapped file, each after its length and checksum. After every so many comes a page with their positions, so the heap
 * has next to nothing of them. No read gives damaged bytes.
 */
final class FileBlocks implements Blocks {
    static final int PAGE_BLOCKS = 1024;
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final int LINE_BYTES = 64;
    private static final int TOUCHED_LINES = 4;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment file;
    private final long[] pages;
    private final int count;
    private final long byteSize;
    private final Consumer<DiskException> onDamage;

    FileBlocks(MemorySegment file, long[] pages, int count, long byteSize, Consumer<DiskException> onDamage) {
        this.file = file;
        this.pages = pages;
        this.count = count;
        this.byteSize = byteSize;
        this.onDamage = onDamage;
    }

    /** The checksum covers the position and the number, so a damaged page can't lead to another block. */
    static long header(int block, long position, byte[] data, int start, int length) {
        CRC32C sum = new CRC32C();
        sum.update(data, start, length);
        return (sum.getValue() + block + position) << Integer.SIZE | length;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public long byteSize() {
        return byteSize;
    }

    @Override
    public void load(int block, Window into) {
        long position = positionOf(block);
        require(position >= 0 && position <= file.byteSize() - HEADER_BYTES);
        long header = file.get(LONG, position);
        int length = (int) header;
        require(length >= 0 && length <= file.byteSize() - HEADER_BYTES - position);
        into.buffer = ByteArrays.grow(into.buffer, length + Long.BYTES, 0);
        MemorySegment.copy(file, ValueLayout.JAVA_BYTE, position + HEADER_BYTES, into.buffer, 0, length);
        require(header == header(block, position, into.buffer, 0, length));
        into.data = into.buffer;
        into.start = 0;
        into.end = length;
    }

    @Override
    public int touch(int[] blocks, int size) {
        int sum = 0;
        for (int i = 0; i < size; i++) {
            long position = positionOf(blocks[i]);
            for (int line = 0; line < TOUCHED_LINES; line++) {
                sum += file.get(
                        ValueLayout.JAVA_BYTE, Math.clamp(position + (long) line * LINE_BYTES, 0, file.byteSize() - 1));
            }
        }
        return sum;
    }

    private long positionOf(int block) {
        return file.get(LONG, pages[block / PAGE_BLOCKS] + (long) Long.BYTES * (block % PAGE_BLOCKS));
    }

    private void require(boolean isSound) {
        if (!isSound) {
            DiskException damage = new DiskException("cannot read a view's rows: their scratch file is damaged", null);
            onDamage.accept(damage);
            throw damage;
        }
    }
}
