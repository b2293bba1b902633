package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.Reference;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Lists;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Plans views again after an upgrade, or after a followed database has changed the tables under them. A view that can't be planned gets a definition
 * that only fails, with the same columns, and is tried again at the next change.
 */
public final class Replanner {
    private static final String FOR_UPSTREAM = "can't follow a change in its source";

    private static final String FOR_THIS_RELEASE = "can't be planned by this release";

    private final Catalog catalog;
    private final Predicate<ViewDef> isDue;
    private final String trouble;
    private final Consumer<ViewDef> check;
    private final LongSupplier newIds;
    private final StoredViewBinder binder;
    private final Map<Long, ViewDef> next = new LinkedHashMap<>();
    private final Set<Long> planning = new HashSet<>();

    private UnaryOperator<ViewDef> mend = UnaryOperator.identity();

    /**
     * @param trouble what is said of a view that can't be planned
     * @param check throws for a definition that is of no use
     */
    private Replanner(
            Catalog catalog, Predicate<ViewDef> isDue, String trouble, Consumer<ViewDef> check, LongSupplier newIds) {
        this.catalog = catalog;
        this.isDue = isDue;
        this.binder = new StoredViewBinder(catalog, trouble, check, newIds, this::nextOf);
        this.trouble = trouble;
        this.check = check;
        this.newIds = newIds;
    }

    /**
     * The change that gives a PostgreSQL source these tables, and plans again the views that they no longer suit.
     *
     * @param lost the identities of tables, columns and labels that can't be told from others
     */
    public static CatalogChange.FollowTables follow(
            Catalog catalog,
            SourceDef source,
            long revision,
            List<TableDef> tables,
            Set<Long> lost,
            LongSupplier newIds) {
        return new CatalogChange.FollowTables(
                source.id(),
                revision,
                tables,
                replan(
                        catalog.withTables(
                                source.name(), DeclaredTables.reconcile(catalog, source.name(), tables), lost),
                        source.name(),
                        lost,
                        newIds),
                lost.stream().sorted().toList(),
                true);
    }

    /**
     * The new definitions of those of a source's views that need one.
     *
     * @param catalog has the new tables, and still the old views
     * @param lost the identities of tables, columns and labels that can't be told from others. Their views fail until they are replaced.
     */
    public static List<CatalogChange.Replanned> replan(
            Catalog catalog, String source, Set<Long> lost, LongSupplier newIds) {
        FollowedTables tables = new FollowedTables(catalog);
        KnownEnums enums = new KnownEnums(catalog);
        Predicate<ViewDef> isStale = view -> view.sources().contains(source)
                && (view.failure() != null
                        || tables.isStale(view.plan())
                        || tables.hasOtherConventions(view)
                        || enums.hasChangedCast(view)
                        || (!lost.isEmpty()
                                && view.meanings().stream()
                                        .anyMatch(written ->
                                                view.without(written, lost).lost() != null)));
        // A frozen view has been planned again already. If any view is, they all are, since they may read each other.
        Predicate<ViewDef> isFrozen = view -> catalog.replacements().isFrozen(view.id());
        if (catalog.views().stream()
                .map(view -> catalog.replacements()
                        .draftOf(view)
                        .filter(_ -> isFrozen.test(view))
                        .orElse(view))
                .noneMatch(isStale)) {
            return List.of();
        }
        Replanner replanner = new Replanner(catalog, isFrozen.or(isStale), FOR_UPSTREAM, _ -> {}, newIds);
        replanner.binder.lost = lost;
        return replanner.changesTo(catalog.views());
    }

