package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Node;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.resolve.Resolver;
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
        return new Calls(input, call, resultOf).result();
    }

    private Expr result() {
        return switch (call.kind()) {
            case COUNT -> measure(Fold.Kind.COUNT, call.type());
            case SUM -> measure(Fold.Kind.SUM, call.type());
            case AVG -> average();
            case MIN -> resultOf.apply(Measure.of(Fold.Kind.MIN, filtered(value()), false, call.type()));
            case MAX -> resultOf.apply(Measure.of(Fold.Kind.MAX, filtered(value()), false, call.type()));
            case VAR_POP -> measure(Fold.Kind.VAR_POP, call.type());
            case VAR_SAMP -> measure(Fold.Kind.VAR_SAMP, call.type());
            case STDDEV_POP -> measure(Fold.Kind.STDDEV_POP, call.type());
            case STDDEV_SAMP -> measure(Fold.Kind.STDDEV_SAMP, call.type());
            case STRING_AGG -> list(Fold.Kind.STRING, value(), call.arguments().getLast(), call.type());
            case ARRAY_AGG -> list(Fold.Kind.ARRAY, Exprs.TRUE, value(), call.type());
            case JSONB_AGG -> {
                Expr element = value().type().isArray() ? toJsonb(value()) : value();
                yield toJsonb(list(
                        Fold.Kind.ARRAY, Exprs.TRUE, element, element.type().array()));
            }
        };
    }

    /** An exact average is a sum over a count, which unlike an average can be computed in parts. */
    private Expr average() {
        if (call.type().kind() != TypeKind.NUMERIC) {
            return measure(Fold.Kind.AVERAGE, call.type());
        }
        Expr sum = measure(Fold.Kind.SUM, SqlType.NUMERIC);
        return new Resolver().operator("/", sum, measure(Fold.Kind.COUNT, SqlType.INT8));
    }

    private Expr measure(Fold.Kind kind, SqlType type) {
        return resultOf.apply(Measure.of(kind, filtered(value()), call.distinct(), type));
    }

    private Expr list(Fold.Kind kind, Expr first, Expr second, SqlType type) {
        List<Expr> arguments = new ArrayList<>(List.of(filtered(first), second));
        List<SortKey> order = new ArrayList<>();
        for (SortKey key : call.order()) {
            order.add(new SortKey(arguments.size(), key.descending(), key.nullsFirst()));
            arguments.add(input.column(key.column()));
        }
        return resultOf.apply(new Measure(kind, arguments, order, call.distinct(), type));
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

    private static Expr toJsonb(Expr value) {
        return new Resolver().function("to_jsonb", List.of(value));
    }
}
