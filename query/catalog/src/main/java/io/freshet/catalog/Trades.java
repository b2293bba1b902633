package io.freshet.catalog;

import io.freshet.catalog.access.Need;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What becomes of a trade of {@link Twins twins}. By the statements that made it, the dependents of the view that was kept are its twin's.
 * While the two have the same rows, only DDL can tell.
 *
 * <ul>
 *   <li>Dropping the twin with {@code CASCADE} drops those dependents, and leaves the other view in place. Since their inputs are still
 *       there, they can be {@link KeptViews kept}.
 *   <li>Before any other statement replaces, drops or builds on either view, the two trade back.
 * </ul>
 */
public final class Trades {

    private final Catalog catalog;

    public Trades(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The catalog as its statements have it, with every open trade undone. It is for those who follow dependencies. */
    public Catalog asStated() {
        List<CatalogChange> back =
                telling().flatMap(trade -> undo(trade).stream()).toList();
        return back.isEmpty() ? catalog : catalog.suppose(back);
    }

    /** The open trades whose two views have each other's ids {@link #asStated as stated}. */
    Stream<Property.Traded> telling() {
        return open().filter(this::hasDependents);
    }

    /** The view that a stored query which reads this one was told to read. Its owner and grants count for that query. */
    public long statedInput(long reader, long relation) {
        return statedInputs(reader, relation).findFirst().orElseThrow();
    }

    /** The same, for what a stored query needs. Where it could be one of several views, all count. */
    public Stream<Need> statedNeeds(long reader, Need need) {
        long relation = catalog.relationOf(need.object());
        return statedInputs(reader, relation)
                .map(input -> input == relation ? need : new Need(need.privilege(), input));
    }

    private Stream<Long> statedInputs(long reader, long relation) {
        return catalog.rights().swappedInputs().statedInputs(reader, relation).stream()
                .map(this::stated);
    }

    /** The view that this one's dependents were made on. */
    long stated(long view) {
        return keeping(view).map(Property.Traded::twin).orElse(view);
    }

    /** The views that stay when these are dropped, though their dependents go. */
    public List<Long> heirsOf(Set<Long> dropped) {
        return confirmedBy(dropped).map(Property.Traded::object).toList();
    }

    /** For each twin, the view that its dependents have once it is dropped. */
    public Map<Long, Long> heirs() {
        return open().collect(Collectors.toMap(Property.Traded::twin, Property.Traded::object));
    }

    Optional<Property.Traded> keeping(long view) {
        return Optional.ofNullable((Property.Traded) catalog.property(CatalogEntry.Kind.TRADED, view, ""));
    }

    Stream<Property.Traded> open() {
        return catalog.properties(Property.Traded.class);
    }

    /**
     * What must be done before a statement that defines something, and names views in these premises. If there is anything, the
     * statement is bound again after it.
     */
    public List<CatalogChange> beforeBuilding(List<Premise> premises) {
        Set<Long> named = named(premises);
        return open().filter(trade -> named.contains(trade.object()) || named.contains(trade.twin()))
                .flatMap(trade -> undo(trade).stream())
                .toList();
    }

    /** The same, for a statement that drops views. */
    public List<CatalogChange> beforeDropping(List<Premise> premises, List<CatalogChange> changes) {
        Set<Long> dropped = dropped(changes);
        return open().filter(trade -> dropped.contains(trade.object())
                        ? !dropped.contains(trade.twin())
                        : dropped.contains(trade.twin()) && !cascades(premises))
                .flatMap(trade -> undo(trade).stream())
                .toList();
    }

    /** Keeps a statement from committing beside a trade, or a trade back, of a view that it drops or replaces. */
    public List<Premise> guards(List<Premise> premises, List<CatalogChange> changes) {
        Set<Long> dropped = dropped(changes);
        Set<Long> named = named(premises);
        return Stream.<Premise>concat(
                        confirmedBy(dropped).map(Premise.HasProperty::of),
                        Stream.concat(
                                        dropped.stream().sorted(),
                                        changes.stream().flatMap(Trades::redefined))
                                .filter(view ->
                                        named.contains(view) && keeping(view).isEmpty())
                                .map(view -> new Premise.HasProperty(
                                        new CatalogEntry.Key(CatalogEntry.Kind.TRADED, view), null)))
                .toList();
    }

    private Stream<Property.Traded> confirmedBy(Set<Long> dropped) {
        return open().filter(trade -> dropped.contains(trade.twin()) && !dropped.contains(trade.object()));
    }

    /** With no dependents, nothing tells the two views apart, so they stay where they are. */
    private List<CatalogChange> undo(Property.Traded trade) {
        List<CatalogChange> changes =
                new ArrayList<>(List.of(Premise.HasProperty.of(trade), new CatalogChange.UnsetProperty(trade.key())));
        if (hasDependents(trade)) {
            QualifiedName name = catalog.object(trade.object()).orElseThrow().qualifiedName();
            changes.add(new CatalogChange.Trade(trade.twin(), trade.object(), name));
        }
        return changes;
    }

    private boolean hasDependents(Property.Traded trade) {
        return !Dependents.withSinks(trade.object(), catalog).isEmpty();
    }

    static Set<Long> named(List<Premise> premises) {
        return premises.stream()
                .filter(Premise.NameMeans.class::isInstance)
                .flatMap(premise -> premise.found().stream())
                .collect(Collectors.toSet());
    }

    private static boolean cascades(List<Premise> premises) {
        return premises.contains(new Premise.KnowsDependents());
    }

    static Stream<Long> redefined(CatalogChange change) {
        return switch (change) {
            case CatalogChange.ReplaceView replace -> Stream.of(replace.view().relation());
            case CatalogChange.DefineInlined define ->
                Stream.of(define.definition().id());
            default -> Stream.empty();
        };
    }

    static Set<Long> dropped(List<CatalogChange> changes) {
        Set<Long> ids = new HashSet<>();
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.DropView(long id) -> ids.add(id);
                case CatalogChange.DropInlined(long id) -> ids.add(id);
                case CatalogChange.DropSink(long id) -> ids.add(id);
                default -> {}
            }
        }
        return ids;
    }
}
