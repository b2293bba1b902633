package io.freshet.core.storage;

import org.jspecify.annotations.Nullable;

/** Reads a directory of {@link Page}s that is indexed by the first bits of a place. On its own, it is an image. */
sealed class PagedView implements RowMapView permits PagedRowMap {
    /** Its length is a power of two. A page of less than the full depth fills a run of it. */
    Page[] directory;

    long size;
    long byteSize;

    PagedView(Page[] directory, long size, long byteSize) {
        this.directory = directory;
        this.size = size;
        this.byteSize = byteSize;
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public long byteSize() {
        return byteSize;
    }

    @Override
    public @Nullable Slice get(Slice key) {
        if (size == 0) {
            return null;
        }
        long place = key.place();
        return pageAt(place).get(place, key);
    }

    @Override
    public long pageEnd(long place) {
        return (place | ((END >>> pageAt(place).depth) - 1)) + 1;
    }

    @Override
    public void scan(long from, long to, Visitor visitor) {
        for (long place = from; place < to; place = pageEnd(place)) {
            pageAt(place).scan(from, to, visitor);
        }
    }

    final Page pageAt(long place) {
        return directory[indexOf(place)];
    }

    final int indexOf(long place) {
        return (int) ((place * directory.length) >>> Integer.SIZE);
    }
}
