package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Chunk;

/**
 * Brings near what searches of a file by hash will need. Each stage is a loop without dependencies, so that the misses of a
 * whole chunk overlap: those of the processor's cache, and those of the machine's.
 */
final class FilePrefetch {
    private static final int LINE_BYTES = 64;
    private static final int LINES_TOUCHED = 6;

    private final int[] found = new int[Chunk.CAPACITY];
    private final long[] positions = new long[Chunk.CAPACITY];

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    void fetch(CachedFile cached, long[] hashes, int count) {
        SortedFile file = cached.file();
        BlockIndex index = file.index();
        int candidates = 0;
        for (int i = 0; i < count; i++) {
            found[candidates] = (int) hashes[i];
            candidates += file.filter().mayHave((int) hashes[i]) && (i == 0 || hashes[i] != hashes[i - 1]) ? 1 : 0;
        }
        long sum = 0;
        for (int i = 0; i < candidates; i++) {
            sum += index.touch(found[i]);
        }
        for (int i = 0; i < candidates; i++) {
            found[i] = index.likelyBlock(found[i]);
        }
        int unread = 0;
        for (int i = 0; i < candidates; i++) {
            byte[] page = cached.cachedPageOf(found[i]);
            if (page == null) {
                positions[unread++] = index.position(found[i]);
                continue;
            }
            int start = (int) file.lengthOf(found[i] - found[i] % CachedFile.PAGE_BLOCKS, found[i]);
            for (int line = 0; line < LINES_TOUCHED; line++) {
                sum += page[Math.min(start + line * LINE_BYTES, page.length - 1)];
            }
        }
        touched = sum;
        file.file().prefetch(positions, unread, (int) file.lengthOf(0, 1));
    }
}
