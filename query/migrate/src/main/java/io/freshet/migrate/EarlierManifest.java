package io.freshet.migrate;

import io.freshet.catalog.Catalog;
import io.freshet.core.Frontier;
import java.util.List;

/** The manifest of a backup whose files have versions 1 to 3. */
public record EarlierManifest(EarlierCatalog catalog, Frontier frontier, long timeMicros) {
    public Catalog.Snapshot converted() {
        return catalog.convert(List.of()).snapshot();
    }
}
