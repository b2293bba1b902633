package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.Reference;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.sql.ast.Query;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Puts a plain view's query in the place of its name. The query is bound by itself, with its owner's rights, and stands behind
 * a fence, so that nothing of its reader's is computed for a row that it leaves out.
 */
final class PlainViews {
    /**
     * A view's query, bound.
     *
     * @param plan gives the columns, and then what the order needs besides. Its parameters are the results of the calls.
     * @param needs what the statement's own role must be allowed
     * @param below the plain views that it reads, at any depth
     * @param seesAllRows whether its owner owns those too, so that none of them hides a row from it
     */
    record Inlined(
            Plan plan,
            List<ColumnDef> columns,
            List<SortKey> order,
            List<SessionCall> calls,
            List<Need> needs,
            Databases databases,
            Effects effects,
            Set<Long> below,
            boolean seesAllRows) {}

    /** @param beside the sources whose conventions it takes from its reader */
    record Use(long view, List<String> beside) {}

    private final Context context;

    PlainViews(Context context) {
        this.context = context;
    }

    private Inlined inlined(InlinedDef.PlainView view, long stated, List<String> beside) {
        Use use = new Use(stated, beside);
        Inlined inlined = context.inlining.views.get(use);
        if (inlined == null) {
            inlined = context.inlining.within(view, context.catalog(), query -> bind(view, stated, query, beside));
            context.inlining.views.put(use, inlined);
        }
        return inlined;
    }

    Input scan(InlinedDef.PlainView view) {
        return scan(view, view.id());
    }

    /** For a view that a stored query reads. */
    Input scanInput(InlinedDef.PlainView view) {
        return scan(
                view,
                new Trades(context.catalog())
                        .statedInput(context.inlining.innermost().orElse(0L), view.id()));
    }

    /**
     * One that reads no source follows the conventions of the databases that its reader reads.
     *
     * @param stated the view whose owner's rights count
     */
    private Input scan(InlinedDef.PlainView view, long stated) {
        Inlined alone = inlined(view, stated, List.of());
        Inlined inlined =
                alone.databases.count() == 0 && context.databases.count() > 0 && !context.databases.lendNothing()
                        ? inlined(view, stated, context.databases.sources())
                        : alone;

        List<Expr> results = new ArrayList<>();
        UnaryOperator<Expr> withResults = value ->
                Exprs.transform(value, part -> part instanceof Expr.Param param ? results.get(param.index()) : part);
        for (SessionCall call : inlined.calls) {
            results.add(context.sessionCall(new SessionCall(
                    call.schema(),
                    call.name(),
                    Lists.map(call.arguments(), withResults),
                    call.type(),
                    call.seesAllRows() || inlined.seesAllRows)));
        }
        Plan plan = results.isEmpty() ? inlined.plan : inlined.plan.mapExpressions(withResults);
        context.needs.add(new Need(Privilege.SELECT, view.id()));
        context.callersNeeds.addAll(inlined.needs);
        context.lent.addAll(plan.scannedIds());
        context.databases.include(inlined.databases);
        context.effects.include(inlined.effects);
        context.plainViews.add(stated);
        context.plainViews.addAll(inlined.below);
        Rel rel = Rel.scan(
                needsFence(stated, plan)
                        ? new Plan.TopK(plan, List.of(), List.of(), 0, Plan.TopK.NO_LIMIT, false)
                        : plan,
                List.of(),
                context.ids);
        List<Field> fields = Field.zip(
                Lists.map(inlined.columns, ColumnDef::name), rel.columns().subList(0, inlined.columns.size()));
        context.text.name(new Reference(
                Catalog.PUBLIC,
                view.name().toString(),
                view.id(),
                Lists.map(inlined.columns, column -> new Reference.Column(column.name(), 0, column.type(), true))));
        return new Relations(context)
                .readFrom(
                        inlined.databases.sources(),
                        plan,
                        new Input(
                                rel,
                                Namespace.of(new Namespace.Range(
                                        view.name().schema(), view.name().name(), fields, List.of())),
                                Lists.map(
                                        inlined.order,
                                        key -> new Sort(
                                                rel.columns().get(key.column()), key.descending(), key.nullsFirst()))));
    }

    /** In a materialized view a fence is an operator with state, so it is left out where the owner may see all the rows anyway. */
    private boolean needsFence(long view, Plan plan) {
        Long owner = context.inlining.storedFor;
        return (owner == null || !context.catalog().rights().owns(owner, view))
                && FilteredScan.of(plan)
                        .filter(rows -> rows.filter().equals(Exprs.TRUE))
                        .isEmpty();
    }

    private Inlined bind(InlinedDef.PlainView view, long stated, Query query, List<String> beside) {
        Catalog catalog = context.catalog();
        InlinedQuery stored = view.query();
        Inlining inlining = context.inlining;
        long role = view.asInvoker() || !inlining.checksOwners
                ? inlining.caller
                : catalog.rights().ownerOf(stated);
        UnaryOperator<ViewDef> replanned = References.replannedIn(context);
        stored.references().forEach(References::checkKnown);
        List<Reference> meanings = new KnownEnums(catalog).withPresentIds(stored, replanned);
        Databases databases = new Databases(catalog, KnownEnums.in(meanings));
        databases.read(beside);
        return Context.bind(
                context.environment.as(role).withLiteralsIn(stored.timeZone()),
                List.of(),
                0,
                databases,
                inlining,
                inner -> {
                    References references = new References(inner, meanings, replanned, References.Purpose.INLINING);
                    inner.references = references;
                    inner.text = new BoundText(stored.wording(), inlining.spansOf(stored.sql()));
                    if (!context.hasSession()) {
                        inner.storeIn("a view");
                    }
                    if (stored.writtenAt() != 0) {
                        inner.resolver.fixRelativeTimes(stored.writtenAt());
                    }
                    Input rows = new QueryBinder(inner)
                            .bind(query, Scope.root(Clause.FROM))
                            .toInput(inner, null);
                    Plan plan = rows.rel().toPlan();
                    references.requireNoneMissedBy(plan);
                    List<Need> needs = new ArrayList<>(inner.callersNeeds);
                    inner.needsOf(plan)
                            .flatMap(need -> new Trades(catalog).statedNeeds(stated, need))
                            .forEach(
                                    view.asInvoker()
                                            ? needs::add
                                            : need -> catalog.rights().check(role, need));
                    List<Field> fields = Field.rename(
                            rows.names().fields(),
                            Lists.map(view.columns(), ColumnDef::name),
                            view.name().toString());
                    return new Inlined(
                            plan,
                            Lists.map(fields, Field::toColumn),
                            rows.sortKeys(),
                            inner.sessionCalls(),
                            needs,
                            databases,
                            inner.effects,
                            inner.plainViews,
                            inner.plainViews.stream()
                                    .allMatch(id -> catalog.rights()
                                            .owns(catalog.rights().ownerOf(stated), id)));
                });
    }
}
