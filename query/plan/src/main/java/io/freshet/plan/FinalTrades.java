package io.freshet.plan;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The trades of {@link Twins twins} from before version 6, which can't be undone, since gateways of the earlier release would not know
 * to. While the twin remains, its dependents read the other view, so whatever would show that is refused.
 *
 * <p>Such a twin is known by the {@link Property.Spared} marks that name it. Another trade may take over those of the dependents, so it
 * also gets one that names itself. To the earlier release that means nothing.
 */
public final class FinalTrades {
    private final Catalog catalog;
    private final Twins twins;

    public FinalTrades(Catalog catalog) {
        this.catalog = catalog;
        this.twins = new Twins(catalog);
    }

    /**
     * The changes that make a trade.
     *
     * @throws SqlException 55000 if dependents would read with the rights of another owner
     */
    public List<CatalogChange> making(CatalogChange.Trade trade) {
        List<Long> dependents = List.copyOf(Dependents.withSinks(trade.kept(), catalog));
        List<CatalogChange> changes = new ArrayList<>(twins.steps(trade));
        changes.addFirst(Premise.AtVersion.of(trade.kept(), trade.name().toString(), catalog));
        if (dependents.isEmpty()) {
            return changes;
        }

        List<Long> owners = Stream.of(trade.kept(), trade.other())
                .map(catalog.rights()::ownerOf)
                .distinct()
                .toList();
        if (owners.size() > 1 && !owners.stream().allMatch(catalog.roles()::isSuperuser)) {
            throw refusal(
                    trade.name() + " has dependents, so it can't yet be swapped for an identical view of another owner",
                    "Raise the cluster's version first, or give both views one owner.");
        }

        Stream.concat(Stream.of(trade.other()), dependents.stream().filter(id -> !keepsItsMark(id, trade.kept())))
                .forEach(id -> changes.add(new CatalogChange.SetProperty(new Property.Spared(id, trade.other()))));
        return changes;
    }

    /** Whether it is such a twin itself, or was made on an earlier twin of this input. */
    private boolean keepsItsMark(long dependent, long input) {
        return catalog.property(CatalogEntry.Kind.SPARED, dependent, "") instanceof Property.Spared mark
                && (mark.twin() == dependent || wereAlike(input, mark.twin()));
    }

    /**
     * Lets a statement through unless it replaces either view of such a trade, or drops the one that has the other's dependents.
     *
     * @throws SqlException 55000 if it does
     */
    public void check(List<Premise> premises, List<CatalogChange> changes) {
        Set<Long> named = Trades.named(premises);
        Set<Long> dropped = Trades.dropped(changes);
        List<Long> replaced = changes.stream()
                .flatMap(Trades::redefined)
                .filter(named::contains)
                .toList();
        List<Long> asides = catalog.properties(Property.Spared.class)
                .map(Property.Spared::twin)
                .filter(twin -> twin != 0 && catalog.has(twin) && !dropped.contains(twin))
                .distinct()
                .toList();

        for (long aside : asides) {
            if (partnersOf(aside)
                    .anyMatch(kept -> replaced.contains(aside) || replaced.contains(kept) || dropped.contains(kept))) {
                CatalogObject twin = catalog.object(aside).orElseThrow();
                throw refusal(
                        "a swap under release 0.4.0's rules has passed what was made on " + twin
                                + " to an identical view",
                        "Drop " + twin + " first, which keeps what was made on it."
                                + " Raise the cluster's version before the next such swap.");
            }
        }
    }

    /** The views that may have a twin's dependents. */
    private Stream<Long> partnersOf(long aside) {
        return Stream.concat(
                        catalog.views().stream().map(ViewDef::relation),
                        catalog.inlined().stream().map(InlinedDef::id))
                .filter(view -> view != aside
                        && wereAlike(view, aside)
                        && !Dependents.withSinks(view, catalog).isEmpty());
    }

    /** They still count while they are planned again, one after the other. */
    private boolean wereAlike(long one, long other) {
        ViewDef view = catalog.viewOfRelation(one).orElse(null);
        ViewDef twin = catalog.viewOfRelation(other).orElse(null);
        if (view != null && twin != null) {
            return view.meansTheSameAs(twin)
                    || (view.sql().equals(twin.sql())
                            && view.words().mentions().equals(twin.words().mentions()));
        }

        return twins.areAlike(one, other);
    }

    private static SqlException refusal(String message, String advice) {
        return new SqlError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, advice).toException();
    }
}
