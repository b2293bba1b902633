package io.freshet.plan;

import io.freshet.core.ClusterVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What becomes of a trade of {@link Twins twins}. By the statements that made it, the dependents of the view that was kept are its twin's.
 * While the two have the same rows, only DDL can tell.
 *
 * <ul>
 *   <li>Dropping the twin with {@code CASCADE} confirms the trade. PostgreSQL would have dropped those dependents, so they are
 *       {@link Property.Spared spared} until a statement names them.
 *   <li>Before any other statement replaces, drops or builds on either view, the two trade back.
 * </ul>
 */
public final class Trades {
    static final int SINCE_VERSION = 6;

    private final Catalog catalog;

    public Trades(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The catalog as its statements have it, with every open trade undone. It is for those who list dependencies. */
    public Catalog asStated() {
        List<CatalogChange> back = open().filter(this::hasDependents)
                .flatMap(trade -> undo(trade).stream())
                .toList();
        return back.isEmpty() ? catalog : catalog.apply(back);
    }

    /** The view that those who read this one were told to read. Their owners need the right to that. */
    long statedInput(long relation) {
        return keeping(relation).map(Property.Traded::twin).orElse(relation);
    }

    Optional<Property.Traded> keeping(long view) {
        return Optional.ofNullable((Property.Traded) catalog.property(CatalogEntry.Kind.TRADED, view, ""));
    }

    Stream<Property.Traded> open() {
        return catalog.properties(Property.Traded.class);
    }

    /** What must be done before a statement that defines something on the views which these premises name. */
    public List<CatalogChange> beforeBuilding(List<Premise> premises) {
        Set<Long> named = named(premises);
        return open().filter(trade -> named.contains(trade.object()) || named.contains(trade.twin()))
                .flatMap(trade -> undo(trade).stream())
                .toList();
    }

    /** What must be done before a statement. If there is anything, the statement is bound again after it. */
    public List<CatalogChange> before(List<Premise> premises, List<CatalogChange> changes) {
        if (changes.stream().anyMatch(Trades::defines) || premises.stream().anyMatch(Trades::givesWay)) {
            List<CatalogChange> back = beforeBuilding(premises);
            if (!back.isEmpty()) {
                return back;
            }
        }
        Set<Long> dropped = dropped(changes);
        return open().filter(trade -> dropped.contains(trade.object())
                        ? !dropped.contains(trade.twin())
                        : dropped.contains(trade.twin()) && !cascades(premises))
                .flatMap(trade -> undo(trade).stream())
                .toList();
    }

    /** What a statement spares, if nothing must be done {@link #before} it. */
    public List<Long> sparedBy(List<CatalogChange> changes) {
        Set<Long> dropped = dropped(changes);
        return confirmedBy(dropped)
                .flatMap(trade -> Dependents.withSinks(trade.object(), catalog).stream())
                .filter(id -> !dropped.contains(id))
                .distinct()
                .toList();
    }

    /** What goes with a statement, if nothing must be done {@link #before} it. */
    public List<CatalogChange> beside(List<Premise> premises, List<CatalogChange> changes) {
        List<CatalogChange> more = new ArrayList<>();
        if (ClusterVersion.spoken() < SINCE_VERSION) {
            return more;
        }
        Set<Long> dropped = dropped(changes);
        Set<Long> named = named(premises);
        confirmedBy(dropped).forEach(trade -> more.add(Premise.HasProperty.of(trade)));
        // A trade that commits first leaves the name with this view, but it would then stand for the other.
        Stream.concat(dropped.stream().sorted(), changes.stream().flatMap(Trades::redefined))
                .filter(view -> named.contains(view) && keeping(view).isEmpty())
                .forEach(view ->
                        more.add(new Premise.HasProperty(new CatalogEntry.Key(CatalogEntry.Kind.TRADED, view), null)));
        premises.stream()
                .flatMap(premise -> premise.found().stream())
                .distinct()
                .filter(this::isMarked)
                .forEach(id -> more.add(
                        new CatalogChange.UnsetProperty(Property.Spared.of(id).key())));
        sparedBy(changes).forEach(id -> more.add(new CatalogChange.SetProperty(Property.Spared.of(id))));
        return more;
    }

    /**
     * Whether PostgreSQL would have dropped a view and all that depends on it, so that whoever made that happen takes its name to be free.
     *
     * @return if so, the premises which say that
     */
    public Optional<List<Premise>> spared(long view) {
        if (!isMarked(view)) {
            return Optional.empty();
        }
        List<Long> reached = Stream.concat(Stream.of(view), Dependents.withSinks(view, catalog).stream())
                .toList();
        return reached.stream().allMatch(this::isMarked)
                ? Optional.of(reached.stream()
                        .<Premise>map(id -> Premise.HasProperty.of(Property.Spared.of(id)))
                        .toList())
                : Optional.empty();
    }

    private boolean isMarked(long object) {
        return Property.Spared.of(object).equals(catalog.property(CatalogEntry.Kind.SPARED, object, ""));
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

    private static Set<Long> named(List<Premise> premises) {
        return premises.stream()
                .filter(Premise.NameMeans.class::isInstance)
                .flatMap(premise -> premise.found().stream())
                .collect(Collectors.toSet());
    }

    private static boolean cascades(List<Premise> premises) {
        return premises.contains(new Premise.KnowsDependents());
    }

    /** A spared view that is stated again stays, so its statement builds on its inputs with no change to show that. */
    private static boolean givesWay(Premise premise) {
        return premise instanceof Premise.HasProperty has && has.property() instanceof Property.Spared;
    }

    private static boolean defines(CatalogChange change) {
        return change instanceof CatalogChange.CreateView
                || redefined(change).findAny().isPresent();
    }

    private static Stream<Long> redefined(CatalogChange change) {
        return switch (change) {
            case CatalogChange.ReplaceView replace -> Stream.of(replace.view().relation());
            case CatalogChange.DefineInlined define ->
                Stream.of(define.definition().id());
            default -> Stream.empty();
        };
    }

    private static Set<Long> dropped(List<CatalogChange> changes) {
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
