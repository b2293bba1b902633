package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.CatalogTypes;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds value expressions in one scope. Comparisons, subqueries and calls have binders of their own. */
final class ExpressionBinder {
    static final Expr NULL = Exprs.nullOf(SqlType.UNKNOWN);

    private static final int MAX_DIMENSIONS = 6;

    private final Context context;
    private final Resolver resolver;
    private final Scope scope;
    private final Comparisons comparisons;

    ExpressionBinder(Context context, Scope scope) {

        this.context = context;
        this.resolver = context.resolver;
        this.scope = scope;
        this.comparisons = new Comparisons(context);
    }

    /** NOT, AND and OR keep the shape that they were written in, so that their parts can match a GROUP BY. */
    Expr bind(Expression expression) {
        Expr bound = translate(expression);
        if (context.mayGroup(scope)) {
            bound = scope.level().constantKeys.keep(expression, bound, context);
        }
        scope.level().unwritten.note(expression, bound);
        return bound;
    }

    private Expr translate(Expression expression) {
        return switch (expression) {
            case Expression.ColumnName column -> {
                Expr value = column(column.qualifier(), column.name());
                context.transcript.column(column, scope, value);
                yield value;
            }
            case Expression.Numeral(String digits) -> Resolver.number(digits);
            case Expression.Text text -> {
                Expr value = Exprs.unknown(text.value());
                context.text.noteString(text, value);
                context.transcript.string(text, value);
                yield value;
            }
            case Expression.Truth(boolean value) -> value ? Exprs.TRUE : Exprs.FALSE;
            case Expression.Null _ -> NULL;
            case Expression.Parameter(int number) -> parameter(number);
            case Expression.Operator operator ->
                context.deadBranches.operator(scope, operator, () -> operator(operator));
            case Expression.And(List<Expression> terms) ->
                new Expr.And(guards().junction(conditions(terms, "AND"), Exprs::isFalse));
            case Expression.Or(List<Expression> terms) ->
                new Expr.Or(guards().junction(conditions(terms, "OR"), Exprs::isTrue));
            case Expression.Not not -> new Expr.Not(condition(not.operand(), "NOT"));
            case Expression.IsNull(Expression operand, boolean negated) -> comparisons.isNull(row(operand), negated);
            case Expression.IsTruth test -> isTruth(test);
            case Expression.IsDistinct(Expression left, Expression right) -> isDistinct(left, right);
            case Expression.Between between -> between(between);
            case Expression.InList in -> comparisons.in(row(in.operand()), Lists.map(in.items(), this::row));
            case Expression.QuantifiedArray q ->
                resolver.quantified(q.symbol(), q.all(), bind(q.left()), bind(q.array()));
            case Expression.QuantifiedQuery q -> quantified(q);
            case Expression.Exists(Query query) ->
                subquery(expression, SqlType.BOOLEAN, () -> subqueries().exists(query));
            case Expression.Subquery(Query query) ->
                subquery(expression, SqlType.UNKNOWN, () -> subqueries().scalar(query));
            case Expression.ArrayOf(Query query) ->
                subquery(expression, SqlType.UNKNOWN, () -> subqueries().array(query));
            case Expression.Case choice -> caseWhen(choice);
            case Expression.Cast cast -> {
                Expr value = cast(cast.operand(), type(cast.type()));
                context.transcript.cast(cast);
                yield value;
            }
            case Expression.Collate(Expression operand, String collation) -> context.collate(bind(operand), collation);
            case Expression.Array(List<Expression> elements) -> resolver.array(bindAll(elements));
            case Expression.Subscript(Expression array, List<Expression> indexes) ->
                subscript(bind(array), bindAll(indexes));
            case Expression.Slice slice -> {
                Expr array = bind(slice.array());
                yield context.withModifierOf(
                        array.type(),
                        resolver.function(Builtins.SLICE, List.of(array, index(slice.first()), index(slice.last()))));
            }
            case Expression.Call call -> new CallBinder(context, scope, this).bind(call);
            case Expression.FieldOf field -> new CallBinder(context, scope, this).field(field);
            case Expression.Star _ -> throw SqlException.unsupported("a whole-row reference");
            case Expression.Row _ -> throw SqlException.unsupported("a row as a value");
            case Expression.Default _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
        };
    }

    private Expr column(List<String> qualifier, String name) {
        Namespace.Range whole = qualifier.isEmpty() ? scope.wholeRow(name) : null;
        Expr oid = name.equals("tableoid") ? tableOid(qualifier) : null;
        if (oid != null) {
            return oid;
        }
        return whole == null
                ? scope.column(qualifier, name)
                : context.rows.scalar(whole).orElseThrow(() -> SqlException.unsupported("a whole-row reference"));
    }

