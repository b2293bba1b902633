package io.freshet.dataflow.lower;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.Times;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites a test of a row's age, such as {@code now() - x > d}, as a comparison with the time alone on one side. That can
 * be a threshold, where the age itself would change for every row at every tick.
 */
final class Ages {
    /** Longer spans than this many days could overflow in microseconds. */
    private static final long MAX_SPAN_DAYS = 1_000_000;

    private static final Set<String> RISING = Set.of("floor", "ceil", "ceiling", "round", "trunc", "+", "-");
    private static final Set<TypeKind> FRACTIONS = Set.of(TypeKind.NUMERIC, TypeKind.FLOAT4, TypeKind.FLOAT8);
    private static final Set<String> RISING_FIELDS = Set.of("epoch", "day", "days");

    /** {@code time - value}, or with {@code ahead} the other way round. Both have one kind of type. */
    record Age(Expr time, Expr value, boolean ahead) {
        static Optional<Age> of(Expr expr) {
            if (!(expr instanceof Expr.Call(String name, List<Expr> operands, SqlType _))
                    || !Builtins.unrevised(name).equals("-")
                    || operands.size() != 2
                    || operands.getFirst().type().kind()
                            != operands.getLast().type().kind()) {
                return Optional.empty();
            }
            boolean ahead = Time.isOfRow(operands.getFirst());
            Age age = new Age(operands.get(ahead ? 1 : 0), operands.get(ahead ? 0 : 1), ahead);
            return Optional.of(age)
                    .filter(_ -> Time.isOfTime(age.time) && Time.isOfRow(age.value))
                    .map(found -> name.equals(Builtins.DATE_DIFFERENCE) ? found.failingIfInfinite() : found);
        }

        /** The subtraction of an infinite date fails, so the comparison that stands for it must too. */
        private Age failingIfInfinite() {
            Expr origin = new Expr.Literal(Datum.of(0L), SqlType.DATE);
            Expr days = new Expr.Call(Builtins.DATE_DIFFERENCE, List.of(value, origin), SqlType.INT4);
            return new Age(time, new Expr.Call("+", List.of(origin, days), SqlType.DATE), ahead);
        }

        boolean ofTimestamps() {
            return time.type().kind() == TypeKind.TIMESTAMP || time.type().kind() == TypeKind.TIMESTAMPTZ;
        }

        /** The comparison with a constant span, which moves to the time's side. */
        Expr compareWith(Comparison operator, Expr span) {
            return new Expr.Compare(
                    ahead ? operator : operator.flipped(),
                    value,
                    new Resolver().operator(ahead ? "+" : "-", time, span));
        }
    }

    private Ages() {}

    static Expr isolateTime(Expr expr) {
        if (!(expr instanceof Expr.Compare(Comparison operator, Expr left, Expr right))) {
            return expr;
        }
        return isolateTime(left, operator, right)
                .or(() -> isolateTime(right, operator.flipped(), left))
                .orElse(expr);
    }

    private static Optional<Expr> isolateTime(Expr measure, Comparison operator, Expr limit) {
        Optional<Age> age = Age.of(measure);
        if (Time.isOfRow(limit)) {
            return age.filter(a -> a.ofTimestamps() && operator.isInequality())
                    .map(a -> againstOwnSpan(a, operator, limit));
        }
        if (!(limit instanceof Expr.Literal constant) || constant.value().isNull() || Exprs.canFail(limit)) {
            return Optional.empty();
        }
        return age.flatMap(a -> exactSpan(a, constant).map(span -> a.compareWith(operator, span)))
                .or(() -> operator.isInequality()
                        ? ageWithin(measure).flatMap(part -> solve(measure, part, operator, limit))
                        : Optional.empty());
    }

    /** The constant as a span that is the same at every date. */
    private static Optional<Expr> exactSpan(Age age, Expr.Literal limit) {
        TypeKind kind = age.time.type().kind();
        Datum value = limit.value();
        if (kind == TypeKind.DATE && limit.type().kind() == TypeKind.INT4) {
            return Math.abs(value.word()) < MAX_SPAN_DAYS ? Optional.of(limit) : Optional.empty();
        }
        if (kind == TypeKind.NUMERIC) {
            boolean exact = Numerics.isFinite(value) && isNeverNan(age.value) && isNeverNan(age.time);
            return exact ? Optional.of(limit) : Optional.empty();
        }
        if (!age.ofTimestamps()) {
            return Optional.empty();
        }
        Interval interval = Interval.of(value);
        return Math.abs(interval.spanDays()) < MAX_SPAN_DAYS
                ? Optional.of(span(0, interval.spanDays() * Times.MICROS_PER_DAY + Times.timeOf(interval.micros())))
                : Optional.empty();
    }

