package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** Short strings of bytes, by their numbers. */
sealed interface Blocks permits HeapBlocks, FileBlocks {
    int count();

    /** The memory or the disk that they take. */
    long byteSize();

    void load(int block, Window into);

    /** Brings the starts of these blocks into the processor's cache, all at once. The result only keeps the reads from being dropped. */
    int touch(int[] blocks, int count);

    /** Where a block lies, until another is loaded. */
    final class Window {
        byte[] data = ByteArrays.EMPTY_ARRAY;
        int start;
        int end;

        /** For blocks that have to be copied. */
        byte[] buffer = ByteArrays.EMPTY_ARRAY;
    }

    /** Takes blocks in the order of their numbers. */
    interface Writer {
        void add(byte[] data, int start, int end);

        Blocks finish();
    }
}
