package io.freshet.core.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Extendible hashing with pages that are copied on write. It grows a page at a time, so no change ever pauses for a
 * rehash of the whole table.
 */
final class PagedRowMap extends PagedView implements RowMap {
    /** Keys whose hashes collide make one page big instead of the directory huge. */
    private static final int MAX_DEPTH = 24;

    /** These bound what a wrong expectation costs. */
    private static final int MAX_PLANNED_DEPTH = 16;

    private static final int MAX_PLANNED_ENTRIES = 750;
    private static final int MAX_PLANNED_BYTES = 128 << 10;

    /** Pages of an earlier epoch may be in an image. */
    private long epoch;

    /** What each page is expected to hold, or 0 if nothing is known. */
    private int plannedEntries;

    private int plannedBytes;

    @SuppressWarnings("unused") // Written only so that the compiler keeps the loads of prefetch.
    private int touched;

    PagedRowMap() {
        super(new Page[] {new Page(0, 0)}, 0, 0);
    }

    /** A map with the pages that it will need, each of which takes its memory when it is first written. */
    PagedRowMap(long expectedEntries, long expectedBytes) {
        this();
        int depth = Math.min(MAX_PLANNED_DEPTH, Page.depthFor(expectedEntries, expectedBytes));
        directory = new Page[1 << depth];
        Arrays.setAll(directory, _ -> new Page(depth, 0));
        plannedEntries = (int) Math.min(MAX_PLANNED_ENTRIES, expectedEntries >> depth);
        plannedBytes = (int) Math.min(MAX_PLANNED_BYTES, (expectedBytes >> depth) * 9 / 8);
    }

    @Override
    public void put(Slice key, Slice value) {
        long place = key.place();
        Page page = pageToAddTo(place);
        int replaced = page.put(place, key, value);
        if (replaced < 0) {
            size++;
            byteSize += key.length() + value.length();
        } else {
            byteSize += value.length() - replaced;
        }
        splitIfFull(page, place);
    }

    @Override
    public long addCount(long place, Slice key, long diff) {
        Page page = pageToAddTo(place);
        int index = page.find(place, key);
        Slice old = page.valueIn(index);
        long count = old == null ? diff : Math.addExact(RowCounts.decode(old), diff);
        if (old != null) {
            size--;
            byteSize -= key.length() + old.length();
            page.removeAt(index);
        }
        if (count != 0) {
            Slice value = RowCounts.encode(count);
            size++;
            byteSize += key.length() + value.length();
            page.addReusingSpace(place, key, value);
            splitIfFull(page, place);
        }
        return count;
    }

    private Page pageToAddTo(long place) {
        Page page = ownPage(place);
        if (plannedEntries > 0) {
            page.reserveIfNew(plannedEntries, plannedBytes);
        }
        return page;
    }

    private void splitIfFull(Page page, long place) {
        if (page.isFull() && page.depth < MAX_DEPTH) {
            split(page, place);
        }
    }

    @Override
    public boolean remove(Slice key) {
        long place = key.place();
        int removed = ownPage(place).remove(place, key);
        if (removed < 0) {
            return false;
        }
        size--;
        byteSize -= key.length() + removed;
        return true;
    }

    @Override
    public RowMapView image() {
        epoch++;
        return new PagedView(directory.clone(), size, byteSize);
    }

    @Override
    public RowMap fork() {
        PagedRowMap fork = new PagedRowMap();
        fork.directory = directory.clone();
        fork.size = size;
        fork.byteSize = byteSize;
        fork.epoch = ++epoch;
        return fork;
    }

    @Override
    public void prefetch(long[] places, int count) {
        touched = touch(places, count);
    }

    /** Java has no prefetch, but loads that don't depend on one another miss the cache together instead of in turn. */
    private int touch(long[] places, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += pageAt(places[i]).touchSlot(places[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += pageAt(places[i]).touchRecord(places[i]);
        }
        return sum;
    }

    @Override
    public Filler filler(long entries, long bytes) {
        // Threads share the directory, so none may deepen it, or write a page that spans stretches.
        deepenTo(Math.min(MAX_DEPTH, Page.depthFor(size + entries, byteSize + bytes) + 1));
        for (long place = 0; place < END; place += END / Filler.STRETCHES) {
            while (pageAt(place).depth < Filler.STRETCH_BITS) {
                split(pageAt(place), place);
            }
        }
        return new PageFiller((int) Math.min(MAX_PLANNED_BYTES, bytes / Math.max(1, entries)));
    }

    @Override
    public long drainPage(long place, Visitor visitor) {
        plannedEntries = 0;
        Page page = pageAt(place);
        install(new Page(page.depth, epoch), place);
        page.scan(0, END, (key, value) -> {
            size--;
            byteSize -= key.length() + value.length();
            visitor.visit(key, value);
        });
        return pageEnd(place);
    }

    /** Takes a packed page for a stretch of places that has no entry, and after which none has. */
    void adopt(int depth, long place, ByteBuffer packed) {
        Page page = Page.unpack(depth, epoch, packed);
        deepenTo(depth);
        install(page, place);
        size += page.count();
        byteSize += page.contentBytes();
    }

    private void deepenTo(int depth) {
        while (directory.length < 1 << depth) {
            Page[] shallow = directory;
            directory = new Page[shallow.length * 2];
            Arrays.setAll(directory, index -> shallow[index / 2]);
        }
    }

    private Page ownPage(long place) {
        Page page = pageAt(place);
        return page.epoch == epoch ? page : install(page.fork(epoch), place);
    }

    private void split(Page page, long place) {
        deepenTo(page.depth + 1);
        long bit = END >>> (page.depth + 1);
        install(page.half(0, epoch), place & ~bit);
        install(page.half(1, epoch), place | bit);
    }

    private Page install(Page page, long place) {
        int run = directory.length >>> page.depth;
        int first = indexOf(place) & -run;
        Arrays.fill(directory, first, first + run, page);
        return page;
    }

    private final class PageFiller implements Filler {
        private final int meanLength;

        PageFiller(int meanLength) {
            this.meanLength = meanLength;
        }

        /** Each pass needs what the one before has loaded, and is short enough for all its misses to overlap. */
        @Override
        public int prefetch(long[] places, int count) {
            int sum = 0;
            for (int i = 0; i < count; i++) {
                sum += pageAt(places[i]).count();
            }
            for (int i = 0; i < count; i++) {
                sum += pageAt(places[i]).touchArrays();
            }
            for (int i = 0; i < count; i++) {
                Page page = pageAt(places[i]);
                sum += page.touchSlot(places[i]) + page.touchEnd(meanLength);
            }
            return sum;
        }

        @Override
        public boolean add(long place, Slice key, Slice value) {
            Page page = ownPage(place);
            boolean added = page.addNew(place, key, value, plannedEntries, plannedBytes);
            if (page.isFull() && 1 << page.depth < directory.length) {
                split(page, place);
            }
            return added;
        }

        @Override
        public void finish(long entries, long bytes) {
            size += entries;
            byteSize += bytes;
        }
    }
}
