package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.SortedFileWriter.COUNT_BITS;

import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import org.jspecify.annotations.Nullable;

/** A place in a sorted file. A search reads one block, and a scan reads further ahead the longer it lasts. */
final class FileCursor extends LayerCursor {
    private static final int MOST_READ_AHEAD_BYTES = Sizes.of(64 << 10, 256);

    private final SortedFile file;
    private final BlockIndex index;
    private final @Nullable CachedFile cache;

    // The blocks that were read last.
    private byte[] buffer = ByteArrays.EMPTY_ARRAY;
    private int bufferedFrom;
    private int bufferedTo;

    // The block that it is in, and where its entries lie in the data.
    private int block;
    private byte[] data = buffer;
    private int start;
    private int end;

    // Where the entry starts, and how far decoding has come.
    private int entryAt;
    private int at;

    /** The sum of the counts that the last search passed in its block. */
    private long passed;

    /** For any thread. */
    FileCursor(SortedFile file) {
        this(file, null);
    }

    /** For the range's own thread. */
    FileCursor(CachedFile cache) {
        this(cache.file(), cache);
    }

    private FileCursor(SortedFile file, @Nullable CachedFile cache) {
        this.file = file;
        this.index = file.index();
        this.cache = cache;
    }

    @Override
    boolean mayHave(int prefix) {
        return file.filter().mayHave(prefix);
    }

    @Override
    public boolean seek(ByteArrayList sought) {
        enter(Math.max(0, lastBlockBefore(sought)));
        return findInBlock(sought) || next();
    }

    @Override
    public boolean seekBefore(ByteArrayList sought) {
        int last = lastBlockBefore(sought);
        if (last < 0) {
            return false;
        }
        enter(last);
        return decodeUpTo(findInBlock(sought) ? entryAt : end);
    }

    @Override
    public boolean next() {
        if (at == end) {
            if (block + 1 == index.blocks()) {
                return false;
            }
            enter(block + 1);
        }
        decode();
        return true;
    }

    @Override
    public boolean previous() {
        if (entryAt > start) {
            return decodeUpTo(entryAt);
        }
        if (block == 0) {
            return false;
        }
        enter(block - 1);
        return decodeUpTo(end);
    }

    long countOf(ByteArrayList string) {
        return seek(string) && compareTo(string.elements(), string.size()) == 0 ? count : 0;
    }

    /** The sum of the counts of all lesser strings, in a ranked bag. */
    long countBefore(ByteArrayList string) {
        enter(Math.max(0, lastBlockBefore(string)));
        findInBlock(string);
        return index.countBefore(block) + passed;
    }

    /** The last block whose first entry is less than the string, or -1. */
    private int lastBlockBefore(ByteArrayList sought) {
        long high = wordOf(sought.elements(), sought.size(), 0);
        long low = wordOf(sought.elements(), sought.size(), Long.BYTES);
        int from = index.firstAfter(high, low, true);
        if (from < index.blocks() && index.compare(from, high, low) == 0) {
            for (int to = index.firstAfter(high, low, false); from < to; ) {
                enter((from + to) >>> 1);
                decode();
                if (compareTo(sought.elements(), sought.size()) < 0) {
                    from = block + 1;
                } else {
                    to = block;
                }
            }
        }
        return from - 1;
    }

    /**
     * Goes from the start of a block to its first entry at or after the string. An entry that shares more with the one before
     * than that one did with the string is also less, so most are passed unread.
     */
    private boolean findInBlock(ByteArrayList string) {
        byte[] sought = string.elements();
        int soughtLength = string.size();
        passed = 0;
        for (int matched = 0; at < end; ) {
            entryAt = at;
            int shared = (int) number();
            int header = (int) number();
            int rest = header >>> COUNT_BITS;
            int restAt = at;
            at += rest;
            count = countOf(header);
            if (shared == matched) {
                int most = Math.min(shared + rest, soughtLength);
                int offset = restAt - shared;
                while (matched < most && data[offset + matched] == sought[matched]) {
                    matched++;
                }
                if (matched < most
                        ? Byte.compareUnsigned(data[offset + matched], sought[matched]) > 0
                        : matched == soughtLength) {
                    return take(sought, shared, restAt, rest);
                }
            } else if (shared < matched) {
                return take(sought, shared, restAt, rest);
            }
            passed += count;
        }
        return false;
    }

    private boolean take(byte[] sought, int shared, int restAt, int rest) {
        setRest(shared, restAt, rest);
        System.arraycopy(sought, 0, key, 0, shared);
        return true;
    }

    /** Goes to the block's entry that ends here. */
    private boolean decodeUpTo(int stop) {
        for (at = start; at < stop; ) {
            decode();
        }
        return true;
    }

    private void decode() {
        entryAt = at;
        int shared = (int) number();
        int header = (int) number();
        int rest = header >>> COUNT_BITS;
        setRest(shared, at, rest);
        at += rest;
        count = countOf(header);
    }

    private void setRest(int shared, int restAt, int rest) {
        length = shared + rest;
        if (length > key.length) {
            key = ByteArrays.grow(key, length);
        }
        System.arraycopy(data, restAt, key, shared, rest);
    }

    private long countOf(int header) {
        int form = header & ((1 << COUNT_BITS) - 1);
        if (form != SortedFileWriter.OTHER) {
            return form == SortedFileWriter.ONE ? 1 : -1;
        }
        long folded = number();
        return folded >>> 1 ^ -(folded & 1);
    }

    private long number() {
        byte first = data[at++];
        return first >= 0 ? first : longNumber(first);
    }

    private long longNumber(byte first) {
        long number = first & 0x7F;
        for (int shift = 7; ; shift += 7) {
            byte next = data[at++];
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }

    private void enter(int number) {
        block = number;
        boolean buffered = block >= bufferedFrom && block < bufferedTo;
        byte[] page = cache == null || buffered ? null : cache.pageOf(block);
        if (page == null && !buffered) {
            read();
        }
        data = page == null ? buffer : page;
        int first = page == null ? bufferedFrom : block - block % CachedFile.PAGE_BLOCKS;
        start = (int) file.lengthOf(first, block);
        end = (int) file.lengthOf(first, block + 1) - SortedFile.CHECKSUM_BYTES;
        at = start;
    }

    private void read() {
        int wanted = block == bufferedTo ? Math.min(block + 2 * (bufferedTo - bufferedFrom), index.blocks()) : 0;
        int to = block + 1;
        while (to < wanted && file.lengthOf(block, to + 1) <= MOST_READ_AHEAD_BYTES) {
            to++;
        }
        buffer = ByteArrays.grow(buffer, (int) file.lengthOf(block, to), 0);
        bufferedTo = bufferedFrom;
        file.read(block, to, buffer);
        bufferedFrom = block;
        bufferedTo = to;
    }
}
