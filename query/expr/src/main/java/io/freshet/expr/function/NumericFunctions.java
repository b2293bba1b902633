package io.freshet.expr.function;

import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;

/** Exact arithmetic and rounding on {@code numeric}, with PostgreSQL's result scales. */
final class NumericFunctions {
    private static final String UNARY = "(numeric) numeric";
    private static final String BINARY = "(numeric, numeric) numeric";

    private NumericFunctions() {}

    static void define(Library library) {
        library.define("+" + BINARY, new Body(a -> combine(a, BigDecimal::add, Double::sum), true, Numerics::addWords));
        library.define(
                "-" + BINARY,
                new Body(
                        a -> combine(a, BigDecimal::subtract, (x, y) -> x - y),
                        true,
                        (x, y) -> Numerics.addWords(x, Numerics.negateWord(y))));
        library.define(
                "*" + BINARY,
                new Body(a -> combine(a, Numerics::multiply, (x, y) -> x * y), true, Numerics::multiplyWords));
        library.strict("/" + BINARY, a -> combine(a, Numerics::divide, NumericFunctions::divideClasses));
        library.strict("div" + BINARY, a -> combine(a, Numerics::quotient, NumericFunctions::divideClasses));
        library.strict("% mod" + BINARY, NumericFunctions::remainder);
        library.strict("+" + UNARY, a -> a.get(0));
        library.strict("-" + UNARY, a -> map(a, BigDecimal::negate, x -> -x));
        library.strict("@ abs" + UNARY, a -> map(a, BigDecimal::abs, Math::abs));
        library.strict("sign" + UNARY, a -> map(a, x -> BigDecimal.valueOf(x.signum()), Math::signum));
        defineRounding(library);
    }

    private static void defineRounding(Library library) {
        List<String> optionalScale = List.of("", ", int4");
        library.strict("round(numeric#) numeric", optionalScale, a -> round(a, RoundingMode.HALF_UP));
        library.strict("trunc(numeric#) numeric", optionalScale, a -> round(a, RoundingMode.DOWN));
        library.strict("ceil ceiling" + UNARY, a -> round(a, RoundingMode.CEILING));
        library.strict("floor" + UNARY, a -> round(a, RoundingMode.FLOOR));
        library.strict("trim_scale" + UNARY, a -> a.valueType(0).key(a.get(0)));
        library.strict("scale(numeric) int4", a -> scale(a.get(0)));
        library.strict("min_scale(numeric) int4", a -> scale(a.valueType(0).key(a.get(0))));
    }

    /** With NaN or an infinity, the result is what IEEE arithmetic makes of the operands' classes. */
    static Datum combine(Arguments a, BinaryOperator<BigDecimal> finite, DoubleBinaryOperator classes) {
        Datum left = a.get(0);
        Datum right = a.get(1);
        if (Numerics.isFinite(left) && Numerics.isFinite(right)) {
            return Numerics.of(finite.apply(Numerics.decimal(left), Numerics.decimal(right)));
        }
        return ofClass(classes.applyAsDouble(Numerics.magnitudeClass(left), Numerics.magnitudeClass(right)));
    }

    static Datum map(Arguments a, UnaryOperator<BigDecimal> finite, DoubleUnaryOperator classes) {
        Datum value = a.get(0);
        return Numerics.isFinite(value)
                ? Numerics.of(finite.apply(Numerics.decimal(value)))
                : ofClass(classes.applyAsDouble(Numerics.magnitudeClass(value)));
    }

    static Datum ofClass(double value) {
        return Double.isFinite(value) ? Numerics.of((long) value, 0) : Numerics.nonFinite(value);
    }

    private static double divideClasses(double dividend, double divisor) {
        if (divisor == 0 && !Double.isNaN(dividend)) {
            throw Errors.divisionByZero();
        }
        return dividend / divisor;
    }

    private static Datum remainder(Arguments a) {
        if (Numerics.isFinite(a.get(0)) && Double.isInfinite(Numerics.magnitudeClass(a.get(1)))) {
            return a.get(0);
        }
        return combine(a, Numerics::remainder, (x, y) -> divideClasses(x, y) * 0);
    }

    private static Datum round(Arguments a, RoundingMode mode) {
        int scale = Math.clamp(a.integerOr(1, 0), -Numerics.MAX_WHOLE_DIGITS - 1, Numerics.MAX_SCALE);
        Numerics.charge(Math.abs(scale));
        return map(a, value -> value.setScale(scale, mode), x -> x);
    }

    private static Datum scale(Datum value) {
        return Numerics.isFinite(value) ? Datum.of(Numerics.decimal(value).scale()) : Datum.NULL;
    }
}
