package io.freshet.dataflow.lower;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Interval;
import io.freshet.plan.AggregateCall;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Aggregates ages such as {@code now() - opened} by aggregating the timestamps, and bringing in the time afterwards. A tick then costs a row
 * for each group. Only what is exact is rewritten, so sums of floats and of quotients, which round each row, are not.
 */
final class AgeAggregates {
    private static final Expr DAY = Resolver.number("86400");
    private static final Expr HOUR = Resolver.number("3600");
    private static final Set<String> KEEP_FINITE = Set.of("timezone", "date_trunc");

    /** Arranges for an aggregate of the call's rows, and gives its result. */
    interface Measures {
        Expr of(AggregateKind kind, Expr argument, SqlType type);
    }

    private final Resolver resolver = new Resolver();
    private final Ages.Age age;
    private final Measures measures;

    private AgeAggregates(Ages.Age age, Measures measures) {
        this.age = age;
        this.measures = measures;
    }

    /** The call's result, if it is of an age. */
    static Optional<Expr> express(AggregateCall call, Measures measures) {
        if (call.arguments().size() != 1 || call.distinct()) {
            return Optional.empty();
        }
        Expr argument = call.arguments().getFirst();
        Expr span = Ages.ageWithin(argument).orElse(argument);
        return Ages.Age.of(span)
                .filter(age -> age.ofTimestamps() && isFinite(age.time()))
                .flatMap(age -> new AgeAggregates(age, measures).result(call.kind(), argument, span));
    }

    private static boolean isFinite(Expr time) {
        return switch (time) {
            case Expr.Now _ -> true;
            case Expr.Cast cast -> isFinite(cast.operand());
            case Expr.Call call ->
                KEEP_FINITE.contains(call.name())
                        && call.arguments().size() == 2
                        && isFinite(call.arguments().getLast());
            default -> false;
        };
    }

    private Optional<Expr> result(AggregateKind kind, Expr argument, Expr span) {
        boolean ofSpan = argument.equals(span);
        if (kind == AggregateKind.MIN || kind == AggregateKind.MAX) {
            // Both ends are computed, since either may be the one that overflows.
            List<Expr> ends = Stream.of(AggregateKind.MIN, AggregateKind.MAX)
                    .map(end -> measures.of(end, age.value(), age.value().type()))
                    .map(end ->
                            Exprs.transform(argument, part -> part.equals(span) ? spanBetween(age.time(), end) : part))
                    .toList();
            return Optional.of(ifAny(resolver.function(kind == AggregateKind.MIN ? "least" : "greatest", ends)));
        }
        if ((kind != AggregateKind.SUM && kind != AggregateKind.AVG) || (!ofSpan && !isSecondsOf(argument, span))) {
            return Optional.empty();
        }
        Expr total = ofSpan ? totalSpan() : signed(totalSeconds(age.value()));
        return Optional.of(
                ifAny(kind == AggregateKind.SUM ? total : resolver.operator("/", total, count(age.value()))));
    }

    private static boolean isSecondsOf(Expr number, Expr span) {
        return number instanceof Expr.Call(String name, List<Expr> arguments, SqlType _)
                && name.equals("extract")
                && arguments.getLast().equals(span)
                && arguments.getFirst() instanceof Expr.Literal(Datum.Bytes field, SqlType _)
                && Ascii.lower(field.text()).equals("epoch");
    }

    private Expr totalSeconds(Expr value) {
        return resolver.operator("-", resolver.operator("*", count(value), seconds(age.time())), sum(seconds(value)));
    }

    /**
     * PostgreSQL gives each difference as whole days and a rest of the same sign, and sums those apart. A row's rest is the difference of the
     * two times of day, and a day more or less where that has the wrong sign. Thresholds count such rows.
     */
    private Expr totalSpan() {
        Expr isFinite = resolver.function("isfinite", List.of(age.value()));
        Expr finite = when(isFinite, age.value());
        Expr own = timeOfDay(finite);
        Expr now = timeOfDay(age.time());
        Expr ofFuture = when(new Expr.Compare(Comparison.LESS, own, now), Exprs.int4(-1));
        Expr ofPast = when(new Expr.Compare(Comparison.GREATER, own, now), Exprs.int4(1));
        Expr carry = resolver.caseWhen(
                List.of(new Expr.When(new Expr.Compare(Comparison.GREATER, age.value(), age.time()), ofFuture)),
                ofPast);
        Expr carried = resolver.function("coalesce", List.of(sum(carry), Exprs.int4(0)));
        Expr rest = resolver.operator(
                "+",
                resolver.operator("-", resolver.operator("*", count(finite), now), sum(own)),
                resolver.operator("*", carried, DAY));
        Expr days = resolver.function("div", List.of(resolver.operator("-", totalSeconds(finite), rest), DAY));
        // An interval is multiplied by a float, which holds each of these three products exactly.
        Expr span = Stream.of(
                        times(days, Interval.of(0, 1, 0)),
                        times(resolver.function("div", List.of(rest, HOUR)), Interval.of(0, 0, 3_600_000_000L)),
                        times(
                                resolver.operator("*", resolver.operator("%", rest, HOUR), Exprs.int4(1_000_000)),
                                Interval.of(0, 0, 1)))
                .reduce((left, right) -> resolver.operator("+", left, right))
                .orElseThrow();
        Expr endless = measures.of(
                AggregateKind.SUM, spanBetween(origin(), when(Exprs.not(isFinite), age.value())), SqlType.INTERVAL);
        return resolver.function("coalesce", List.of(endless, span));
    }

    private Expr times(Expr number, Interval unit) {
        return resolver.operator(
                "*",
                new Expr.Literal(unit.toDatum(), SqlType.INTERVAL),
                resolver.cast(signed(number), SqlType.FLOAT8, CastContext.IMPLICIT));
    }

    private Expr signed(Expr number) {
        return age.ahead() ? resolver.operator("-", number) : number;
    }

    private Expr spanBetween(Expr time, Expr value) {
        return age.ahead() ? resolver.operator("-", value, time) : resolver.operator("-", time, value);
    }

    /** Unlike a timestamp's own epoch, this is exact for every one. */
    private Expr seconds(Expr timestamp) {
        return resolver.function("extract", List.of(Exprs.text("epoch"), resolver.operator("-", timestamp, origin())));
    }

    private Expr timeOfDay(Expr timestamp) {
        return resolver.operator(
                "%", resolver.operator("+", resolver.operator("%", seconds(timestamp), DAY), DAY), DAY);
    }

    private Expr origin() {
        return new Expr.Literal(Datum.of(0L), age.value().type().withoutModifier());
    }

    private Expr sum(Expr number) {
        return measures.of(AggregateKind.SUM, number, SqlType.NUMERIC);
    }

    private Expr count(Expr value) {
        return measures.of(AggregateKind.COUNT, value, SqlType.INT8);
    }

    private Expr ifAny(Expr result) {
        return when(new Expr.Compare(Comparison.GREATER, count(age.value()), Exprs.int8(0)), result);
    }

    private static Expr when(Expr condition, Expr result) {
        return new Expr.Case(List.of(new Expr.When(condition, result)), Exprs.nullOf(result.type()), result.type());
    }
}
