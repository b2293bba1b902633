package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.controller.protocol.CatalogPieces;
import java.util.ArrayList;
import java.util.List;

/** One version of the catalog, encoded once for all the gateways that are being sent it, as far as the first has come. */
final class EncodedCatalog {
    private final long version;
    private final CatalogPieces rest;
    private final List<CatalogPieces.Piece> pieces = new ArrayList<>();

    EncodedCatalog(Catalog catalog) {
        this.version = catalog.version();
        this.rest = new CatalogPieces(catalog);
    }

    long version() {
        return version;
    }

    boolean has(int piece) {
        return piece < pieces.size() || rest.hasNext();
    }

    /** Each reader asks for them in order. */
    CatalogPieces.Piece get(int piece) {
        if (piece == pieces.size()) {
            pieces.add(rest.next());
        }
        return pieces.get(piece);
    }
}
