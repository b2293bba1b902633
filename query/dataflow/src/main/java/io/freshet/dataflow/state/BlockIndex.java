package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Where each block of a {@link SortedFile} lies, and the first sixteen bytes of its first entry. */
final class BlockIndex {
    static final int BYTES_PER_BLOCK = 25;

    private static final int HIGH = 0;
    private static final int LOW = 1;
    private static final int POSITION = 2;
    private static final int COUNT_BEFORE = 3;
    private static final int BLOCKS_PER_PART = 4;

    /** A few words for each block, and for one more that marks the end. */
    private final long[] words;

    private final int width;
    private final int blocks;

    /** For each equal part of all prefixes, the first block that starts in it or later. Only hashes are even enough for many. */
    private final int[] firstOfPart;

    BlockIndex(long[] words, BagKind kind) {
        this.words = words;
        this.width = widthOf(kind);
        this.blocks = words.length / width - 1;
        int parts = kind == BagKind.HASHED ? blocks / BLOCKS_PER_PART + 1 : 1;
        this.firstOfPart = new int[parts + 1];
        for (int part = 0, block = 0; part <= parts; part++) {
            while (block < blocks && partOf(words[block * width + HIGH]) < part) {
                block++;
            }
            firstOfPart[part] = block;
        }
    }

    /** Adds a block's words to those that an index will be made of. */
    static void describe(LongArrayList words, BagKind kind, byte[] first, int length, long position, long countBefore) {
        words.add(LayerCursor.wordOf(first, length, 0));
        words.add(LayerCursor.wordOf(first, length, Long.BYTES));
        words.add(position);
        if (widthOf(kind) > COUNT_BEFORE) {
            words.add(countBefore);
        }
    }

    long[] words() {
        return words;
    }

    int blocks() {
        return blocks;
    }

    long bytes() {
        return (long) words.length * Long.BYTES + (long) firstOfPart.length * Integer.BYTES;
    }

    long position(int block) {
        return words[block * width + POSITION];
    }

    /** The sum of the counts in all earlier blocks of a ranked bag. */
    long countBefore(int block) {
        return words[block * width + COUNT_BEFORE];
    }

    /** The first block that starts after these sixteen bytes or, with {@code orWith}, with them. */
    int firstAfter(long high, long low, boolean orWith) {
        int part = partOf(high);
        int from = firstOfPart[part];
        for (int to = firstOfPart[part + 1]; from < to; ) {
            int middle = (from + to) >>> 1;
            int order = compare(middle, high, low);
            if (order > 0 || (order == 0 && orWith)) {
                to = middle;
            } else {
                from = middle + 1;
            }
        }
        return from;
    }

    /** The block in which a search for a key with this hash will probably start. */
    int likelyBlock(int hash) {
        return Math.max(0, firstAfter((long) hash << Integer.SIZE ^ Long.MIN_VALUE, Long.MIN_VALUE, true) - 1);
    }

    /** Loads the words that such a search reads first. The result means nothing. */
    long touch(int hash) {
        int block = firstOfPart[HashFilter.partOf(hash, firstOfPart.length - 1)];
        return position(Math.max(0, block - 1))
                + position(Math.min(block + 1, blocks))
                + position(Math.min(block + 3, blocks));
    }

    int compare(int block, long high, long low) {
        int order = Long.compare(words[block * width + HIGH], high);
        return order != 0 ? order : Long.compare(words[block * width + LOW], low);
    }

    private int partOf(long high) {
        return HashFilter.partOf((int) ((high ^ Long.MIN_VALUE) >>> Integer.SIZE), firstOfPart.length - 1);
    }

    private static int widthOf(BagKind kind) {
        return kind == BagKind.RANKED ? COUNT_BEFORE + 1 : COUNT_BEFORE;
    }
}
