package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.KeptView;
import io.freshet.catalog.KeptViews;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Premise;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.ViewLocks;
import io.freshet.catalog.Wording;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Binds CREATE MATERIALIZED VIEW, and gives the changes of any DDL their premises. */
final class DefinitionBinder {

    private final Context context;
    private final Catalog catalog;
    private final Names lookup;

    /** Whether the statement has asked for the weaker promise. */
    private boolean isCausal;

    DefinitionBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.lookup = new Names(context);
    }

    Bound createView(Statement.CreateView create) {
        String tag = "CREATE MATERIALIZED VIEW";
        ViewDef view = view(create);
        QualifiedName name = view.qualifiedName();
        isCausal = create.isCausal();
        if (!isCausal && DeclaredTables.areJoinedIn(catalog, view.sources())) {
            throw weakened(view, "Add WITH (consistency = 'causal') before AS.");
        }
        if (create.ifNotExists() && lookup.relation(name).isPresent()) {
            return define(tag, List.of(), List.of("relation \"" + view.name() + "\" already exists, skipping"));
        }
        if (view.relation() == view.id()) {
            return build(
                    tag,
                    catalog.kept()
                            .adoptableBy(view, name)
                            .map(this::adopting)
                            .orElseGet(() ->
                                    lookup.creation(new CatalogChange.CreateView(view), view.id(), name.schema())));
        }
        List<ViewDef> readers = Replanner.readersOfWholeRows(catalog, view, context.environment.newIds());
        return restate(
                tag,
                view.relation(),
                Lists.concat(List.of(new CatalogChange.ReplaceView(view)), Lists.map(readers, this::replanning)));
    }

    /** The changes that make a view which is identical to a kept one. */
    List<CatalogChange> adopting(KeptView kept) {
        context.premises.add(Premise.IsKept.of(kept));
        return lookup.creation(
                KeptViews.adopting(kept), kept.object(), kept.name().schema());
    }

    /** The change that gives a view a plan which was made from its present one. */
    CatalogChange replanning(ViewDef planned) {
        if (catalog.replacements()
                .draftOf(planned)
                .filter(draft -> !draft.sql().equals(planned.sql()))
                .isPresent()) {
            throw ViewLocks.refusal();
        }
        context.premises.add(new Premise.HasDefinition(
                catalog.beforeSwitch(catalog.viewOfRelation(planned.relation()).orElseThrow())));
        return new CatalogChange.ReplaceView(planned);
    }

    ViewDef view(Statement.CreateView create) {
        QualifiedName name = lookup.forCreation(create.name());
        CatalogObject taken = create.orReplace() ? lookup.relation(name).orElse(null) : null;
        if (taken != null && taken.kind() != ObjectKind.MATERIALIZED_VIEW) {
            throw Names.wrongKind(taken, ObjectKind.MATERIALIZED_VIEW);
        }
        if (taken != null) {
            lookup.requireOwner(taken);
        }
        ViewDef view = query(
                create.query(),
                create.text(),
                create.columns(),
                taken == null ? context.environment.role() : catalog.rights().ownerOf(taken.id()));
        requireReadable(view.plan());
        return taken == null
                ? view.of(view.id(), name.toString(), name)
                : view.of(
                        taken.id(),
                        catalog.viewOfRelation(taken.id()).orElseThrow().storedName(),
                        name);
    }

    /** A view that is only explained, and so needs no right to make it. */
    ViewDef imagined(Statement.CreateView create) {
        ViewDef view = query(create.query(), create.text(), create.columns(), context.environment.role());
        return view.of(
                view.id(),
                create.name().name(),
                new QualifiedName(Catalog.PUBLIC, create.name().name()));
    }

    /** A definition that has yet to get its name. */
    ViewDef query(Query text, String sql, List<String> columnNames, long owner) {
        context.storeIn("a view");
        context.inlining.storedFor = owner;
        Selection query = new QueryBinder(context).bind(text, Scope.root(Clause.FROM));
        Rel rel = query.toRel(context);
        List<ColumnDef> columns = columns(Field.zip(Field.names(query.fields()), rel.columns()), columnNames);
        Plan plan = FailingConstants.checked(rel.toPlan(), catalog);
        if (!context.inlining.views.isEmpty()) {
            plan = FilteredScan.of(plan).map(FilteredScan::toPlan).orElse(plan);
        }
        long id = newId();
        Wording wording = context.text.wording(
                context.inlining, !Lists.map(columns, ColumnDef::name).equals(Field.names(query.fields())));
        ViewDef view = new ViewDef(
                id,
                "",
                sql,
                columns,
                plan,
                catalog.sourcesOf(plan),
                id,
                null,
                wording.editions().isEmpty() ? null : context.text.references(plan),
                null,
                context.environment.zone(),
                Integer.toString(context.clusterVersion),
                context.environment.nowMicros() == 0 ? null : context.environment.nowMicros(),
                null,
                wording,
                true);
        List<TypeDetail.Enumeration> named = context.databases.namedEnums();
        return named.isEmpty() ? view : view.withMeanings(KnownEnums.withCasts(view.meanings(), named));
    }

    /** None is marked NOT NULL: the views that read this one must stay right when it is replaced. */
    static List<ColumnDef> columns(List<Field> results, List<String> names) {
        if (names.size() > results.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        List<Field> fields = Field.rename(results, names, "the view");
        Relations.requireDistinct(Field.names(fields));
        return Lists.map(fields, Field::toColumn);
    }

    void requireReadable(Plan plan) {
        Stream.concat(context.needsOf(plan), context.callersNeeds.stream())
                .toList()
                .forEach(lookup::require);
    }

    /** For a statement that stores a query. Even with no change, it says which views that query is to read. */
    Bound build(String tag, List<CatalogChange> changes) {
        return tradingBack(tag).orElseGet(() -> define(tag, changes, List.of()));
    }

    /** The same, for one that gives an object its query anew. */
    Bound restate(String tag, long object, List<CatalogChange> changes) {
        return build(tag, Lists.concat(changes, catalog.rights().swappedInputs().restating(object)));
    }

    /** What must come first, if the views that have been named so far have each other's dependents. */
    Optional<Bound> tradingBack(String tag) {
        List<CatalogChange> first = new Trades(catalog).beforeBuilding(List.copyOf(context.premises));
        return first.isEmpty() ? Optional.empty() : Optional.of(Bound.Define.preliminary(tag, first));
    }

    Bound define(String tag, List<CatalogChange> changes, List<String> notices) {
        for (CatalogChange change : changes) {
            if (!isCausal && change instanceof CatalogChange.ReplaceView(ViewDef view)) {
                requireSamePromises(view);
            }
        }
        Trades trades = new Trades(catalog);
        List<Premise> premises = List.copyOf(context.premises);
        List<CatalogChange> first = trades.beforeDropping(premises, changes);
        if (!first.isEmpty()) {
            return Bound.Define.preliminary(tag, first);
        }
        // A statement over such a view waits for the change, and is then bound again.
        if (changes.stream()
                .flatMap(change -> change.inputsIn(catalog))
                .noneMatch(catalog.replacements()::isAboutToChange)) {
            catalog.apply(changes);
        }
        context.premises.addAll(trades.guards(premises, changes));
        catalog.rights().swappedInputs().check(premises, changes);
        return context.define(tag, changes, notices);
    }

    /** A new definition must not bring a topic and another source together in a view that never asked for that. */
    private void requireSamePromises(ViewDef replacement) {
        ViewDef present = catalog.viewOfRelation(replacement.relation()).orElse(null);
        if (present == null
                || present.sources().containsAll(replacement.sources())
                || !DeclaredTables.areAmong(catalog, catalog.sources())) {
            return;
        }
        Set<Long> changing = new HashSet<>();
        for (ViewDef view : catalog.views()) {
            boolean isIt = view.id() == present.id();
            if (isIt || view.plan().readsAny(changing)) {
                changing.add(view.id());
                List<String> sources =
                        isIt ? replacement.sources() : Lists.concat(view.sources(), replacement.sources());
                if (DeclaredTables.areJoinedIn(catalog, sources)
                        && !DeclaredTables.areJoinedIn(catalog, view.sources())) {
                    throw weakened(
                            view,
                            "Replace a materialized view WITH (consistency = 'causal') to allow that for it and its dependents.");
                }
            }
        }
    }

    private static SqlException weakened(ViewDef view, String advice) {
        return new SqlError(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "materialized view " + view.name()
                                + " would join a topic with another source, so its frontiers would not be real moments",
                        "It would show no record without the commits before it, but might show a commit without the records before it. "
                                + advice)
                .toException();
    }

    static Bound skip(String tag, String reason) {
        return new Bound.Define(tag, List.of(), List.of(reason + ", skipping"), List.of(), List.of(), List.of());
    }

    long newId() {
        return context.environment.newIds().getAsLong();
    }
}
