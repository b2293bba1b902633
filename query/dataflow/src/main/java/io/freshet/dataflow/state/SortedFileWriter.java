package io.freshet.dataflow.state;

import io.freshet.core.Bytes;
import io.freshet.core.storage.ScratchFile;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Writes a {@link SortedFile}. An entry is the number of bytes that it shares with the one before in its block, the number of
 * the others with two bits for its count, those bytes, and the count if it isn't 1 or -1. Numbers have seven bits to a byte.
 */
final class SortedFileWriter {
    static final int COUNT_BITS = 2;
    static final int ONE = 0;
    static final int MINUS_ONE = 1;
    static final int OTHER = 2;

    private static final int BUFFER_BYTES = Sizes.of(64 << 10, 128);
    private static final int MOST_OVERHEAD = 20 + SortedFile.CHECKSUM_BYTES;

    private final ScratchFile file;
    private final BagKind kind;
    private final int blockBytes;
    private final HashFilter filter;
    private final LongArrayList index = new LongArrayList();

    private byte[] buffer = ByteArrays.EMPTY_ARRAY;
    private long written;
    private int blockStart;
    private int end;

    private byte[] last = ByteArrays.EMPTY_ARRAY;
    private int lastLength;

    private long entries;
    private long retractions;
    private long prefixes;
    private long total;

    /** @param filter an empty one, which is given each entry's prefix */
    SortedFileWriter(ScratchFile file, BagKind kind, int blockBytes, HashFilter filter) {
        this.file = file;
        this.kind = kind;
        this.blockBytes = blockBytes;
        this.filter = filter;
    }

    /** Adds a string that is greater than the last. */
    void add(byte[] string, int length, long count) {
        add(string, 0, length, count);
    }

    void add(byte[] page, int offset, int length, long count) {
        int shared = entries == 0 ? 0 : Arrays.mismatch(last, 0, lastLength, page, offset, offset + length);
        if (length > last.length) {
            last = ByteArrays.grow(last, length);
        }
        Bytes.append(page, offset + shared, last, shared, length - shared);
        lastLength = length;
        if (shared < Integer.BYTES) {
            prefixes++;
            filter.add(LayerCursor.prefixOf(last, length));
        }
        if (end == blockStart) {
            BlockIndex.describe(index, kind, last, length, written + end, total);
            shared = 0;
        }
        encode(page, offset + shared, shared, length - shared, count);
        entries++;
        retractions += count < 0 ? 1 : 0;
        total += count;
        if (end - blockStart >= blockBytes) {
            endBlock();
        }
    }

    SortedFile finish() {
        if (end > blockStart) {
            endBlock();
        }
        writeOut();
        BlockIndex.describe(index, kind, last, 0, written, total);
        return SortedFile.finish(
                file,
                new SortedFile.Size(written, entries, retractions, prefixes),
                new BlockIndex(index.toLongArray(), kind),
                filter);
    }

    private void encode(byte[] page, int restAt, int shared, int rest, long count) {
        int form = count == 1 ? ONE : count == -1 ? MINUS_ONE : OTHER;
        if (end + rest + MOST_OVERHEAD > buffer.length) {
            buffer = ByteArrays.grow(buffer, end + rest + MOST_OVERHEAD);
        }
        putNumber(shared);
        putNumber((long) rest << COUNT_BITS | form);
        Bytes.append(page, restAt, buffer, end, rest);
        end += rest;
        if (form == OTHER) {
            putNumber(count << 1 ^ count >> (Long.SIZE - 1));
        }
    }

    private void putNumber(long number) {
        long left = number;
        for (; (left & ~0x7FL) != 0; left >>>= 7) {
            buffer[end++] = (byte) (left | 0x80);
        }
        buffer[end++] = (byte) left;
    }

    private void endBlock() {
        SortedFile.seal(buffer, blockStart, end, written + blockStart);
        end += SortedFile.CHECKSUM_BYTES;
        blockStart = end;
        if (end >= BUFFER_BYTES) {
            writeOut();
        }
    }

    private void writeOut() {
        file.append(buffer, end);
        written += end;
        end = 0;
        blockStart = 0;
    }
}
