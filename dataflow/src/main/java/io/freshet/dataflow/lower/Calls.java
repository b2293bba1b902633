package io.freshet.dataflow.lower;

import io.freshet.core.SqlException;
import io.freshet.dataflow.graph.Fold;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Expresses one aggregation's calls in measures, which calls share where they can. */
final class Calls {
    private final int keys;
    private final List<Measure> measures = new ArrayList<>();

    Calls(int keys) {
        this.keys = keys;
    }

    List<Measure> measures() {
        return measures;
    }

    /** The call's result, from a row of the keys and then the measures. */
    Expr add(AggregateCall call) {
        Expr value = filtered(
                call, call.arguments().isEmpty() ? Exprs.TRUE : call.arguments().getFirst());
        return switch (call.kind()) {
            case COUNT -> measure(Fold.Kind.COUNT, value, call.distinct(), call.type());
            case SUM -> measure(Fold.Kind.SUM, value, call.distinct(), call.type());
            case MIN -> measure(Fold.Kind.MIN, value, false, call.type());
            case MAX -> measure(Fold.Kind.MAX, value, false, call.type());
            case AVG -> average(call, value);
            default ->
                throw SqlException.unsupported(
                        "the aggregate " + call.kind().name().toLowerCase(Locale.ROOT));
        };
    }

    /** An exact average is a sum over a count, which unlike an average can be computed in parts. */
    private Expr average(AggregateCall call, Expr value) {
        if (call.type().kind() != TypeKind.NUMERIC) {
            return measure(Fold.Kind.AVERAGE, value, call.distinct(), call.type());
        }
        Expr sum = measure(Fold.Kind.SUM, value, call.distinct(), SqlType.NUMERIC);
        Expr count = measure(Fold.Kind.COUNT, value, call.distinct(), SqlType.INT8);
        return new Resolver().operator("/", sum, count);
    }

    private Expr measure(Fold.Kind kind, Expr value, boolean distinct, SqlType type) {
        Measure measure = new Measure(kind, value, distinct, type);
        if (!measures.contains(measure)) {
            measures.add(measure);
        }
        return new Expr.Column(keys + measures.indexOf(measure), type);
    }

    /** A row that FILTER rejects gives NULL, which folds skip. */
    private static Expr filtered(AggregateCall call, Expr value) {
        return call.filter().equals(Exprs.TRUE)
                ? value
                : new Expr.Case(List.of(new Expr.When(call.filter(), value)), Exprs.nullOf(value.type()), value.type());
    }
}