    /**
     * The new definitions of one of the sets of {@link OutdatedViews}. Every view of another dialect gets one, even if its
     * plan is the same, since what functions compute is not in the plan.
     *
     * @param check throws for a definition that workers can't compute
     */
    public static List<CatalogChange.Replanned> renew(
            Catalog catalog, List<ViewDef> views, Consumer<ViewDef> check, LongSupplier newIds) {
        ViewDef first = views.getFirst();
        if (!first.isOfThisDialect()) {
            return new Replanner(catalog, view -> !view.isOfThisDialect(), FOR_THIS_RELEASE, check, newIds)
                    .changesTo(views);
        }
        if (OutdatedViews.holdsReplacedQueries(first, OutdatedViews.editionsIn(catalog))
                || OutdatedViews.readsRetired(first, catalog)) {
            return new Replanner(catalog, view -> view.id() == first.id(), "can't follow what it uses", check, newIds)
                    .changesTo(catalog.views());
        }
        if (new KnownEnums(catalog).hasChangedCast(first)) {
            // Even if the plan is the same, a view must note what its labels are now. Another database has only their
            // names.
            return new Replanner(catalog, view -> view.id() == first.id(), FOR_UPSTREAM, check, newIds)
                    .changesTo(catalog.views());
        }
        return new Replanner(catalog, _ -> false, "can't follow the columns that its inputs have gained", check, newIds)
                .withOtherRows(first).map(planned -> new CatalogChange.Replanned(first.id(), planned)).stream()
                        .toList();
    }

    /**
     * Brings a view up to a later cluster version. It is kept, rows and all, if its query gives the same plan there and uses no zone that
     * has changed. Otherwise it is replaced, with those of its readers that must follow other columns.
     */
    public static List<CatalogChange> raise(
            Catalog catalog, ViewDef view, int version, Consumer<ViewDef> check, LongSupplier newIds) {
        Replanner replanner = new Replanner(catalog, each -> each.id() == view.id(), FOR_THIS_RELEASE, check, newIds);
        if (Meanings.areTheSame(view, replanner.nextOf(view))) {
            return List.of(new CatalogChange.KeepView(view.id(), version));
        }
        return Lists.map(
                replanner.changesTo(catalog.views()),
                each -> new CatalogChange.RenewView(new CatalogChange.Replanned(
                        each.predecessor(), each.view().atVersion(version))));
    }

    /**
     * New definitions of the views that use a plain view or function, and whose plans hold a query that this catalog has replaced. That
     * need not be its last one, since an earlier replacement may have yet to take over.
     */
    public static List<ViewDef> usersOf(long inlined, Catalog catalog, LongSupplier newIds) {
        Set<Long> editions = OutdatedViews.editionsIn(catalog);
        Replanner replanner = new Replanner(
                catalog,
                view -> OutdatedViews.holdsReplacedQueries(view, editions)
                        && OutdatedViews.inlines(view, inlined, catalog),
                "can't follow the new definition",
                _ -> {},
                newIds);
        List<ViewDef> planned = Lists.map(replanner.changesTo(catalog.views()), CatalogChange.Replanned::view);
        for (ViewDef view : planned) {
            if (view.failure() != null
                    && catalog.viewOfRelation(view.relation()).orElseThrow().failure() == null) {
                throw new SqlException(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, view.failure());
            }
        }
        return planned;
    }

    /** New definitions of the views that can't tell which of a source's tables they read, over those that have the names now. */
    static List<ViewDef> reattach(Catalog catalog, String source, LongSupplier newIds) {
        // A cast, or a view that it reads, is lost with the labels of the source's enums.
        BiPredicate<ViewDef, Reference> isFound = (view, written) -> written.lost() != null
                && ((written.isOfView() || KnownEnums.isOfCast(written))
                        ? view.sources().contains(source)
                        : written.schema().equals(source)
                                && written.tableIn(catalog).isPresent());
        Replanner replanner = new Replanner(
                catalog,
                view -> view.failure() != null
                        && (view.meanings().stream().anyMatch(written -> isFound.test(view, written))
                                || view.words().inlined().findAny().isPresent()),
                FOR_UPSTREAM,
                _ -> {},
                newIds);
        replanner.mend = view -> view.withMeanings(
                Lists.map(view.meanings(), written -> isFound.test(view, written) ? written.reattached() : written));
        return Lists.map(replanner.changesTo(catalog.views()), CatalogChange.Replanned::view);
    }

