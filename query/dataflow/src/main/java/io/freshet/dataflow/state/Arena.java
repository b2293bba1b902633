package io.freshet.dataflow.state;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Allocates records in pages of bytes. A record is known by a positive int: its page, then its offset in units of
 * eight bytes. Freed records are chained by size and used again.
 */
final class Arena {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle BIG_ENDIAN_INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static final int UNIT = 8;
    /** Pages of 256 KiB, which the collector never treats as humongous. */
    private static final int OFFSET_BITS = Sizes.of(15, 8);

    private static final int PAGE_BYTES = UNIT << OFFSET_BITS;
    private static final int MAX_PAGES = 1 << (Integer.SIZE - 1 - OFFSET_BITS);
    /** Sizes up to this many units have a class each. Larger ones are rounded up to a power of two. */
    private static final int EXACT_UNITS = 128;

    private final HeapStore store;
    private byte[][] pages = {ByteArrays.EMPTY_ARRAY};
    private int pageCount = 1;
    /** The end of the last page's records. No record starts at 0 in the first page, since 0 means none. */
    private int end = UNIT;

    private int[] freeBySize = IntArrays.EMPTY_ARRAY;

    Arena(HeapStore store) {
        this.store = store;
    }

    /** A record with arbitrary contents. It may move the pages that {@link #page} gave out. */
    int allocate(int bytes) {
        int units = units(bytes);
        int sizeClass = sizeClass(units);
        if (sizeClass < freeBySize.length && freeBySize[sizeClass] != StateStore.NONE) {
            int record = freeBySize[sizeClass];
            freeBySize[sizeClass] = getInt(record, 0);
            return record;
        }
        int length = units * UNIT;
        if (length > pages[pageCount - 1].length - end) {
            makeRoom(length);
        }
        int record = (pageCount - 1) << OFFSET_BITS | end / UNIT;
        end += length;
        return record;
    }

    /** Frees a record, given the size that it was allocated with. */
    void free(int record, int bytes) {
        int sizeClass = sizeClass(units(bytes));
        if (sizeClass >= freeBySize.length) {
            freeBySize = IntArrays.grow(freeBySize, sizeClass + 1);
        }
        putInt(record, 0, freeBySize[sizeClass]);
        freeBySize[sizeClass] = record;
    }

    /** Frees every record, and all pages but the first. */
    void clear() {
        for (; pageCount > 1; pageCount--) {
            store.account(-pages[pageCount - 1].length);
            pages[pageCount - 1] = ByteArrays.EMPTY_ARRAY;
        }
        end = UNIT;
        Arrays.fill(freeBySize, StateStore.NONE);
    }

    /** Frees the first page too. */
    void release() {
        clear();
        store.account(-pages[0].length);
        pages[0] = ByteArrays.EMPTY_ARRAY;
    }

    void transfer(Tape tape) {
        if (tape.isLoading()) {
            release();
        }
        pageCount = tape.number(pageCount);
        pages = Arrays.copyOf(pages, Math.max(pages.length, pageCount));
        for (int page = 0; page < pageCount; page++) {
            pages[page] = tape.bytes(tape.isLoading() ? ByteArrays.EMPTY_ARRAY : pages[page]);
            if (tape.isLoading()) {
                store.account(pages[page].length);
            }
        }
        end = tape.number(end);
        freeBySize = Arrays.copyOf(freeBySize, tape.number(freeBySize.length));
        Arrays.setAll(freeBySize, sizeClass -> tape.number(freeBySize[sizeClass]));
    }

    byte[] page(int record) {
        return pages[record >>> OFFSET_BITS];
    }

    static int offset(int record) {
        return (record & ((1 << OFFSET_BITS) - 1)) * UNIT;
    }

    int getInt(int record, int at) {
        return (int) INTS.get(page(record), offset(record) + at);
    }

    int getBigEndianInt(int record, int at) {
        return (int) BIG_ENDIAN_INTS.get(page(record), offset(record) + at);
    }

    void putBigEndianInt(int record, int at, int value) {
        BIG_ENDIAN_INTS.set(page(record), offset(record) + at, value);
    }

    void putInt(int record, int at, int value) {
        INTS.set(page(record), offset(record) + at, value);
    }

    long getLong(int record, int at) {
        return (long) LONGS.get(page(record), offset(record) + at);
    }

    void putLong(int record, int at, long value) {
        LONGS.set(page(record), offset(record) + at, value);
    }

    void putBytes(int record, int at, byte[] bytes, int offset, int length) {
        System.arraycopy(bytes, offset, page(record), offset(record) + at, length);
    }

    /** The first page grows by doubling, so that the many small structures stay small. */
    private void makeRoom(int length) {
        if (pageCount == 1 && length <= PAGE_BYTES - end) {
            int size = Math.min(PAGE_BYTES, Math.max(end + length, 2 * pages[0].length));
            store.account(size - pages[0].length);
            pages[0] = Arrays.copyOf(pages[0], size);
            return;
        }
        if (pageCount == MAX_PAGES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "one operator's state is over 16 GB in one key range");
        }
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount);
        }
        int size = Math.max(PAGE_BYTES, length);
        store.account(size);
        pages[pageCount++] = new byte[size];
        end = 0;
    }

    private static int units(int bytes) {
        int units = Math.max(1, Math.ceilDiv(bytes, UNIT));
        return units <= EXACT_UNITS ? units : Integer.highestOneBit(units - 1) << 1;
    }

    private static int sizeClass(int units) {
        return units <= EXACT_UNITS ? units : EXACT_UNITS + Integer.numberOfTrailingZeros(units);
    }
}
