package io.freshet.plan;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Marks what PostgreSQL would have dropped with a {@link Twins twin}, and Freshet has kept. A mark lasts until a statement finds its
 * object, which is just where PostgreSQL would have said that it doesn't exist.
 *
 */
public final class Sparing {
    private final Catalog catalog;

    public Sparing(Catalog catalog) {
        this.catalog = catalog;
    }

    /** What a statement spares. */
    public List<Long> sparedBy(List<Premise> premises, List<CatalogChange> changes) {
        Set<Long> dropped = Trades.cascades(premises) ? Trades.dropped(changes) : Set.of();
        return new Trades(catalog)
                .confirmedBy(dropped)
                .flatMap(trade -> Dependents.withSinks(trade.object(), catalog).stream())
                .filter(id -> !dropped.contains(id))
                .distinct()
                .toList();
    }

    /** The marks that a statement ends, and then those that it makes. */
    public List<CatalogChange> marking(List<Premise> premises, List<CatalogChange> changes) {
        Stream<Long> ended =
                premises.stream().flatMap(premise -> premise.found().stream()).filter(this::isMarked);
        return Stream.<CatalogChange>concat(
                        ended.distinct()
                                .map(id -> new CatalogChange.UnsetProperty(
                                        Property.Spared.of(id).key())),
                        sparedBy(premises, changes).stream()
                                .map(id -> new CatalogChange.SetProperty(Property.Spared.of(id))))
                .toList();
    }

    /** Whether PostgreSQL would have dropped a view and all that depends on it, so that whoever made that happen takes its name to be free. */
    public boolean isSpared(long view) {
        return isMarked(view) && withDependents(view).allMatch(this::isMarked);
    }

    /** What must still hold when a spared view is dropped with its dependents. Another statement may drop some of them first. */
    public List<Premise> stillSpared(long view) {
        return withDependents(view)
                .<Premise>map(id -> Premise.HasProperty.of(Property.Spared.of(id)))
                .toList();
    }

    private Stream<Long> withDependents(long view) {
        return Stream.concat(Stream.of(view), Dependents.withSinks(view, catalog).stream());
    }

    private boolean isMarked(long object) {
        return catalog.property(CatalogEntry.Kind.SPARED, object, "") instanceof Property.Spared mark
                && mark.twin() == 0;
    }
}
