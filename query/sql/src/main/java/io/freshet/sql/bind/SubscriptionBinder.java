package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds SUBSCRIBE. What only filters and projects a materialized view is served from its steps, and anything more is a live query. */
final class SubscriptionBinder {
    private final Context context;

    SubscriptionBinder(Context context) {
        this.context = context;
    }

    Bound.Subscribe bind(Statement.Subscribe subscribe) {
        return noticingZone(binder -> binder.ofView(subscribe));
    }

    Bound.Subscribe bind(Statement.SubscribeQuery subscribe) {
        return noticingZone(binder -> binder.ofQuery(subscribe));
    }

    private Bound.Subscribe noticingZone(Function<SubscriptionBinder, Bound.Subscribe> binding) {
        Bound.Subscribe bound = binding.apply(this);
        Environment environment = context.environment;
        if (environment.zone() == null && environment.literalZone() == null) {
            return bound;
        }
        List<SqlType> types = context.resolver.parameterTypes();
        boolean readsZone;
        try {
            Bound.Subscribe inUtc = Context.bind(
                    environment.inZone(null),
                    types,
                    types.size(),
                    other -> binding.apply(new SubscriptionBinder(other)));
            readsZone = !withoutColumns(inUtc.computed()).equals(withoutColumns(bound.computed()));
        } catch (SqlException _) {
            readsZone = true;
        }
        return new Bound.Subscribe(
                bound.view(), bound.filter(), bound.after(), bound.shown(), bound.query(), bound.meanings(), readsZone);
    }

    /** A column that is only passed on has the same values in any zone. */
    private static List<Expr> withoutColumns(List<Expr> computed) {
        return computed.stream().filter(each -> !(each instanceof Expr.Column)).toList();
    }

    private Bound.Subscribe ofView(Statement.Subscribe subscribe) {
        Relations relations = new Relations(context);
        CatalogObject named = relations.relation(subscribe.view());
        ViewDef view = named.kind() == ObjectKind.VIEW ? null : relations.view(subscribe.view());
        Input input =
                view == null ? relations.scan(subscribe.view(), false, Wording.Use.RELATION) : relations.scan(view);
        Expr filter = new ExpressionBinder(context, Scope.root(Clause.WHERE).seeing(input.names()))
                .condition(subscribe.where(), Clause.WHERE);
        Expr after = after(subscribe.after());
        if (Exprs.usesNow(filter)) {
            throw SqlException.unsupported("now() in SUBSCRIBE");
        }
        // The catalog remembers when a full name passes from view to view. It can't know a session's search path, or
        // which overload fits.
        List<Long> meanings = new ArrayList<>(context.text.functions());
        if (subscribe.view().schema() == null && !Catalog.PUBLIC.equals(named.schema())) {
            meanings.add(named.id());
        }
        List<Expr.Column> row = input.rel().columns();
        List<Expr.Column> visible = row.subList(0, input.names().fields().size());
        List<ColumnDef> columns = Lists.map(input.names().fields(), Field::toColumn);
        if (!context.subqueries.occurIn(filter)) {
            Expr condition = Exprs.replaceColumns(filter, c -> new Expr.Column(row.indexOf(c), c.type()));
            if (view != null) {
                return new Bound.Subscribe(view, condition, after, null, null, meanings, false);
            }
            FilteredScan rows = ofOneView(input.rel().keep(visible).toPlan());
            if (rows != null) {
                return plain(new Bound.Shown(columns, rows.where(condition)), null, after, meanings);
            }
        }
        Plan plan = context.subqueries.filter(input.rel(), filter).keep(visible).toPlan();
        Expr none = Exprs.nullOf(SqlType.INT8);
        return live(
                new Bound.Select(columns, plan, List.of(), none, none),
                after,
                meanings,
                "view \"" + subscribe.view() + "\"");
    }

    private Bound.Subscribe ofQuery(Statement.SubscribeQuery subscribe) {
        Bound.Select select = StatementBinder.select(
                new QueryBinder(context).bind(subscribe.query(), Scope.root(Clause.FROM)), context);
        context.resultOrigins = List.of();
        Expr after = after(subscribe.after());
        List<Long> meanings = List.copyOf(context.text.functions());
        FilteredScan rows = select.order().isEmpty() && isAbsent(select.limit()) && isAbsent(select.offset())
                ? ofOneView(select.plan())
                : null;
        return rows == null
                ? live(select, after, meanings, "this query")
                : plain(new Bound.Shown(select.columns(), rows), select, after, meanings);
    }

    private static boolean isAbsent(Expr count) {
        return count instanceof Expr.Literal literal && literal.value().isNull();
    }

    private @Nullable Expr after(@Nullable Expression given) {
        Expr after = given == null
                ? null
                : context.resolver.assign(
                        new ExpressionBinder(context, Scope.root(Clause.WHERE)).bind(given), SqlType.TEXT, "AFTER");
        if (after != null && context.subqueries.occurIn(after)) {
            throw SqlException.unsupported("a subquery in AFTER");
        }
        return after;
    }

    private static @Nullable FilteredScan ofOneView(Plan plan) {
        return FilteredScan.of(plan)
                .filter(found -> found.scan() instanceof Plan.ViewScan
                        && !Exprs.usesNow(found.filter())
                        && found.outputs().stream().noneMatch(Exprs::usesNow))
                .orElse(null);
    }

    private Bound.Subscribe plain(
            Bound.Shown shown, Bound.@Nullable Select query, @Nullable Expr after, List<Long> meanings) {
        return new Bound.Subscribe(
                viewOf((Plan.ViewScan) shown.rows().scan()),
                shown.rows().filter(),
                after,
                shown,
                query,
                meanings,
                false);
    }

    /** The gateway refuses what else it can't keep up to date. */
    private Bound.Subscribe live(Bound.Select select, @Nullable Expr after, List<Long> meanings, String subject) {
        Plan first = select.plan();
        while (!first.inputs().isEmpty()) {
            first = first.inputs().getFirst();
        }
        Bound.Subscribe bound = first instanceof Plan.ViewScan scan
                ? new Bound.Subscribe(viewOf(scan), Exprs.TRUE, after, null, select, meanings, false)
                : null;
        if (bound == null || bound.computed().stream().anyMatch(Exprs::usesNow)) {
            throw new SqlError(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            subject + " can only be queried with SELECT",
                            "To be subscribed to or read over HTTP, it must take its rows from one materialized view, without now().")
                    .toException();
        }
        return bound;
    }

    private ViewDef viewOf(Plan.ViewScan scan) {
        return context.catalog().view(scan.viewId()).orElseThrow();
    }
}
