package io.freshet.controller.protocol;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogEntry;
import io.freshet.core.codec.Codec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** A catalog on its way to a link or a disk, a few entries at a time. Encoding it whole would take several times its memory. */
public final class CatalogPieces {
    private static final int PIECE_BYTES = 1 << 20;
    private static final Codec<CatalogEntry> ENTRIES = Codec.of(CatalogEntry.class);

    /** Encoded entries. */
    public record Piece(List<byte[]> entries) {
        public long byteSize() {
            return entries.stream().mapToLong(bytes -> bytes.length).sum();
        }

        public List<CatalogEntry> decode() {
            return entries.stream().map(ENTRIES::decode).toList();
        }
    }

    private final Iterator<CatalogEntry> unread;

    public CatalogPieces(Catalog catalog) {
        this.unread = catalog.entries().iterator();
    }

    public boolean hasNext() {
        return unread.hasNext();
    }

    public Piece next() {
        List<byte[]> encoded = new ArrayList<>();
        for (long bytes = 0; bytes < PIECE_BYTES && unread.hasNext(); bytes += encoded.getLast().length) {
            encoded.add(ENTRIES.encode(unread.next()));
        }
        return new Piece(encoded);
    }
}
