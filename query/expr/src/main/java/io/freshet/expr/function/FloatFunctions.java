package io.freshet.expr.function;

import static io.freshet.expr.value.Floats.inRange;
import static io.freshet.expr.value.Floats.noOverflow;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Floats;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/**
 * Floating-point arithmetic, where overflow and underflow are errors. It uses {@link StrictMath}, so that every node
 * computes the same bits.
 */
final class FloatFunctions {
    static final double RADIANS_PER_DEGREE = 0.017453292519943295;

    private FloatFunctions() {}

    static void define(Library library) {
        defineOperators(library, "(float4, float4) float4", value -> (float) value);
        for (String operands : List.of("(float8, float8)", "(float4, float8)", "(float8, float4)")) {
            defineOperators(library, operands + " float8", value -> value);
        }
        for (String unary : List.of("(float4) float4", "(float8) float8")) {
            library.word("+" + unary, x -> x);
            library.word("-" + unary, x -> word(-real(x)));
            library.word("@ abs" + unary, x -> word(Math.abs(real(x))));
        }
        binary(library, Builtins.UNCHECKED_SUM + "(float8, float8) float8", Double::sum);
        unary(library, "round", Math::rint);
        unary(library, "trunc", x -> x < 0 ? Math.ceil(x) : Math.floor(x));
        unary(library, "ceil ceiling", Math::ceil);
        unary(library, "floor", Math::floor);
        unary(library, "sign", x -> x > 0 ? 1 : x < 0 ? -1 : 0);
        definePowers(library);
        defineTrigonometry(library);
    }

    private static void defineOperators(Library library, String types, DoubleUnaryOperator narrow) {
        binary(library, "+" + types, (x, y) -> noOverflow(narrow.applyAsDouble(x + y), x, y));
        binary(library, "-" + types, (x, y) -> noOverflow(narrow.applyAsDouble(x - y), x, y));
        binary(library, "*" + types, (x, y) -> inRange(narrow.applyAsDouble(x * y), x, y));
        binary(library, "/" + types, (x, y) -> inRange(narrow.applyAsDouble(Floats.over(x, y)), x, y));
    }

    private static void definePowers(Library library) {
        unary(library, "|/ sqrt", x -> Math.sqrt(checkRoot(x)));
        unary(library, "||/ cbrt", StrictMath::cbrt);
        unary(library, "exp", x -> inRange(StrictMath.exp(x), x, x));
        unary(library, "ln", x -> StrictMath.log(checkLogarithm(x)));
        unary(library, "log log10", x -> StrictMath.log10(checkLogarithm(x)));
        binary(library, "^ pow power(float8, float8) float8", FloatFunctions::power);
    }

    private static void defineTrigonometry(Library library) {
        library.strict("pi() float8", _ -> Datum.ofDouble(Math.PI));
        unary(library, "degrees", x -> inRange(x / RADIANS_PER_DEGREE, x, x));
        unary(library, "radians", x -> inRange(x * RADIANS_PER_DEGREE, x, x));
        unary(library, "sin", x -> inDomain(StrictMath.sin(x), x));
        unary(library, "cos", x -> inDomain(StrictMath.cos(x), x));
        unary(library, "tan", x -> inDomain(StrictMath.tan(x), x));
        unary(library, "cot", x -> inDomain(1 / StrictMath.tan(x), x));
        unary(library, "asin", x -> inDomain(StrictMath.asin(x), x));
        unary(library, "acos", x -> inDomain(StrictMath.acos(x), x));
        unary(library, "atan", StrictMath::atan);
        unary(library, "sinh", StrictMath::sinh);
        unary(library, "cosh", StrictMath::cosh);
        unary(library, "tanh", StrictMath::tanh);
        binary(library, "atan2(float8, float8) float8", StrictMath::atan2);
    }

    static double power(double base, double exponent) {
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        if (!Double.isNaN(exponent)) {
            checkPower(base == 0 && exponent < 0, base < 0 && exponent != Math.floor(exponent));
        }
        return inRange(StrictMath.pow(base, exponent), base, exponent);
    }

    static void checkPower(boolean zeroToNegative, boolean negativeToFraction) {
        if (zeroToNegative || negativeToFraction) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    zeroToNegative
                            ? "zero raised to a negative power is undefined"
                            : "a negative number raised to a non-integer power yields a complex result");
        }
    }

    static double checkRoot(double value) {
        if (value < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        return value;
    }

    static double checkLogarithm(double value) {
        if (value <= 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
        return value;
    }

    static double inDomain(double result, double x) {
        if (Double.isNaN(result) && !Double.isNaN(x)) {
            throw Errors.outOfRange("input is out of range");
        }
        return result;
    }

    static void unary(Library library, String names, DoubleUnaryOperator f) {
        library.word(names + "(float8) float8", x -> word(f.applyAsDouble(real(x))));
    }

    static void binary(Library library, String declaration, DoubleBinaryOperator f) {
        library.words(declaration, (x, y) -> word(f.applyAsDouble(real(x), real(y))));
    }

    static double real(long word) {
        return Double.longBitsToDouble(word);
    }

    static long word(double value) {
        return Double.doubleToLongBits(value);
    }
}
