package io.freshet.bench.data;

import java.util.ArrayList;
import java.util.List;

/**
 * A grid of ints that grows by rows, and holds -1 wherever nothing was set. Each column takes only the bits that its
 * largest value on the page needs, which halves the memory of a hundred million rows.
 */
final class PackedInts {
    private static final int PAGE_ROWS = 1 << 10;

    private final int columns;
    private final List<Page> pages = new ArrayList<>();

    PackedInts(int columns) {
        this.columns = columns;
    }

    int get(int row, int column) {
        int page = row / PAGE_ROWS;
        return page < pages.size() ? (int) pages.get(page).read(row % PAGE_ROWS, column) - 1 : -1;
    }

    void set(int row, int column, int value) {
        int number = row / PAGE_ROWS;
        while (pages.size() <= number) {
            pages.add(new Page(pages.isEmpty() ? new int[columns + 1] : pages.getLast().starts));
        }
        long code = Integer.toUnsignedLong(value + 1);
        int lacking =
                Long.SIZE - Long.numberOfLeadingZeros(code) - pages.get(number).bits(column);
        if (lacking > 0) {
            pages.set(number, pages.get(number).widened(column, lacking));
        }
        pages.get(number).write(row % PAGE_ROWS, column, code);
    }

    /** Rows lie one after another, so that reading one touches little memory. */
    private static final class Page {
        /** The bit of a row at which each column starts, and then the row's length. Pages share it. */
        private final int[] starts;

        private final int rowBits;
        private final long[] words;

        Page(int[] starts) {
            this.starts = starts;
            this.rowBits = starts[starts.length - 1];
            this.words = new long[PAGE_ROWS * rowBits / Long.SIZE + 2];
        }

        int bits(int column) {
            return starts[column + 1] - starts[column];
        }

        long read(int row, int column) {
            int at = row * rowBits + starts[column];
            int shift = at % Long.SIZE;
            long low = words[at / Long.SIZE] >>> shift;
            long high = words[at / Long.SIZE + 1] << 1 << (Long.SIZE - 1 - shift);
            return (low | high) & ((1L << bits(column)) - 1);
        }

        void write(int row, int column, long code) {
            int at = row * rowBits + starts[column];
            int shift = at % Long.SIZE;
            long flips = read(row, column) ^ code;
            words[at / Long.SIZE] ^= flips << shift;
            words[at / Long.SIZE + 1] ^= flips >>> 1 >>> (Long.SIZE - 1 - shift);
        }

        Page widened(int column, int moreBits) {
            int[] wider = starts.clone();
            for (int next = column + 1; next < wider.length; next++) {
                wider[next] += moreBits;
            }
            Page page = new Page(wider);
            for (int row = 0; row < PAGE_ROWS; row++) {
                for (int each = 0; each < starts.length - 1; each++) {
                    page.write(row, each, read(row, each));
                }
            }
            return page;
        }
    }
}
