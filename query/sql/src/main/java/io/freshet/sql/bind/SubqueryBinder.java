package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.aggregate.AggregateSignature;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.resolve.CastContext;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subquery;
import io.freshet.sql.rel.WrittenCalls;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Binds the subqueries in expressions, and writes each in terms of EXISTS and scalar subqueries. */
final class SubqueryBinder {
    private final Context context;
    private final Scope scope;

    SubqueryBinder(Context context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Expr exists(Query query) {
        Selection selection = new QueryBinder(context).bind(query, scope);
        Rel rows = selection.settle(context).forExistence(context);
        // No call is made for the rows after the first.
        Expr exists = exists(rows.acts() && rows.free().isEmpty() ? firstOf(rows) : rows, Exprs.TRUE);
        if (!context.mayGroup(scope)) {
            return exists;
        }
        BitSet outer = context.subqueries.needs(selection.values(), selection.rel());
        outer.andNot(selection.rel().columnSet());
        return WrittenCalls.mentioning(scope.inputsAmong(outer), exists);
    }

    Expr scalar(Query query) {
        Selection selection = rows(query);
        Field only = onlyField(selection);
        context.names.record(query, only.name());
        return scalar(selection.rel(), only.value());
    }

    /** The fields of the only row. */
    List<Expr> row(Query query) {
        Selection selection = rows(query);
        return Lists.map(selection.fields(), field -> scalar(selection.rel(), field.value()));
    }

    Expr array(Query query) {
        Selection selection = new QueryBinder(context).bind(query, scope).settle(context);
        Selection cut = selection.cutKeepingOrder(context);
        AggregateSignature signature =
                context.resolver.aggregate("array_agg", List.of(onlyField(cut).value()));
        Extension input = new Extension(cut.rel(), context.ids);
        AggregateCall call = new AggregateCall(
                signature.kind(), signature.arguments(), false, Exprs.TRUE, input.keys(cut.order()), signature.type());
        Column array = context.ids.madeFrom(signature.arguments(), signature.type());
        Expr empty = context.resolver.cast(Exprs.unknown("{}"), array.type(), CastContext.IMPLICIT);
        return scalar(
                input.rel().aggregate(List.of(), List.of(call), List.of(array)),
                context.withModifierOf(
                        onlyField(cut).value().type(), new Expr.Coalesce(List.of(array, empty), array.type())));
    }

    /** {@code x op ALL (rows)} is {@code NOT (x negated-op ANY (rows))}. */
    Expr quantified(List<Expr> left, String symbol, boolean all, Query query) {
        Selection selection = rows(query);
        if (selection.fields().size() != left.size()) {
            String amount = selection.fields().size() > left.size() ? "many" : "few";
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery has too " + amount + " columns");
        }
        Rel rows = selection.toRel(context);
        Expr test = context.resolver.condition(
                new Comparisons(context).compare(left, symbol, List.copyOf(rows.columns())), all ? "ALL" : "ANY");
        context.repeated(test, 4);
        return all ? new Expr.Not(any(rows, Exprs.not(test))) : any(rows, test);
    }

    /**
     * True if the test is true for some row, else NULL if it is NULL for some row, else false. A filter needs only one of
     * the two halves, and drops the other with its subqueries.
     */
    private Expr any(Rel rows, Expr test) {
        BitSet own = rows.columnSet();
        Expr holds = exists(rows, test);
        Expr unknown;
        if (test instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                && operator.isStrict()
                && !ColumnIds.uses(left, own)
                && right.children().size() <= 1
                && Exprs.columns(right).equals(own)) {
            // Spelled out like this, no part has to look at every pair of rows.
            Expr leftIsNull = Exprs.and(new Expr.IsNull(left), exists(rows, Exprs.TRUE));
            unknown = rows.mayBeNull(right) ? Exprs.or(leftIsNull, exists(rows, new Expr.IsNull(right))) : leftIsNull;
            holds = operator == Comparison.EQUAL ? holds : againstExtremes(rows, operator, left, right);
        } else {
            unknown = exists(rows, new Expr.IsNull(test));
        }
        return new Expr.Or(List.of(holds, new Expr.And(List.of(Conditions.UNKNOWN, unknown))));
    }

    /** Some value is greater than x exactly when the greatest is. */
    private Expr againstExtremes(Rel rows, Comparison operator, Expr left, Expr right) {
        List<AggregateKind> extremes = switch (operator) {
            case LESS, LESS_OR_EQUAL -> List.of(AggregateKind.MAX);
            case GREATER, GREATER_OR_EQUAL -> List.of(AggregateKind.MIN);
            default -> List.of(AggregateKind.MIN, AggregateKind.MAX);
        };
        List<Expr> tests = new ArrayList<>();
        for (AggregateKind kind : extremes) {
            Column extreme = context.ids.freshFor(right);
            AggregateCall call = AggregateCall.of(kind, List.of(right), right.type());
            Expr value = scalar(rows.aggregate(List.of(), List.of(call), List.of(extreme)), extreme);
            tests.add(Exprs.isTrue(new Expr.Compare(operator, left, value)));
        }
        return Exprs.or(tests);
    }

    private Selection rows(Query query) {
        return new QueryBinder(context).bind(query, scope).settle(context).cut(context);
    }

    private Expr exists(Rel rows, Expr condition) {
        return context.subqueries.placeholder(new Subquery(Subquery.Kind.EXISTS, rows, condition, Exprs.TRUE));
    }

    private static Rel firstOf(Rel rows) {
        return rows.topK(List.of(), List.of(), 0, 1, null);
    }

    /** The value is computed for each outer row, unless it may act and is the same for all. */
    private Expr scalar(Rel rows, Expr value) {
        if (HostedCalls.actIn(value)
                && rows.free().isEmpty()
                && Exprs.columns(value).stream().allMatch(rows.columnSet()::get)) {
            Column once = context.ids.freshFor(value);
            return scalar((rows.equals(Rel.UNIT) ? firstOf(rows) : rows).project(List.of(value), List.of(once)), once);
        }
        return context.subqueries.placeholder(new Subquery(Subquery.Kind.SCALAR, rows, value, Exprs.TRUE));
    }

    private static Field onlyField(Selection selection) {
        if (selection.fields().size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        return selection.fields().getFirst();
    }
}
