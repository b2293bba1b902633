package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Recursion;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.SetOperations;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds whole queries: WITH, VALUES, set operations and LIMIT. A SELECT goes to {@link SelectBinder}. */
final class QueryBinder {
    private final Context context;
    private final Resolver resolver;

    QueryBinder(Context context) {
        this.context = context;
        this.resolver = context.resolver;
    }

    Selection bind(Query query, Scope outer) {
        Scope scope = CommonTable.define(query.with(), outer, context);
        LateResults late = new LateResults(context);
        Selection body = switch (query.body()) {
            case Query.Select select ->
                SelectBinder.bind(
                        context, select, query.order(), query.limit() == null || query.withTies() ? null : late, scope);
            case Query.Values values -> sorted(values(values, scope), query, scope);
            case Query.SetOperation operation -> sorted(setOperation(operation, scope), query, scope);
        };
        if (query.limit() == null && query.offset() == null) {
            return body;
        }
        if (query.withTies() && query.order().isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        }
        Expr offset = count(query.offset(), "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, scope);
        Expr limit = count(query.limit(), "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, scope);
        Expr end = Evaluator.fold(
                resolver.operator("+", limit, new Expr.Coalesce(List.of(offset, Exprs.int8(0)), SqlType.INT8)));
        boolean isKnownAtTheStart = end instanceof Expr.Literal
                || (!Exprs.isConstant(end)
                        && context.hasSession()
                        && Exprs.columns(end).isEmpty());
        Rel rel = query.order().isEmpty() && isKnownAtTheStart
                ? Recursion.stoppedAfter(end, body.rel(), body.order())
                : body.rel();
        Selection cut = new Selection(rel, body.fields(), body.order(), offset, limit);
        return query.withTies() ? cut.withTies(query.order().size(), context) : late.cut(cut);
    }

    private Expr count(@Nullable Expression written, String clause, SqlState ifNegative, Scope scope) {
        if (written == null) {
            return Selection.NO_COUNT;
        }
        Expr value = new ExpressionBinder(context, scope.nested(Clause.LIMIT)).bind(written);
        if (!Resolver.canCast(value.type(), SqlType.INT8, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of " + clause + " must be type bigint, not type " + value.type());
        }
        Expr count = resolver.cast(value, SqlType.INT8, CastContext.ASSIGNMENT);
        String message = clause + " must not be negative";
        if (count instanceof Expr.Literal(Datum known, SqlType _)) {
            if (!known.isNull() && known.word() < 0) {
                throw new SqlException(ifNegative, message);
            }
            return count;
        }
        Expr negative = new Expr.Compare(Comparison.LESS, count, Exprs.int8(0));
        return Conditions.choose(negative, Resolver.raise(ifNegative, message, SqlType.INT8), count, SqlType.INT8);
    }

    /** The ORDER BY of VALUES or a set operation, which sees only the results. */
    private Selection sorted(Selection rows, Query query, Scope outer) {
        Scope scope = outer.nested(Clause.VALUES).seeing(new Namespace(List.of(), rows.fields()));
        scope.level().addInputs(rows.rel());
        List<Sort> order = new OutputList(context, scope, rows.fields()).order(query.order());
        List<Expr> keys = Lists.map(order, Sort::value);
        if (query.body() instanceof Query.SetOperation && !rows.values().containsAll(keys)) {
            throw SqlException.unsupported("an expression in the ORDER BY of UNION, INTERSECT or EXCEPT");
        }
        return new Selection(
                context.subqueries.attach(rows.rel(), keys),
                rows.fields(),
                Orders.then(order, rows.order()),
                rows.offset(),
                rows.limit());
    }

    private Selection values(Query.Values values, Scope scope) {
        ExpressionBinder expressions = new ExpressionBinder(context, scope.nested(Clause.VALUES));
        List<List<Expr>> written = Lists.map(values.rows(), expressions::bindAll);
        int width = written.getFirst().size();
        if (written.stream().anyMatch(row -> row.size() != width)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        if (width > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("VALUES");
        }
        List<SqlType> types = commonTypes("VALUES", written);
        return inOrder(Lists.map(written, row -> cast(row, types)), types);
    }

    /** These rows, in the order in which they are written. */
    Selection inOrder(List<List<Expr>> rows, List<SqlType> types) {
        int width = types.size();
        Rel rel = rows.size() == 1
                ? rows(rows, types)
                : rows(
                        IntStream.range(0, rows.size())
                                .mapToObj(i -> Lists.append(rows.get(i), Exprs.int4(i)))
                                .toList(),
                        Lists.append(types, SqlType.INT4));
        List<String> names =
                IntStream.rangeClosed(1, width).mapToObj(i -> "column" + i).toList();
        return Selection.ordered(
                rel,
                Field.zip(names, rel.columns().subList(0, width)),
                Orders.ascending(rel.columns().subList(width, rel.columns().size())));
    }

    /** A relation of these rows. One that uses a subquery or an outer column needs a branch of its own. */
    Rel rows(List<List<Expr>> rows, List<SqlType> types) {
        Map<Boolean, List<List<Expr>>> constant = rows.stream()
                .collect(Collectors.partitioningBy(row -> ColumnIds.usedBy(row).isEmpty()));
        List<Rel> branches = new ArrayList<>();
        for (List<Expr> row : constant.getOrDefault(false, List.of())) {
            branches.add(context.subqueries.attach(Rel.UNIT, row).project(row, context.ids.freshFor(row)));
        }
        if (branches.size() < rows.size()) {
            branches.add(
                    Rel.scan(new Plan.Values(types, constant.getOrDefault(true, List.of())), List.of(), context.ids));
        }
        return Rel.union(branches, context.ids.uniting(Lists.map(branches, Rel::columns), types));
    }

    private Selection setOperation(Query.SetOperation operation, Scope scope) {
        List<Selection> run = new ArrayList<>();
        List<SqlType> types = List.of();
        for (Query written : operation.operands()) {
            Selection operand = bind(written, scope);
            if (run.isEmpty()) {
                types = Lists.map(operand.values(), ExplicitCollations::typeOf);
            } else {
                List<SqlType> wider = widen(operation, types, operand);
                // Types are settled pair by pair, so operands before a change of type are combined in the old one.
                if (run.size() > 1 && !withoutModifiers(wider).equals(withoutModifiers(types))) {
                    run = new ArrayList<>(List.of(combine(operation, run, types)));
                }
                types = wider;
            }
            run.add(operand);
        }
        return combine(operation, run, types);
    }

    List<SqlType> widen(Query.SetOperation operation, List<SqlType> types, Selection operand) {
        String name = operation.operator().name();
        if (operand.fields().size() != types.size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "each " + name + " query must have the same number of columns");
        }
        return IntStream.range(0, types.size())
                .mapToObj(i -> resolver.commonType(
                        name,
                        List.of(
                                types.get(i),
                                ExplicitCollations.typeOf(
                                        operand.fields().get(i).value()))))
                .toList();
    }

    Selection combine(Query.SetOperation operation, List<Selection> operands, List<SqlType> types) {
        List<Selection> typed = Lists.map(operands, operand -> operand.withValues(cast(operand.values(), types)));
        if (operation.operator() == Query.SetOperator.UNION && operation.all()) {
            return Orders.oneAfterAnother(
                    Lists.map(typed, operand -> operand.cutKeepingOrder(context)), types, context.ids);
        }
        List<Rel> branches = Lists.map(typed, operand -> operand.toRel(context));
        Rel rel;
        if (operation.operator() == Query.SetOperator.UNION) {
            rel = Rel.union(branches, context.ids.uniting(Lists.map(branches, Rel::columns), types))
                    .distinct();
        } else {
            JoinKind kind = operation.operator() == Query.SetOperator.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI;
            rel = branches.getFirst();
            for (Rel next : branches.subList(1, branches.size())) {
                rel = SetOperations.match(kind, operation.all(), rel, next, context.ids);
            }
        }
        rel.columns().forEach(context::comparable);
        List<Column> columns = rel.columns();
        return Selection.of(rel, Field.zip(Field.names(operands.getFirst().fields()), columns));
    }

    private List<SqlType> commonTypes(String construct, List<List<Expr>> rows) {
        return IntStream.range(0, rows.getFirst().size())
                .mapToObj(i ->
                        resolver.commonType(construct, Lists.map(rows, row -> ExplicitCollations.typeOf(row.get(i)))))
                .toList();
    }

    private static List<SqlType> withoutModifiers(List<SqlType> types) {
        return Lists.map(types, SqlType::withoutModifier);
    }

    /** Each value with exactly its column's type, so that a modifier is dropped where the others lack it. */
    List<Expr> cast(List<Expr> row, List<SqlType> types) {
        return IntStream.range(0, row.size())
                .mapToObj(i -> {
                    Expr value = resolver.cast(row.get(i), types.get(i), CastContext.IMPLICIT);
                    return value.type().equals(types.get(i)) ? value : new Expr.Cast(value, types.get(i), false);
                })
                .toList();
    }
}
