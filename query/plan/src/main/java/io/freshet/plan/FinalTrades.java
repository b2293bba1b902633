package io.freshet.plan;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The trades of {@link Twins twins} from before version 6, which can't be undone, since gateways of the earlier release would not know
 * to. While the twin remains, its dependents read the other view, so DDL that would show that is refused,
 * and their rights go by the twin.
 *
 * <p>Such a twin is known by the {@link Property.Spared} marks that name it. Another trade may take over those of the dependents, so it
 * also gets one that names itself. To the earlier release that means nothing.
 */
public final class FinalTrades {
    private final Catalog catalog;
    private final Twins twins;

    /** For each view, the twins whose dependents it may have. */
    private volatile @Nullable Map<Long, List<Long>> asides;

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

    /** Whether it is such a twin itself, or may have been made on an earlier twin of this input. */
    private boolean keepsItsMark(long dependent, long input) {
        return twinOf(dependent)
                .filter(twin -> twin == dependent || asides().containsKey(input))
                .isPresent();
    }

    /** When two views trade places, the one that stands for a dependent of such a twin must have its mark. */
    Stream<CatalogChange> exchangingMarks(long one, long other) {
        if (twinOf(one).equals(twinOf(other))
                || Stream.of(one, other).anyMatch(view -> twinOf(view).equals(Optional.of(view)))) {
            return Stream.empty();
        }
        return Stream.of(markingAs(one, other), markingAs(other, one));
    }

    private CatalogChange markingAs(long view, long model) {
        return twinOf(model)
                .<CatalogChange>map(twin -> new CatalogChange.SetProperty(new Property.Spared(view, twin)))
                .orElse(new CatalogChange.UnsetProperty(Property.Spared.of(view).key()));
    }

    /** The twin that an object's mark names, if that remains. */
    private Optional<Long> twinOf(long object) {
        return catalog.property(CatalogEntry.Kind.SPARED, object, "") instanceof Property.Spared mark
                        && mark.twin() != 0
                        && catalog.has(mark.twin())
                ? Optional.of(mark.twin())
                : Optional.empty();
    }

    /**
     * The view that a stored query which reads this one was told to read. If its mark is another trade's, or it may have been replaced
     * since, these are all that it could be, with the view itself first.
     */
    List<Long> statedInputs(long reader, long input) {
        Long twin = twinOf(reader).orElse(null);
        List<Long> possible = twin == null ? List.of() : asides().getOrDefault(input, List.of());
        return twin != null && possible.contains(twin) && catalog.versionOf(reader) == 0
                ? List.of(twin)
                : Stream.concat(Stream.of(input), possible.stream()).toList();
    }

    /** See {@link Trades#heirs}. */
    Map<Long, Long> heirs() {
        Map<Long, Long> heirs = new HashMap<>();
        asides().forEach((kept, others) -> others.forEach(aside -> heirs.put(aside, kept)));
        return heirs;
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

        asides().forEach((kept, others) -> {
            for (long aside : others) {
                if (!dropped.contains(aside)
                        && (replaced.contains(aside) || replaced.contains(kept) || dropped.contains(kept))) {
                    CatalogObject twin = catalog.object(aside).orElseThrow();
                    throw refusal(
                            "a swap under release 0.4.0's rules has passed what was made on " + twin
                                    + " to an identical view",
                            "Drop " + twin + " first, which keeps what was made on it."
                                    + " Raise the cluster's version before the next such swap.");
                }
            }
        });
    }

    private Map<Long, List<Long>> asides() {
        Map<Long, List<Long>> known = asides;
        if (known == null) {
            Map<Long, List<Long>> found = new TreeMap<>();
            catalog.properties(Property.Spared.class)
                    .flatMap(mark -> twinOf(mark.object()).stream())
                    .distinct()
                    .forEach(aside -> partnersOf(aside)
                            .forEach(kept -> found.computeIfAbsent(kept, _ -> new ArrayList<>())
                                    .add(aside)));
            known = found;
            asides = known;
        }
        return known;
    }

    /** The views that may have a twin's dependents. Their marks tell it from others with that query, unless later trades took them all. */
    private List<Long> partnersOf(long aside) {
        List<Long> alike = Stream.concat(
                        catalog.views().stream().map(ViewDef::relation),
                        catalog.inlined().stream().map(InlinedDef::id))
                .filter(view -> view != aside
                        && wereAlike(view, aside)
                        && !Dependents.withSinks(view, catalog).isEmpty())
                .toList();
        List<Long> marked = alike.stream()
                .filter(view -> Dependents.withSinks(view, catalog).stream()
                        .anyMatch(dependent -> twinOf(dependent).equals(Optional.of(aside))))
                .toList();
        return marked.isEmpty() ? alike : marked;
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
