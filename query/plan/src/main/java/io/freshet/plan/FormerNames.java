package io.freshet.plan;

import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * Remembers which names views have had. A subscriber resumes by a name and a frontier, so a view that takes such a name must
 * refuse the frontiers that its predecessor may have published. A view store sees to that only for views that were made under the
 * name and dropped under it.
 *
 * <p>A name is one bit, so they take little room however many there have been. Two that share one cost only a needless refusal.
 */
final class FormerNames {
    private static final int BITS = 1 << 19;

    private final Catalog catalog;

    FormerNames(Catalog catalog) {
        this.catalog = catalog;
    }

    /** @param isStored whether the view's store knows it by this name, and has dropped it */
    void leave(QualifiedName name, boolean isStored) {
        int bit = bitOf(name, isStored);
        catalog.set(new Property.FormerNames(bit / Long.SIZE, wordOf(bit) | (1L << (bit % Long.SIZE))));
    }

    /** @param isStored whether the view's store knows it by this name */
    void take(long view, QualifiedName name, boolean isStored) {
        if (wasLeft(name, false) || (!isStored && wasLeft(name, true))) {
            divide(view);
        }
    }

    /** From the next moment on, the object's name stands for other rows. */
    void divide(long object) {
        catalog.set(new Property.Naming(object, null, null, null));
        catalog.set(new Property.NamesVersion(catalog.version()));
    }

    /** Ends a batch. Notes which of the names that it has passed on read no source that they did not read before. */
    void settle(Catalog before) {
        if (ClusterVersion.spoken() < 6 || catalog.namesVersion() < catalog.version()) {
            return;
        }
        for (Property.Naming naming : catalog.properties(Property.Naming.class)
                .filter(each -> each.heads() == null)
                .toList()) {
            CatalogObject object = catalog.object(naming.object()).orElseThrow();
            (object.kind() == ObjectKind.FUNCTION
                            ? Optional.of(object.id())
                            : before.relationNamed(object.qualifiedName()))
                    .filter(earlier ->
                            before.storedSourcesOf(earlier).containsAll(catalog.storedSourcesOf(object.id())))
                    .ifPresent(earlier -> catalog.set(
                            new Property.Naming(object.id(), null, null, leastFrontierOf(earlier, before))));
        }
    }

    private static Frontier leastFrontierOf(long object, Catalog catalog) {
        return catalog.property(CatalogEntry.Kind.NAMING, object, "") instanceof Property.Naming naming
                ? naming.leastFrontier(catalog)
                : Frontier.EMPTY;
    }

    private boolean wasLeft(QualifiedName name, boolean isStored) {
        int bit = bitOf(name, isStored);
        return (wordOf(bit) & (1L << (bit % Long.SIZE))) != 0;
    }

    private long wordOf(int bit) {
        return catalog.property(CatalogEntry.Kind.FORMER_NAMES, bit / Long.SIZE, "")
                        instanceof Property.FormerNames known
                ? known.bits()
                : 0;
    }

    private static int bitOf(QualifiedName name, boolean isStored) {
        return Math.floorMod(
                Hashing.combine(Hashing.hash(name.toString().getBytes(StandardCharsets.UTF_8)), isStored ? 1 : 2),
                BITS);
    }
}