    /** New definitions of the views that see all the columns of a view whose columns are about to change. */
    static List<ViewDef> readersOfWholeRows(Catalog catalog, ViewDef replacement, LongSupplier newIds) {
        ViewDef present = catalog.viewOfRelation(replacement.relation()).orElseThrow();
        Replanner replanner = new Replanner(catalog, _ -> false, "can't follow", _ -> {}, newIds);
        catalog.views().forEach(view -> replanner.next.put(view.id(), view.id() == present.id() ? replacement : view));
        QuotedBodies bodies = new QuotedBodies(catalog);
        boolean onlyGains = Collections.indexOfSubList(replacement.columns(), present.columns()) == 0;
        return catalog.views().stream()
                .filter(view -> !present.columns().equals(replacement.columns())
                        && view.plan().reads(present.id())
                        && (ColumnUse.usesWholeRows(view.plan())
                                || (bodies.read(view, present.relation())
                                        && (!onlyGains || replanner.seesNewColumns(view)))))
                .flatMap(view -> replanner.following(view, present).stream())
                .toList();
    }

    /** A reader that would get other columns itself is left to the catalog, which refuses that. */
    private Optional<ViewDef> following(ViewDef reader, ViewDef input) {
        ViewDef planned = binder.plan(reader);
        if (planned.failure() != null) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot change the columns of materialized view " + input.name() + " because " + planned.failure());
        }
        return Optional.of(planned).filter(_ -> planned.columns().equals(reader.columns()));
    }

    /** The view planned again, if that changes its plan and nothing else. It fails if new columns give it a meaning that can't be planned. */
    private Optional<ViewDef> withOtherRows(ViewDef view) {
        return Optional.of(binder.plan(view))
                .filter(planned -> (planned.failure() == null || seesNewColumns(view))
                        && planned.columns().equals(view.columns())
                        && !planned.plan().equals(view.plan())
                        && (new FollowedTables(catalog).usesAlteredRows(view.plan())
                                || new QuotedBodies(catalog).readNarrowedTable(view)
                                || seesNewColumns(view)));
    }

    /** Whether the columns that its inputs have gained since it was planned make a difference to its quoted bodies. */
    private boolean seesNewColumns(ViewDef view) {
        Replanner blind = new Replanner(catalog, isDue, trouble, check, newIds);
        blind.next.putAll(next);
        blind.binder.shows = new QuotedBodies(catalog).knownTo(view);
        return !blind.binder.plan(view).plan().equals(binder.plan(view).plan());
    }

    private List<CatalogChange.Replanned> changesTo(Collection<ViewDef> views) {
        return views.stream()
                .filter(view -> nextOf(view).id() != view.id())
                .map(view -> new CatalogChange.Replanned(view.id(), nextOf(view)))
                .toList();
    }

    private ViewDef nextOf(ViewDef view) {
        if (!next.containsKey(view.id())) {
            // What a failed view reads is not in its plan, so nothing has kept that from coming to read the view.
            if (!planning.add(view.id())) {
                throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "it would depend on itself");
            }
            try {
                next.put(view.id(), needsPlanning(view) ? binder.plan(mend.apply(lastPlanned(view))) : view);
            } finally {
                planning.remove(view.id());
            }
        }
        return next.getOrDefault(view.id(), view);
    }

    /** Only a frozen view's draft shows what its columns and labels were last called. */
    private ViewDef lastPlanned(ViewDef view) {
        return catalog.replacements().isFrozen(view.id())
                ? catalog.replacements()
                        .draftOf(view)
                        .filter(draft -> draft.failure() == null && draft.sql().equals(view.sql()))
                        .orElse(view)
                : view;
    }

    private boolean needsPlanning(ViewDef view) {
        boolean inputChanged = false;
        for (Plan.ViewScan scan : view.plan().find(Plan.ViewScan.class)) {
            ViewDef input = catalog.viewOfRelation(scan.relation()).orElseThrow();
            ViewDef coming = nextOf(input);
            inputChanged |= !coming.columns().equals(input.columns())
                    || !ColumnDef.labelIds(coming.types()).equals(ColumnDef.labelIds(input.types()));
        }
        return inputChanged || isDue.test(view);
    }
}
