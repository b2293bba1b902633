package io.freshet.dataflow.lower;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.graph.Node;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ArrayValues;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Expresses an aggregate call in measures. */
final class Calls {
    private final Node input;
    private final AggregateCall call;
    private final Function<Measure, Expr> resultOf;

    private Calls(Node input, AggregateCall call, Function<Measure, Expr> resultOf) {
        this.input = input;
        this.call = call;
        this.resultOf = resultOf;
    }

    /**
     * The call's result.
     *
     * @param resultOf arranges for a measure to be computed, and gives its column
     */
    static Expr express(Node input, AggregateCall call, Function<Measure, Expr> resultOf) {
        Calls calls = new Calls(input, call, resultOf);
        return AgeAggregates.express(
                        call,
                        (kind, argument, type) ->
                                resultOf.apply(Measure.of(kind, calls.filtered(argument), false, type)))
                .orElseGet(calls::result);
    }

    private Expr result() {
        return switch (call.kind()) {
            case COUNT, COUNT_TOTAL, SUM, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                measure(call.kind(), call.type());
            case AVG -> average();
            case MIN, MAX -> resultOf.apply(Measure.of(call.kind(), filtered(value()), false, call.type()));
            case STRING_AGG -> list(value(), call.arguments().getLast());
            case ARRAY_AGG, ARRAY_OF_FIRST -> list(Exprs.TRUE, value());
            case MODE -> ordered(0, call.type());
            case PERCENTILE_DISC, PERCENTILE_CONT ->
                percentiles(Evaluator.fold(call.arguments().getLast()));
        };
    }

    /** An exact average is a sum over a count, which unlike an average can be computed in parts. */
    private Expr average() {
        if (call.type().kind() != TypeKind.NUMERIC) {
            return measure(AggregateKind.AVG, call.type());
        }
        Expr sum = measure(AggregateKind.SUM, SqlType.NUMERIC);
        return new Resolver().operator("/", sum, measure(AggregateKind.COUNT, SqlType.INT8));
    }

    private Expr measure(AggregateKind kind, SqlType type) {
        return resultOf.apply(Measure.of(kind, filtered(value()), call.distinct(), type));
    }

    private Expr percentiles(Expr fractions) {
        if (!(fractions instanceof Expr.Literal(Datum given, SqlType type))) {
            throw SqlException.unsupported("a percentile whose fraction is not constant");
        }
        if (!type.isArray() || given.isNull()) {
            return percentile(given, call.type());
        }
        List<Expr> each = ArrayValues.elements(given).stream()
                .map(fraction -> percentile(fraction, call.type().elementType()))
                .toList();
        Expr array = each.isEmpty()
                ? new Expr.Literal(given, call.type())
                : new Resolver().cast(new Resolver().array(each), call.type(), CastContext.IMPLICIT);
        Expr any = new Expr.Compare(Comparison.GREATER, measure(AggregateKind.COUNT, SqlType.INT8), Exprs.int8(0));
        return new Expr.Case(List.of(new Expr.When(any, array)), Exprs.nullOf(call.type()), call.type());
    }

    private Expr percentile(Datum fraction, SqlType type) {
        if (fraction.isNull()) {
            return Exprs.nullOf(type);
        }
        double share = Double.longBitsToDouble(fraction.word());
        return share >= 0 && share <= 1
                ? ordered(share, type)
                : Resolver.raise(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "percentile value is not between 0 and 1", type);
    }

    private Expr ordered(double fraction, SqlType type) {
        List<SortKey> order = List.of(new SortKey(0, call.order().getFirst().descending(), false));
        return resultOf.apply(new Measure(call.kind(), List.of(filtered(value())), order, false, fraction, type));
    }

    private Expr list(Expr first, Expr second) {
        List<Expr> arguments = new ArrayList<>(List.of(filtered(first), second));
        List<SortKey> order = new ArrayList<>();
        for (SortKey key : call.order()) {
            order.add(new SortKey(arguments.size(), key.descending(), key.nullsFirst()));
            arguments.add(input.column(key.column()));
        }
        return resultOf.apply(new Measure(call.kind(), arguments, order, call.distinct(), 0, call.type()));
    }

    private Expr value() {
        return call.arguments().isEmpty() ? Exprs.TRUE : call.arguments().getFirst();
    }

    /** A row that FILTER rejects gives NULL, which folds skip. */
    private Expr filtered(Expr value) {
        return call.filter().equals(Exprs.TRUE)
                ? value
                : new Expr.Case(List.of(new Expr.When(call.filter(), value)), Exprs.nullOf(value.type()), value.type());
    }
}
