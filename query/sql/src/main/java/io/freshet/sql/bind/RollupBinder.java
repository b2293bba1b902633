package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.resolve.CastContext;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds CREATE TABLE ... ON EXPIRY AS: a table that keeps the totals of the rows which expire from another. */
final class RollupBinder {
    private static final String TAG = "CREATE TABLE";
    private static final Expr ZERO = Exprs.int8(0);

    private final Context context;
    private final Catalog catalog;
    private final Names names;
    private final DefinitionBinder definitions;

    /** A table's rows that pass a test, as these values of each. */
    private record Rows(TableDef table, Expr where, List<Expr> values) {
        Expr over(Expr expression) {
            return Exprs.substitute(expression, values);
        }
    }

    RollupBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.names = new Names(context);
        this.definitions = new DefinitionBinder(context);
    }

    /** Refuses what would change a rollup's columns, or what it reads. */
    static void checkAlteration(TableDef before, TableDef after, Catalog catalog) {
        if (!after.equals(before)
                && Property.Rollup.of(before.relation(), catalog).isPresent()) {
            throw SqlException.unsupported("altering the columns of a rollup");
        }
        Property.Rollup.from(before.relation(), catalog)
                .filter(rollup -> after.dropped().stream().anyMatch(rollup::reads)
                        || (rollup.usesWholeRows()
                                && after.columns().size() > before.columns().size()))
                .findFirst()
                .ifPresent(rollup -> {
                    throw new SqlError(
                                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                    (rollup.usesWholeRows() ? "cannot add or drop" : "cannot drop")
                                            + " a column of table " + before.qualifiedName() + " because "
                                            + catalog.object(rollup.object()).orElseThrow() + " keeps totals of it",
                                    "Drop that table first.")
                            .toException();
                });
    }

    Bound create(Statement.CreateRollup create) {
        QualifiedName name = names.forCreation(create.name());
        if (create.ifNotExists() && names.relation(name).isPresent()) {
            return DefinitionBinder.skip(TAG, "relation \"" + name.name() + "\" already exists");
        }
        ExpiryBinder.refuseOthers(create.options().keySet());
        ViewDef query = definitions.query(create.query(), create.text(), List.of(), context.environment.role());
        definitions.requireReadable(query.plan());
        require(query.words().inlined().findAny().isEmpty(), "it can use no view, and no function of a user's");
        require(
                create.query().body() instanceof Query.Select select
                        && select.from().size() == 1
                        && select.from().getFirst() instanceof From.Relation from
                        && from.name().schema() != null,
                "it must read one table, named with its source");
        List<Expr> outputs = columnsOf(query.plan());
        Plan plan = query.plan();
        for (; plan instanceof Plan.Project project; plan = project.input()) {
            outputs = Lists.map(outputs, output -> Exprs.substitute(output, project.outputs()));
        }
        if (!(plan instanceof Plan.Aggregate groups) || groups.keys().isEmpty()) {
            throw refusal("it must have a GROUP BY, and no HAVING, DISTINCT, LIMIT, window or grouping sets");
        }
        return define(create, name, query, groups, outputs);
    }

    private Bound define(
            Statement.CreateRollup create,
            QualifiedName name,
            ViewDef query,
            Plan.Aggregate groups,
            List<Expr> outputs) {
        Rows rows = rowsOf(groups.input());
        checkInput(rows.table, name);
        List<Expr> values = new ArrayList<>();
        List<Expr> merges = new ArrayList<>();
        for (Expr output : outputs) {
            if (!(bare(output) instanceof Expr.Column(int place, SqlType type))) {
                throw refusal("each result must be a bare aggregate, or what it groups by");
            }
            AggregateCall call = place < groups.keys().size()
                    ? null
                    : groups.calls().get(place - groups.keys().size());
            values.add(rows.over(call == null ? groups.keys().get(place) : valueOf(call)));
            merges.add(call == null ? new Expr.Column(0, type) : mergeOf(call));
        }
        List<Integer> key = IntStream.range(0, groups.keys().size())
                .mapToObj(place ->
                        outputs.indexOf(new Expr.Column(place, groups.types().get(place))))
                .toList();
        require(!key.contains(-1), "all that it groups by must be among its results");
        require(Stream.concat(values.stream(), Stream.of(rows.where)).noneMatch(Exprs::usesNow), "it can't use now()");
        TableDef table = tableOf(name, query.columns(), key, rows.table);
        Property rollup = new Property.Rollup(
                table.id(), rows.table.relation(), rows.where, values, merges, create.text(), query.timeZone());
        return definitions.define(
                TAG,
                Stream.of(
                                names.creation(new CatalogChange.CreateTable(table), table.id(), name.schema()),
                                List.of(new CatalogChange.SetProperty(rollup)),
                                context.clusterVersion >= 8
                                        ? List.of(new CatalogChange.SetProperty(new Property.RollupQuery(
                                                table.id(), query.of(table.id(), name.toString(), name))))
                                        : List.<CatalogChange>of(),
                                new ExpiryBinder(context).atCreation(table, create.options()))
                        .<CatalogChange>flatMap(List::stream)
                        .toList(),
                List.of());
    }

    /** A string's aggregate is given its argument's type and collation again. */
    private static Expr bare(Expr output) {
        return output instanceof Expr.Cast(Expr operand, SqlType type, boolean _)
                        && type.kind().isString()
                        && operand.type().kind() == type.kind()
                        && type.equals(type.withoutModifier())
                ? bare(operand)
                : output;
    }

    private TableDef tableOf(QualifiedName name, List<ColumnDef> columns, List<Integer> key, TableDef from) {
        long id = definitions.newId();
        TableDef table = new TableDef(id, name.schema(), name.name(), columns, key);
        return from.isDeclared()
                ? table.with(Upstream.declared(
                        id,
                        columns.size(),
                        new Declaration(Map.of(), Datum.NULL, from.relation(), Declaration.Kind.ROLLUP, true)))
                : table;
    }

    private void checkInput(TableDef table, QualifiedName name) {
        require(table.source().equals(name.schema()), "it must be made in the schema of its table, " + table.source());
        names.requireOwner(catalog.object(table.relation()).orElseThrow());
        context.readDefinition(table.relation(), "table " + table.qualifiedName());
        if (catalog.followed(table.source()).isPresent()) {
            names.requireSuperuser("declare a table of a followed source");
            require(
                    isReadOnce(table),
                    "it must read a built-in table, an append table, the errors of one, or another rollup");
        }
    }

    /** After a loss an upsert table is read again, with its errors, and the old rows would count twice. */
    private boolean isReadOnce(TableDef table) {
        Declaration declared = table.declaration();
        return declared != null
                && switch (declared.kind()) {
                    case RECORDS -> table.primaryKey().isEmpty();
                    case ERRORS ->
                        catalog.tableOfRelation(declared.partner())
                                .filter(this::isReadOnce)
                                .isPresent();
                    case ROLLUP -> true;
                };
    }

    private static Rows rowsOf(Plan plan) {
        return switch (plan) {
            case Plan.TableScan(TableDef table) -> new Rows(table, Exprs.TRUE, columnsOf(plan));
            case Plan.Project project -> {
                Rows below = rowsOf(project.input());
                yield new Rows(below.table, below.where, Lists.map(project.outputs(), below::over));
            }
            case Plan.Filter filter -> {
                Rows below = rowsOf(filter.input());
                yield new Rows(below.table, Exprs.and(below.where, below.over(filter.predicate())), below.values);
            }
            default -> throw refusal("it must read one table, with no join, subquery or set-returning function");
        };
    }

    private static List<Expr> columnsOf(Plan plan) {
        List<SqlType> types = plan.types();
        return IntStream.range(0, types.size())
                .<Expr>mapToObj(place -> new Expr.Column(place, types.get(place)))
                .toList();
    }

    /** The aggregate of one row. */
    private Expr valueOf(AggregateCall call) {
        require(!call.distinct(), "no aggregate can be DISTINCT");
        return switch (call.kind()) {
            case COUNT -> {
                Expr counts = Exprs.and(Lists.concat(
                        List.of(call.filter()), Lists.map(call.arguments(), each -> Exprs.not(new Expr.IsNull(each)))));
                yield new Expr.Case(List.of(new Expr.When(counts, Exprs.int8(1))), ZERO, SqlType.INT8);
            }
            case SUM, MIN, MAX -> {
                Expr value = context.resolver.cast(call.arguments().getFirst(), call.type(), CastContext.EXPLICIT);
                yield new Expr.Case(
                        List.of(new Expr.When(call.filter(), value)), Exprs.nullOf(call.type()), call.type());
            }
            default ->
                throw refusal("its aggregates can be count, sum, min and max. For an average, keep a sum and a count");
        };
    }

    private Expr mergeOf(AggregateCall call) {
        Expr one = new Expr.Column(0, call.type());
        Expr other = new Expr.Column(1, call.type());
        Expr both = switch (call.kind()) {
            case MIN, MAX ->
                new Expr.Case(
                        List.of(new Expr.When(
                                new Expr.Compare(
                                        call.kind() == AggregateKind.MIN ? Comparison.LESS : Comparison.GREATER,
                                        other,
                                        one),
                                other)),
                        one,
                        call.type());
            default -> context.resolver.operator("+", one, other);
        };
        return new Expr.Coalesce(List.of(both, one, other), call.type());
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw refusal(rule);
        }
    }

    private static SqlException refusal(String rule) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "this query can't be a rollup: " + rule);
    }
}