    /** Of the hidden columns, only this one is there, and only in the system relations. */
    private @Nullable Expr tableOid(List<String> qualifier) {
        List<Namespace.Range> ranges = qualifier.isEmpty() ? scope.names().ranges() : List.of(scope.range(qualifier));
        List<Field> fields = ranges.size() == 1 ? ranges.getFirst().fields() : List.of();
        Long oid = fields.isEmpty()
                ? null
                : context.tableOids.get(fields.getFirst().value());
        return oid == null ? null : context.rows.unlessPadded(fields, new Expr.Literal(Datum.of(oid), SqlType.OID));
    }

    /** Several subscripts of an array are its dimensions, and it has only one. */
    private Expr subscript(Expr container, List<Expr> indexes) {
        if (container.type().isArray() && indexes.size() > MAX_DIMENSIONS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "number of array dimensions (" + indexes.size() + ") exceeds the maximum allowed (" + MAX_DIMENSIONS
                            + ")");
        }
        Expr part = container;
        for (Expr index : indexes) {
            part = resolver.subscript(container.type().isArray() ? container : part, index);
        }
        return container.type().isArray() && indexes.size() > 1 ? Exprs.nullOf(part.type()) : part;
    }

    private Expr index(Expression index) {
        return resolver.assign(bind(index), SqlType.INT4, "array subscript");
    }

    List<Expr> bindAll(List<Expression> expressions) {
        return Lists.map(expressions, this::bind);
    }

    Expr condition(Expression expression, String construct) {
        return resolver.condition(bind(expression), construct);
    }

    private List<Expr> conditions(List<Expression> terms, String construct) {
        return Lists.map(terms, term -> context.deadBranches.operand(scope, term, () -> condition(term, construct)));
    }

    /** The condition of a filter or a join. Its own conjuncts need no guards, since the plain ones are applied first. */
    Expr conjunction(Expression expression, String construct) {
        return expression instanceof Expression.And(List<Expression> terms)
                ? new Expr.And(conditions(terms, "AND"))
                : condition(expression, construct);
    }

    Guards guards() {
        return new Guards(context.subqueries, !scope.level().inFullJoin);
    }

    /** The condition of a WHERE, HAVING or FILTER that may be absent. */
    Expr condition(@Nullable Expression expression, Clause clause) {
        return expression == null
                ? Exprs.TRUE
                : scope.level().within(clause, () -> conjunction(expression, clause.name()));
    }

    Sort sort(OrderItem item) {
        return new Sort(context.sortable(bind(item.value())), item.descending(), item.nullsFirst());
    }

    /** A select list or RETURNING list, with its stars written out. */
    List<Field> fields(List<Query.Item> items) {
        List<Field> fields = new ArrayList<>();
        for (Query.Item item : items) {
            if (item.value() instanceof Expression.Star star) {
                context.transcript.star(star, scope, true);
                List<String> qualifier = star.qualifier();
                fields.addAll(
                        qualifier.isEmpty()
                                ? scope.names().fields()
                                : scope.range(qualifier).fields());
            } else if (item.value() instanceof Expression.FieldOf(Expression row, String name) && name == null) {
                fields.addAll(new CallBinder(context, scope, this).fieldsOf(row));
            } else {
                Expr value = bind(item.value());
                fields.add(new Field(item.alias() != null ? item.alias() : context.names.of(item.value()), value));
                if (item.alias() == null) {
                    context.transcript.result(item, fields.getLast().name());
                }
            }
            if (fields.size() > Parser.MAX_COLUMNS) {
                throw Parser.tooManyColumns("a select list");
            }
        }
        return fields;
    }

    /** The fields of a row constructor, or any other value as a row of one. */
    private List<Expr> row(Expression expression) {
        if (expression instanceof Expression.Row(List<Expression> fields) && !fields.isEmpty()) {
            return bindAll(fields);
        }
        return List.of(bind(expression));
    }

    private Expr quantified(Expression.QuantifiedQuery test) {
        List<Expr> left = row(test.left());
        return subquery(
                test, SqlType.BOOLEAN, () -> subqueries().quantified(left, test.symbol(), test.all(), test.query()));
    }

    private Expr subquery(Expression written, SqlType type, Supplier<Expr> binding) {
        return context.deadBranches.subquery(written, type, () -> {
            // A transcript must hear of each of the subqueries that are written alike.
            Expr own = context.restates() ? binding.get() : null;
            return scope.level().subquery(List.of(written), own == null ? binding : () -> own);
        });
    }

    private SubqueryBinder subqueries() {
        if (scope.level().clause() == Clause.DEFAULT) {
            throw SqlException.unsupported("a subquery in a DEFAULT expression");
        }
        return new SubqueryBinder(context, scope);
    }

    private SqlType type(TypeName name) {
        SqlType ofCatalogs = name.ofCatalogs().orElse(null);
        if (ofCatalogs == null) {
            SqlType type = context.databases.type(name);
            context.transcript.type(name, type);
            return type;
        }
        context.requireSession(name.bareName());
        return ofCatalogs;
    }

    private Expr parameter(int number) {
        if (context.arguments != null) {
            if (number > context.arguments.size()) {
                throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
            }
            return context.arguments.get(number - 1);
        }

        context.requireSession("a parameter");
        return resolver.parameter(number - 1);
    }

    private Expr operator(Expression.Operator operator) {
        Expression first = operator.operands().getFirst();
        if (operator.operands().size() == 1) {
            return resolver.operator(operator.symbol(), bind(first));
        }
        Expression second = operator.operands().getLast();
        if (first instanceof Expression.Row(List<Expression> fields)
                && fields.size() > 1
                && second instanceof Expression.Subquery(Query query)) {
            return comparisons.compare(
                    row(first), operator.symbol(), subqueries().row(query));
        }
        return comparisons.compare(row(first), operator.symbol(), row(second));
    }

    /** A row is never NULL itself, even if its only field is. */
    private Expr isDistinct(Expression left, Expression right) {
        if ((left instanceof Expression.Row) != (right instanceof Expression.Row)) {
            throw SqlException.unsupported("a row as a value");
        }
        return comparisons.isDistinct(row(left), row(right));
    }

    private Expr isTruth(Expression.IsTruth test) {
        Boolean value = test.value();
        if (value == null) {
            return new Expr.IsNull(condition(test.operand(), "IS UNKNOWN"));
        }
        return value
                ? Exprs.isTrue(condition(test.operand(), "IS TRUE"))
                : Exprs.isFalse(condition(test.operand(), "IS FALSE"));
    }

    private Expr between(Expression.Between between) {
        List<Expr> operand = comparisons.repeated(row(between.operand()), 4);
        List<Expr> low = comparisons.repeated(row(between.low()), 2);
        List<Expr> high = comparisons.repeated(row(between.high()), 2);
        Expr inOrder = comparisons.between(operand, low, high);
        return between.symmetric() ? new Expr.Or(List.of(inOrder, comparisons.between(operand, high, low))) : inOrder;
    }

    private Expr caseWhen(Expression.Case choice) {
        Expr operand = choice.operand() == null
                ? null
                : context.repeated(
                        resolver.settle(bind(choice.operand())),
                        choice.branches().size());
        List<Expr.When> branches = new ArrayList<>();
        List<Expr> missed = new ArrayList<>();
        for (Expression.When branch : choice.branches()) {
            Expr tested = lazily(branch.condition(), () -> Exprs.and(missed));
            Expr condition =
                    resolver.condition(operand == null ? tested : resolver.operator("=", operand, tested), "CASE/WHEN");
            branches.add(new Expr.When(
                    condition, lazily(branch.result(), () -> Exprs.and(Lists.append(missed, condition)))));
            missed.add(Exprs.not(Exprs.isTrue(condition)));
        }
        return resolver.caseWhen(
                branches, choice.otherwise() == null ? NULL : lazily(choice.otherwise(), () -> Exprs.and(missed)));
    }

    private Expr lazily(Expression part, Supplier<Expr> reached) {
        return context.subqueries.guarded(
                scope.level().sets.refuse(bind(part), "CASE"), () -> context.repeated(reached.get(), 1));
    }

    /** A cast of {@code ARRAY[...]} applies to each element, which is how an empty array gets its type. */
    private Expr cast(Expression operand, SqlType type) {
        Expr value;
        if (type.isArray() && operand instanceof Expression.Array(List<Expression> elements)) {
            value = elements.isEmpty()
                    ? Exprs.unknown("{}")
                    : resolver.array(Lists.map(elements, element -> cast(element, type.elementType())));
        } else {
            value = bind(operand);
        }
        return resolver.cast(value, CatalogTypes.castFrom(value.type(), type), CastContext.EXPLICIT);
    }
}
