package io.freshet.migrate;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property.Spared;
import io.freshet.catalog.SparedMarks;
import java.util.List;
import java.util.stream.Stream;

/** Converts the {@link SparedMarks} of releases 0.4.0 and 0.4.1, once, after which their objects are like any other. */
public final class EarlierSwaps {
    private EarlierSwaps() {}

    public static boolean areDueIn(Catalog catalog) {
        return catalog.properties(Spared.class).findAny().isPresent();
    }

    public static List<CatalogChange> conversion(Catalog catalog) {
        return Stream.<CatalogChange>concat(
                        catalog.properties(Spared.class)
                                .flatMap(mark -> SparedMarks.swapsOf(mark, catalog))
                                .map(CatalogChange.SetProperty::new),
                        catalog.properties(Spared.class).map(mark -> new CatalogChange.UnsetProperty(mark.key())))
                .toList();
    }
}
