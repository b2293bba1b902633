package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.SetFunctions;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.ObjectStatement;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.SinkStatement;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.bound.ResultOrigin;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.List;

/** Binds one statement, by handing it to the binder for its kind. */
public final class StatementBinder {
    private final Context context;

    private StatementBinder(Context context) {
        this.context = context;
    }

    public static Prepared bind(Parsed parsed, Environment environment, List<SqlType> declared) {
        if (!(parsed.statement() instanceof Statement.Unbound statement)) {
            throw new IllegalArgumentException("a command needs no binding");
        }
        return EnumParameters.bind(
                declared,
                environment,
                types -> Context.bind(
                        environment,
                        types,
                        parsed.parameters(),
                        context -> context.prepared(
                                new StatementBinder(context).bind(statement), FirstRow.computed(statement, context))));
    }

    public static boolean isBuiltIn(String name) {
        return !Builtins.signatures(name).isEmpty()
                || !SetFunctions.outputs(name).isEmpty()
                || AggregateBinder.isAggregate(name)
                || WindowBinder.isWindowFunction(name)
                || Comparison.ofSymbol(name) != null
                || name.matches("now|transaction_timestamp|pg_typeof|row_to_json");
    }

    public static SqlType type(TypeName name, Catalog catalog) {
        return new Databases(catalog).type(name);
    }

    private Bound bind(Statement.Unbound statement) {
        return switch (statement) {
            case Statement.Source source -> rows(source);
            case Statement.Insert insert -> new InsertBinder(context, insert).bind();
            case Statement.Update u -> new ChangeBinder(context, u.with(), u.table(), u.from()).update(u);
            case Statement.Delete d -> new ChangeBinder(context, d.with(), d.table(), d.using()).delete(d);
            case Statement.Truncate(List<Name> tables, boolean restarts) -> truncate(tables, restarts);
            case Statement.CreateTable create -> new TableBinder(context).createTable(create);
            case Statement.CreateRollup create -> new RollupBinder(context).create(create);
            case Statement.AlterTable alter -> new AlterationBinder(context).bind(alter);
            case Statement.CreateView create -> new DefinitionBinder(context).createView(create);
            case Statement.CreateIndex create -> new IndexBinder(context).create(create);
            case Statement.CreatePlainView create -> new InlinedBinder(context).view(create);
            case Statement.CreateFunction create -> new InlinedBinder(context).function(create);
            case Statement.Refresh(Name view) -> new Bound.Refresh(new Relations(context).view(view));
            case Statement.ExplainView(Name view) -> new Bound.ExplainView(new Relations(context).view(view));
            case Statement.ExplainQuery explain ->
                new Bound.ExplainQuery((Bound.Select) rows(explain.query()), explain.analyze());
            case Statement.ExplainCreate(Statement.CreateView create) ->
                new Bound.ExplainCreate(new DefinitionBinder(context).imagined(create));
            case Statement.CreateSchema create -> new ObjectBinder(context).createSchema(create);
            case ObjectStatement general -> new ObjectBinder(context).bind(general);
            case SourceStatement source -> new SourceBinder(context).bind(source);
            case SinkStatement sink -> new SinkBinder(context).bind(sink);
            case Access access -> new AccessBinder(context).bind(access);
            case Statement.CopyIn copy -> {
                TableDef table = new Relations(context).table(copy.table());
                yield new Bound.CopyIn(table, Relations.columns(table, copy.columns()), copy.options());
            }
            case Statement.CopyOut copy -> new Bound.CopyOut(rows(copy.rows()), copy.options());
            case Statement.DeclareCursor c ->
                new Bound.DeclareCursor(c.name(), c.binary(), c.withHold(), rows(c.rows()));
        };
    }

    private Bound.Rows rows(Statement.Source source) {
        return switch (source) {
            case Statement.Select(Query query) ->
                select(new QueryBinder(context).bind(query, Scope.root(Clause.FROM)), context);
            case Statement.Subscribe subscribe -> new SubscriptionBinder(context).bind(subscribe);
            case Statement.SubscribeQuery subscribe -> new SubscriptionBinder(context).bind(subscribe);
        };
    }

    static Bound.Select select(Selection query, Context context) {
        Selection selection = query.settle(context);
        if (context.subqueries.occurIn(selection.offset()) || context.subqueries.occurIn(selection.limit())) {
            selection = selection.cutKeepingOrder(context);
        }
        List<Expr> outputs = new ArrayList<>(selection.values());
        List<SortKey> order = new ArrayList<>();
        for (Sort sort : selection.order()) {
            Expr key = Exprs.ordered(sort.value());
            if (!outputs.contains(key)) {
                outputs.add(key);
            }
            order.add(sort.at(outputs.indexOf(key)));
        }
        Plan plan = FailingConstants.checked(
                selection.rel().project(outputs, context.ids.freshFor(outputs)).toPlan(), context.catalog());
        if (!context.inlining.views.isEmpty()) {
            plan = FilteredScan.of(plan).map(FilteredScan::toPlan).orElse(plan);
        }
        List<ColumnDef> columns = Lists.map(selection.fields(), Field::toColumn);
        context.resultOrigins =
                Lists.map(selection.values(), value -> context.origins.getOrDefault(value, ResultOrigin.NONE));
        return new Bound.Select(columns, plan, order, selection.offset(), selection.limit());
    }

    /** A literal may have been read in the session's zone and folded away, so only binding it in UTC shows whether the zone matters. */
    private Bound truncate(List<Name> names, boolean restarts) {
        List<TableDef> tables =
                names.stream().map(new Relations(context)::table).distinct().toList();
        if (tables.stream().map(TableDef::source).distinct().count() > 1) {
            throw SqlException.unsupported("a transaction that writes to more than one source");
        }

        return new Bound.Modify(
                Lists.map(tables, table -> new Write.Truncate(table, (restarts && table.hasSerialKey()) ? true : null)),
                List.of());
    }
}
