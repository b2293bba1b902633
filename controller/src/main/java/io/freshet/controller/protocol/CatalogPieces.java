package io.freshet.controller.protocol;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.plan.Catalog;
import io.freshet.plan.Replacements;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A catalog on its way to a link or a disk: the definitions of its tables and views a few at a time, and then the rest.
 * Encoding it whole would take several times its memory, and an earlier release set no limit to that.
 */
public final class CatalogPieces {
    private static final int PIECE_BYTES = 1 << 20;
    private static final Codec<Definition> DEFINITIONS = Codec.of(Definition.class);

    /** Encoded definitions. */
    public record Piece(List<byte[]> definitions) {
        public long byteSize() {
            return definitions.stream().mapToLong(bytes -> bytes.length).sum();
        }
    }

    private sealed interface Definition {}

    @Tag(1)
    private record Table(TableDef table) implements Definition {}

    @Tag(2)
    private record View(ViewDef view) implements Definition {}

    @Tag(3)
    private record Request(Replacements.Request request) implements Definition {}

    @Tag(4)
    private record Draft(ViewDef view) implements Definition {}

    @Tag(5)
    private record Retired(ViewDef view) implements Definition {}

    private final Catalog.Snapshot catalog;
    private final Iterator<Definition> unread;

    public CatalogPieces(Catalog catalog) {
        this.catalog = catalog.snapshot();
        Replacements.Saved replacements = this.catalog.replacements();
        List<Definition> all = new ArrayList<>();
        this.catalog.tables().forEach(table -> all.add(new Table(table)));
        this.catalog.views().forEach(view -> all.add(new View(view)));
        replacements.requests().forEach(request -> all.add(new Request(request)));
        replacements.drafts().forEach(view -> all.add(new Draft(view)));
        replacements.retired().forEach(view -> all.add(new Retired(view)));
        this.unread = all.iterator();
    }

    public boolean hasNext() {
        return unread.hasNext();
    }

    public Piece next() {
        List<byte[]> encoded = new ArrayList<>();
        for (long bytes = 0; bytes < PIECE_BYTES && unread.hasNext(); bytes += encoded.getLast().length) {
            encoded.add(DEFINITIONS.encode(unread.next()));
        }
        return new Piece(encoded);
    }

    /** The catalog without what the pieces hold. */
    public Catalog.Snapshot rest() {
        return new Assembly().inPlaceOfThoseIn(catalog);
    }

    /** Puts one catalog together again. */
    public static final class Assembly {
        private final List<TableDef> tables = new ArrayList<>();
        private final List<ViewDef> views = new ArrayList<>();
        private final List<Replacements.Request> requests = new ArrayList<>();
        private final List<ViewDef> drafts = new ArrayList<>();
        private final List<ViewDef> retired = new ArrayList<>();
        private boolean hasPieces;

        public void add(Piece piece) {
            hasPieces = true;
            for (byte[] bytes : piece.definitions()) {
                switch (DEFINITIONS.decode(bytes)) {
                    case Table(TableDef table) -> tables.add(table);
                    case View(ViewDef view) -> views.add(view);
                    case Request(Replacements.Request request) -> requests.add(request);
                    case Draft(ViewDef view) -> drafts.add(view);
                    case Retired(ViewDef view) -> retired.add(view);
                }
            }
        }

        /** With no pieces before it, the rest is the whole, as in the checkpoints of earlier formats. */
        public Catalog finish(Catalog.Snapshot rest) {
            return Catalog.of(hasPieces ? inPlaceOfThoseIn(rest) : rest);
        }

        private Catalog.Snapshot inPlaceOfThoseIn(Catalog.Snapshot other) {
            Replacements.Saved saved = other.replacements();
            return new Catalog.Snapshot(
                    other.version(),
                    other.sources(),
                    other.followed(),
                    tables,
                    views,
                    other.roles(),
                    other.indexes(),
                    new Replacements.Saved(requests, drafts, saved.closing(), retired, saved.endings()),
                    other.followedRevisions());
        }
    }
}
