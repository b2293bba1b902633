package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Sizes;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sorted file, and the pages of it that are in memory. Searches by hash land all over a file, so no page is better than
 * another: the files that are searched {@linkplain Use enough} for their size get to keep pages, and keep the first that they read.
 */
final class CachedFile {
    static final int PAGE_BLOCKS = Sizes.of(32, 2);

    private static final int MOST_PAGE_BYTES = 1 << 20;

    /** Pages that have been read stay until they are used so many times less. */
    private static final int TIMES_LESS_TO_DROP = 4;

    private final SortedFile file;
    private final HeapStore memory;
    private final byte[] @Nullable [] pages;
    private final Use use;
    private long cachedBytes;
    private long allowedBytes;
    private double paidShare;
    private int nextDropped;

    CachedFile(SortedFile file, HeapStore memory, Use use) {
        this.file = file;
        this.memory = memory;
        this.pages = new byte[Math.ceilDiv(file.index().blocks(), PAGE_BLOCKS)][];
        this.use = use;
        memory.account(file.heapBytes());
    }

    /** Divides memory among the files that pay for it, and drops the pages of those that have too many. It reorders the list. */
    static void share(List<CachedFile> files, long bytes, long now) {
        files.forEach(each -> each.paidShare = each.use.paidBytes(now) / (double) each.bytes());
        files.sort(Comparator.comparingDouble(each -> -each.paidShare));
        long left = Math.max(0, bytes);
        for (CachedFile each : files) {
            long kept = each.paidShare * TIMES_LESS_TO_DROP >= 1 ? each.cachedBytes : 0;
            each.allow(Math.min(left, each.paidShare >= 1 ? each.bytes() : kept));
            left -= each.allowedBytes;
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

    Use use() {
        return use;
    }

    /** The page that holds a block, or null if the block is to be read alone. */
    byte @Nullable [] pageOf(int block) {
        use.add(1, Use.SEARCH_NANOS);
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
