package io.freshet.core.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The pages of a map on the heap as bytes, from which a restart makes them again without hashing or searching for any key.
 * A page is its depth, its first place, its number of entries and their size, and then their places and their records.
 */
public final class PackedPages {
    private static final int HEADER_BYTES = 1 + 3 * Integer.BYTES;
    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** Some pages, and the place at which the next starts. */
    public record Stretch(byte[] packed, long end) {}

    private PackedPages() {}

    /** Whether the image's pages are all small. A page of a few very long rows can't be handled in one piece. */
    public static boolean suit(RowMapView image) {
        return image instanceof PagedView pages
                && Arrays.stream(pages.directory).allMatch(page -> page.packedBytes() <= MAX_PAGE_BYTES);
    }

    /** Packs pages from this place on, until they take about so many bytes. They must {@link #suit}. */
    public static Stretch pack(RowMapView image, long from, int bytes) {
        PagedView pages = (PagedView) image;
        int size = 0;
        long end = from;
        for (; end < RowMapView.END && size < bytes; end = pages.pageEnd(end)) {
            size += HEADER_BYTES + pages.pageAt(end).packedBytes();
        }
        ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        for (long place = from; place < end; place = pages.pageEnd(place)) {
            Page page = pages.pageAt(place);
            page.pack(out.put((byte) page.depth).putInt((int) place));
        }
        return new Stretch(out.array(), end);
    }

    /** Adds pages to a map of {@link RowMap#inMemory} that has nothing but the pages before them. */
    public static void unpack(byte[] packed, RowMap map) {
        ByteBuffer in = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
        while (in.hasRemaining()) {
            int depth = in.get();
            long place = Integer.toUnsignedLong(in.getInt());
            ((PagedRowMap) map).adopt(depth, place, in);
        }
    }

    /** Visits the entries of packed pages. */
    public static void forEach(byte[] packed, RowMapView.Visitor visitor) {
        ByteBuffer in = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
        while (in.hasRemaining()) {
            Page.unpack(0, 0, in.position(in.position() + 1 + Integer.BYTES)).scan(0, RowMapView.END, visitor);
        }
    }
}
