package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.AggregateParts;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FollowedTables;
import io.freshet.plan.Plan;
import io.freshet.plan.ViewDef;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Plans views again after PostgreSQL has changed the tables under them. A view that can't be planned gets a definition
 * that only fails, with the same columns, and is tried again at the next change.
 */
public final class Replanner {
    private final Catalog catalog;
    private final FollowedTables tables;
    private final String source;
    private final LongSupplier newIds;
    private final Map<Long, ViewDef> next = new LinkedHashMap<>();
    private final Set<Long> planning = new HashSet<>();

    private Replanner(Catalog catalog, String source, LongSupplier newIds) {
        this.catalog = catalog;
        this.tables = new FollowedTables(catalog);
        this.source = source;
        this.newIds = newIds;
    }

    /**
     * The new definitions of those of a source's views that need one.
     *
     * @param catalog has the new tables, and still the old views
     */
    public static List<CatalogChange.Replanned> replan(Catalog catalog, String source, LongSupplier newIds) {
        Replanner replanner = new Replanner(catalog, source, newIds);
        return catalog.views().stream()
                .filter(view -> replanner.nextOf(view).id() != view.id())
                .map(view -> new CatalogChange.Replanned(view.id(), replanner.nextOf(view)))
                .toList();
    }

    /** Whether a build with another {@link ViewDef#DIALECT} planned a view, or a table whose whole rows it may use has other columns now. */
    public static boolean isOutdated(Catalog catalog, ViewDef view) {
        return view.failure() == null
                && (!ViewDef.DIALECT.equals(view.dialect()) || usesAlteredRows(catalog, view.plan()));
    }

    private static boolean usesAlteredRows(Catalog catalog, Plan plan) {
        return plan.find(Plan.TableScan.class).stream()
                        .map(Plan.TableScan::table)
                        .anyMatch(table -> catalog.table(table.id())
                                .filter(now -> !now.visibleColumns().equals(table.visibleColumns()))
                                .isPresent())
                && expressions(plan).stream()
                        .anyMatch(expr -> expr instanceof Expr.Call call
                                && (call.name().equals(AggregateParts.JSON_ROW)
                                        || call.name().equals(AggregateParts.ROW_BYTES)));
    }

    /**
     * A new definition for an outdated view, if its rows may differ. A query of another dialect that is refused now, or would
     * change the view's columns, keeps its plan and is only computed again.
     */
    public static Optional<CatalogChange.Replanned> renew(Catalog catalog, ViewDef view, LongSupplier newIds) {
        if (!isOutdated(catalog, view)) {
            return Optional.empty();
        }
        ViewDef planned = new Replanner(catalog, "", newIds).plan(view);
        boolean usable = planned.failure() == null && planned.columns().equals(view.columns());
        boolean computesAlike =
                ViewDef.DIALECT.equals(view.dialect()) || (view.timeZone() == null && !readsText(view.plan()));
        if (computesAlike && (!usable || planned.plan().equals(view.plan()))) {
            return Optional.empty();
        }
        return Optional.of(new CatalogChange.Replanned(
                view.id(),
                usable
                        ? planned
                        : view.replanned(
                                new ViewDef(
                                        newIds.getAsLong(),
                                        view.name(),
                                        view.sql(),
                                        view.columns(),
                                        view.plan(),
                                        view.sources()),
                                view.meanings())));
    }

    /** Patterns, zones, templates and spellings all come as text, and what they mean is not in the plan. */
    private static boolean readsText(Plan plan) {
        return expressions(plan).stream()
                .filter(expr -> expr instanceof Expr.Call || expr instanceof Expr.Cast)
                .flatMap(expr -> expr.children().stream())
                .anyMatch(operand -> operand.type().scalar().kind().isString());
    }

    private static List<Expr> expressions(Plan plan) {
        List<Expr> all = new ArrayList<>();
        plan.mapExpressions(expr -> {
            Exprs.forEach(expr, all::add);
            return expr;
        });
        return all;
    }

    private ViewDef nextOf(ViewDef view) {
        if (!next.containsKey(view.id())) {
            // What a failed view reads is not in its plan, so nothing has kept that from coming to read the view.
            if (!planning.add(view.id())) {
                throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "it would depend on itself");
            }
            try {
                next.put(view.id(), needsPlanning(view) ? plan(view) : view);
            } finally {
                planning.remove(view.id());
            }
        }
        return next.getOrDefault(view.id(), view);
    }

    private boolean needsPlanning(ViewDef view) {
        boolean inputChanged = false;
        for (Plan.ViewScan scan : view.plan().find(Plan.ViewScan.class)) {
            ViewDef input = catalog.view(scan.viewId()).orElseThrow();
            inputChanged |= !nextOf(input).columns().equals(input.columns());
        }
        return inputChanged
                || (view.sources().contains(source) && (view.failure() != null || tables.isStale(view.plan())));
    }

    private ViewDef plan(ViewDef view) {
        try {
            return Context.bind(
                    new Environment(catalog, SystemObjects.NONE, newIds).inZone(view.timeZone()),
                    List.of(),
                    0,
                    new Databases(catalog, References.enumsIn(view.meanings())),
                    context -> bind(view, context));
        } catch (RuntimeException e) {
            // Whatever is wrong with one view must not stop its source.
            String reason = "materialized view " + view.name() + " can't follow a change in PostgreSQL: "
                    + (e instanceof SqlException ? e.getMessage() : e);
            return reason.equals(view.failure()) ? view : view.failed(newIds.getAsLong(), reason);
        }
    }

    private ViewDef bind(ViewDef view, Context context) {
        References references = new References(context, view.meanings(), this::nextOf);
        context.references = references;
        Statement.CreateView create = new Statement.CreateView(
                new Name(null, view.name()),
                true,
                false,
                Lists.map(view.columns(), ColumnDef::name),
                queryOf(view),
                view.sql());
        ViewDef bound = new DefinitionBinder(context).view(create);
        return view.replanned(bound, references.current());
    }

    private static Query queryOf(ViewDef view) {
        Parsed parsed =
                Parser.parse("CREATE MATERIALIZED VIEW v AS " + view.sql()).getFirst();
        return ((Statement.CreateView) parsed.statement()).query();
    }
}
