package io.freshet.storage;

import io.freshet.core.storage.RowMapView;
import io.freshet.runtime.disk.DiskMap;

/**
 * The part of a map that is on disk, as it was at one time.
 *
 * @param pageWidth how many places hold a page's worth of entries
 */
record Spilled(Files files, DiskMap.Snapshot entries, long pageWidth) {
    private static final int PAGE_ENTRIES = 512;
    private static final int PAGE_BYTES = 128 << 10;

    /** A map on disk. Once two forks lie on it, neither may write it: each takes a copy when it next spills. */
    static final class Files {
        final DiskMap map;
        boolean shared;

        Files(DiskMap map) {
            this.map = map;
        }
    }

    /** The files as they are now, which hold about so many entries and bytes. */
    static Spilled of(Files files, long size, long byteSize) {
        long pages = Math.max(size / PAGE_ENTRIES, Math.min(2 * size, byteSize / PAGE_BYTES));
        return new Spilled(
                files,
                new RecentReads(files.map.snapshot()),
                Math.max(1, RowMapView.END / Long.highestOneBit(2 * pages + 1)));
    }

    long pageEnd(long place) {
        return (place | (pageWidth - 1)) + 1;
    }
}