    private static boolean isNeverNan(Expr number) {
        return number instanceof Expr.Cast cast
                ? cast.operand().type().kind().isInteger()
                : number instanceof Expr.Call call && call.name().equals("extract");
    }

    /** Compares the time with the row's deadline. An infinite age that equals its limit gets the deadline that gives the same verdict. */
    private static Expr againstOwnSpan(Age age, Comparison operator, Expr limit) {
        Comparison ofTime = age.ahead ? operator.flipped() : operator;
        SqlType type = age.time.type().withoutModifier();
        long tie = ofTime.holds(0) == ofTime.holds(1) ? Times.NEGATIVE_INFINITY : Times.INFINITY;
        List<Expr> arguments =
                List.of(age.value, limit, Exprs.int4(age.ahead ? -1 : 1), new Expr.Literal(Datum.of(tie), type));
        return new Expr.Compare(ofTime, age.time, new Expr.Call(Builtins.DEADLINE, arguments, type));
    }

    /** The age in a number that never falls as the age rises, such as {@code extract(epoch FROM now() - x) / 3600}. */
    static Optional<Expr> ageWithin(Expr number) {
        if (number.type().kind().category() != 'N') {
            return Optional.empty();
        }
        if (number instanceof Expr.Cast cast) {
            return ageWithin(cast.operand());
        }
        if (!(number instanceof Expr.Call(String name, List<Expr> arguments, SqlType _)) || arguments.isEmpty()) {
            return Optional.empty();
        }
        if (name.equals("extract") || Builtins.unrevised(name).equals("date_part")) {
            boolean rises = arguments.getFirst() instanceof Expr.Literal(Datum.Bytes field, SqlType _)
                    && RISING_FIELDS.contains(Ascii.lower(field.text()));
            return Optional.of(arguments.getLast())
                    .filter(age ->
                            rises && Age.of(age).filter(Age::ofTimestamps).isPresent());
        }
        boolean rises = arguments.size() == 1
                ? RISING.contains(name) && !name.equals("-")
                : arguments.getLast() instanceof Expr.Literal operand
                        && (RISING.contains(name) || (name.matches("[*/]") && isPositive(operand)));
        return rises ? ageWithin(arguments.getFirst()) : Optional.empty();
    }

    /** A constant of money counts as not positive, since it can't be compared with a plain zero. */
    private static boolean isPositive(Expr.Literal constant) {
        TypeKind kind = constant.type().kind();
        return (kind.isInteger() || FRACTIONS.contains(kind))
                && isTrue(new Resolver().operator(">", constant, Exprs.int4(0)), false);
    }

    /** Finds the least age at which the verdict turns by trying ages, so that rounding in the measure can't matter. */
    private static Optional<Expr> solve(Expr measure, Expr age, Comparison operator, Expr limit) {
        boolean rising = operator.holds(1);
        Expr test = new Expr.Compare(rising ? operator : operator.negated(), measure, limit);
        long most = MAX_SPAN_DAYS * Times.MICROS_PER_DAY;
        long low = -most;
        long high = most;
        while (low < high) {
            long middle = Math.floorDiv(low + high, 2);
            Expr tried = span(middle / Times.MICROS_PER_DAY, middle % Times.MICROS_PER_DAY);
            if (isTrue(Exprs.transform(test, part -> part.equals(age) ? tried : part), middle > 0)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Expr turn = span(0, low);
        boolean found = Math.abs(low) < most
                && Evaluator.fold(Exprs.transform(test, part -> part.equals(age) ? span(0, 0) : part))
                        instanceof Expr.Literal(Datum.Word _, SqlType _);
        return Age.of(age)
                .filter(_ -> found)
                .map(a -> a.compareWith(rising ? Comparison.GREATER_OR_EQUAL : Comparison.LESS, turn));
    }

    /** @param ifFailed the verdict on an age at which the measure overflows */
    private static boolean isTrue(Expr constant, boolean ifFailed) {
        return Evaluator.fold(constant) instanceof Expr.Literal literal ? literal.equals(Exprs.TRUE) : ifFailed;
    }

    private static Expr span(long days, long micros) {
        return new Expr.Literal(Interval.of(0, days, micros).toDatum(), SqlType.INTERVAL);
    }
}
