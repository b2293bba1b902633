package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Sizes;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sorted file, and the pages of it that are in memory. Searches by hash land all over a file, so no page is better than
 * another: the files that are searched most for their size get to keep pages, and keep the first that they read.
 */
final class CachedFile {
    static final int PAGE_BLOCKS = Sizes.of(32, 2);

    private static final int MOST_PAGE_BYTES = 1 << 20;

    /** Reading a page costs about as much as reading a few blocks singly, so it waits until those have been. */
    private static final int READS_PER_PAGE_TO_KEEP = 2;

    private static final int READS_PER_PAGE_TO_AGE = 32;

    private final SortedFile file;
    private final HeapStore memory;
    private final byte[] @Nullable [] pages;
    private long cachedBytes;
    private long allowedBytes;
    private long reads;
    private int nextDropped;

    /** @param reads how often its entries have been read of late */
    CachedFile(SortedFile file, HeapStore memory, long reads) {
        this.file = file;
        this.memory = memory;
        this.pages = new byte[Math.ceilDiv(file.index().blocks(), PAGE_BLOCKS)][];
        this.reads = reads;
        memory.account(file.heapBytes());
    }

    /** Divides memory among files, and drops the pages of those that have too many. It reorders the list. */
    static void share(List<CachedFile> files, long bytes) {
        files.sort(Comparator.comparingDouble(each -> (double) -each.reads / each.bytes()));
        long left = Math.max(0, bytes);
        long unaged = 0;
        for (CachedFile each : files) {
            boolean isWorthIt = each.reads >= (long) READS_PER_PAGE_TO_KEEP * each.pages.length;
            each.allow(Math.min(left, isWorthIt ? each.bytes() : each.cachedBytes));
            left -= each.allowedBytes;
            unaged += each.reads - (long) READS_PER_PAGE_TO_AGE * each.pages.length;
        }
        if (unaged > 0) {
            files.forEach(each -> each.reads /= 2);
        }
    }

    SortedFile file() {
        return file;
    }

    long bytes() {
        return file.size().bytes();
    }

    long cachedBytes() {
        return cachedBytes;
    }

    long reads() {
        return reads;
    }

    /** The page that holds a block, or null if the block is to be read alone. */
    byte @Nullable [] pageOf(int block) {
        reads++;
        byte[] page = pages[block / PAGE_BLOCKS];
        return page != null || cachedBytes >= allowedBytes ? page : load(block / PAGE_BLOCKS);
    }

    byte @Nullable [] cachedPageOf(int block) {
        return pages[block / PAGE_BLOCKS];
    }

    /** Gives back its memory. The file can still be read until it is closed. */
    void forget() {
        allow(0);
        memory.account(-file.heapBytes());
    }

    private byte @Nullable [] load(int number) {
        int from = number * PAGE_BLOCKS;
        int to = Math.min(from + PAGE_BLOCKS, file.index().blocks());
        long length = file.lengthOf(from, to);
        if (length > Math.min(MOST_PAGE_BYTES, allowedBytes - cachedBytes)) {
            return null;
        }
        byte[] page = new byte[(int) length];
        file.read(from, to, page);
        pages[number] = page;
        account(page.length);
        return page;
    }

    private void allow(long bytes) {
        allowedBytes = bytes;
        for (; cachedBytes > allowedBytes; nextDropped = (nextDropped + 1) % pages.length) {
            byte[] page = pages[nextDropped];
            if (page != null) {
                pages[nextDropped] = null;
                account(-page.length);
            }
        }
    }

    private void account(int change) {
        cachedBytes += change;
        memory.account(change);
    }
}
