package io.freshet.catalog;

import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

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
        noteLeft(name, isStored);
        noteLeft(bare(name), false);
        if (inOtherSchemas(name).anyMatch(other -> catalog.relationNamed(other).isPresent())) {
            contest(name);
        }
    }

    /** @param isStored whether the view's store knows it by this name */
    void take(long view, QualifiedName name, boolean isStored) {
        contestTables(name);
        boolean divides = wasLeft(name, false) || (!isStored && wasLeft(name, true));
        boolean isMadeAgain = !divides && wasLeft(name, true);
        if (hasNamesake(name) || (!divides && !isMadeAgain && wasLeft(bare(name), false))) {
            contest(name);
        }

        if (divides) {
            divide(view);
        } else if (isMadeAgain) {
            catalog.set(new Property.Passing(view, catalog.version()));
            catalog.set(new Property.MadeAgain(view, null));
        }
    }

    /** For a view that had the name last. Nothing else has been shown under it, but a search may have gone past it meanwhile. */
    void takeBack(QualifiedName name) {
        contestTables(name);
        if (hasNamesake(name)) {
            contest(name);
        }
    }

    /** A statement that finds the table may have found a view before. */
    void takeTable(TableDef table) {
        QualifiedName name = new QualifiedName(table.source(), table.name());
        contestTables(name);
        if (hasNamesake(name) || wasLeft(bare(name), false)) {
            contest(name);
        }
    }

    /** A call may now find any other function of that name, or a built-in one. */
    void leaveFunction(long function, QualifiedName name) {
        noteLeft(ofFunction(name), false);
        overloadsOf(name).filter(other -> other.id() != function).forEach(other -> {
            if (other.name().equals(name)) {
                announce(other.id());
            } else {
                contest(name);
            }
        });
        outdateEarlierNames();
    }

    /** Call it before the function has the name. */
    void takeFunction(long function, QualifiedName name) {
        if (wasLeft(ofFunction(name), false) || overloadsOf(name).findAny().isPresent()) {
            announce(function);
        }
        // It may suit a call better than a built-in one.
        outdateEarlierNames();
    }

    private static QualifiedName ofFunction(QualifiedName name) {
        return new QualifiedName("()", name.name());
    }

    /** It stands for a view's name in whichever schema. */
    private static QualifiedName bare(QualifiedName name) {
        return new QualifiedName("*", name.name());
    }

    private Stream<InlinedDef> overloadsOf(QualifiedName name) {
        return catalog.inlined().stream()
                .filter(each -> each instanceof InlinedDef.Function
                        && each.name().name().equals(name.name()));
    }

    private boolean hasNamesake(QualifiedName name) {
        return inOtherSchemas(name).anyMatch(other -> viewNamed(other).isPresent());
    }

    private Optional<Long> viewNamed(QualifiedName name) {
        return catalog.view(name.toString())
                .map(ViewDef::relation)
                .or(() -> catalog.plainView(name.toString()).map(InlinedDef::id));
    }

    private Stream<QualifiedName> inOtherSchemas(QualifiedName name) {
        return catalog.schemas().stream()
                .filter(schema -> !schema.equals(name.schema()))
                .map(schema -> new QualifiedName(schema, name.name()));
    }

    /** A statement may now find this object where it found another. A subscriber's viewpoint tells the two apart by itself. */
    private void announce(long object) {
        catalog.set(new Property.Passing(object, catalog.version()));
        outdateEarlierNames();
    }

    /** The same, for a statement that looks for the name in this schema and others. */
    private void contest(QualifiedName name) {
        catalog.set(new Property.Contested(name, catalog.version(), false));
        outdateEarlierNames();
    }

    private void contestTables(QualifiedName name) {
        if (mayHideTableOf(catalog, name)) {
            catalog.set(new Property.Contested(name, catalog.version(), true));
        }
    }

    private static boolean mayHideTableOf(Catalog catalog, QualifiedName name) {
        return catalog.sources.stream()
                .anyMatch(source ->
                        !source.equals(name.schema()) && NameSearch.isBuiltInTable(source, name.name(), catalog));
    }

    /** A name that was in use before the batch hides no more than it did, and no gateway has used a table that the batch has made. */
    private void settleHiddenTables(Catalog before) {
        catalog.properties(Property.Contested.class)
                .filter(mark -> mark.hidesTable() && mark.version() == catalog.version())
                .filter(mark -> before.relationNamed(mark.name()).isPresent() || !mayHideTableOf(before, mark.name()))
                .toList()
                .forEach(mark -> catalog.properties.compute(mark.key(), (key, _) -> before.properties.get(key)));
    }

    /** A gateway that lacks this change then shows no later moment. */
    void outdateEarlierNames() {
        catalog.set(new Property.NamesVersion(catalog.version()));
    }

    /** The source's positions say nothing of another that takes its name. */
    void leaveSource(String name) {
        long last = Property.FormerSource.named(name, catalog)
                .map(Property.FormerSource::last)
                .orElse(-1L);
        for (ViewDef view : List.copyOf(catalog.views())) {
            ViewDef.Switch since = view.since();
            if (since != null && since.furthestOn(name) > 0) {
                // That may be a namesake's position, from before drops were recorded.
                last = Math.max(last, since.furthestOn(name));
                catalog.views.update(view.withSwitch(since.forgetting(name)));
            }
        }

        catalog.set(new Property.FormerSource(name, catalog.version(), last));
        catalog.properties(Property.Naming.class).toList().forEach(naming -> catalog.set(naming.without(name)));
    }

    /** From the next moment on, the object's name stands for other rows. */
    void divide(long object) {
        catalog.set(new Property.Naming(object, null, null, null));
        catalog.set(new Property.NamesVersion(catalog.version()));
    }

    /** Ends a batch. Marks the names that it has passed on, and notes which of them read no source that they did not read before. */
    void settle(Catalog before) {
        settleHiddenTables(before);
        if (before.tables().stream().anyMatch(this::hasEnded) || new LostRights(before, catalog).areRevoked()) {
            outdateEarlierNames();
        }
        if (catalog.namesVersion() < catalog.version()) {
            return;
        }
        for (Property.Naming naming : catalog.properties(Property.Naming.class)
                .filter(each -> each.heads() == null)
                .toList()) {
            CatalogObject object = catalog.object(naming.object()).orElseThrow();
            catalog.set(new Property.Passing(object.id(), catalog.version()));
            (object.kind() == ObjectKind.FUNCTION
                            ? Optional.of(object.id())
                            : before.relationNamed(object.qualifiedName()))
                    .filter(earlier ->
                            before.storedSourcesOf(earlier).containsAll(catalog.storedSourcesOf(object.id())))
                    .flatMap(new FormerNames(before)::leastFrontierOf)
                    .ifPresent(least -> catalog.set(new Property.Naming(object.id(), null, null, least)));
        }
    }

    /** Whether the log's later changes, or their absence, may no longer say what becomes of a table that is read by this definition. */
    private boolean hasEnded(TableDef table) {
        return table.copiedAt() != Upstream.COPYING
                && catalog.table(table.id())
                        .filter(next -> next.columns().equals(table.columns())
                                && Objects.equals(next.upstream(), table.upstream()))
                        .isEmpty();
    }

    /**
     * How far the object's name may have come before it read the sources that it does, or any name that it is made of. Only the
     * store knows that for a view that was dropped and made again.
     */
    private Optional<Frontier> leastFrontierOf(long object) {
        Frontier least = Frontier.EMPTY;
        for (long part : catalog.partsOf(object)) {
            if (catalog.property(CatalogEntry.Kind.NAMING, part, "") instanceof Property.Naming naming) {
                least = least.join(naming.leastFrontier(catalog));
            }
            ViewDef view = catalog.viewOfRelation(part).orElse(null);
            if (view != null && view.name().equals(view.storedName()) && wasLeft(view.qualifiedName(), true)) {
                return Optional.empty();
            }
            if (view != null && view.since() != null) {
                least = view.since().tombstones().frontiers().stream().reduce(least, Frontier::join);
            }
        }
        return Optional.of(least);
    }

    private void noteLeft(QualifiedName name, boolean isStored) {
        int bit = bitOf(name, isStored);
        catalog.set(new Property.FormerNames(bit / Long.SIZE, wordOf(bit) | (1L << (bit % Long.SIZE))));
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
