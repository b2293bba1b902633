package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;

/** Roots, logarithms and powers of {@code numeric}, correctly rounded to the scales that PostgreSQL chooses. */
final class NumericMath {
    private static final String UNARY = "(numeric) numeric";
    private static final String BINARY = "(numeric, numeric) numeric";
    private static final double LOG10_E = 0.434294481903252;
    /** Digits that are computed beyond those shown, so that only the last rounding matters. */
    private static final int GUARD = 20;
    /** The largest power of e that PostgreSQL computes. */
    private static final int MAX_EXPONENT = 6000;

    private static final int MAX_RESULT_SCALE = 1000;
    private static final BigDecimal UNDERFLOW = BigDecimal.valueOf(0, MAX_RESULT_SCALE);
    private static final BigDecimal TENTH = new BigDecimal("0.1");

    private static final int QUICK_GCD_BITS = 20_000;

    private NumericMath() {}

    static void define(Library library) {
        library.strict("sqrt" + UNARY, a -> {
            FloatFunctions.checkRoot(Numerics.magnitudeClass(a.get(0)));
            return NumericFunctions.map(
                    a, x -> Numerics.sqrt(x, Numerics.resultScale(2 * Numerics.weight(x) + 1, x, x)), x -> x);
        });
        library.strict("exp" + UNARY, a -> NumericFunctions.map(a, NumericMath::exp, Math::exp));
        library.strict("ln" + UNARY, a -> {
            FloatFunctions.checkLogarithm(Numerics.magnitudeClass(a.get(0)));
            return NumericFunctions.map(a, NumericMath::ln, x -> x);
        });
        library.strict("log log10" + UNARY, a -> log(Numerics.of(10, 0), a.get(0)));
        library.strict("log" + BINARY, a -> log(a.get(0), a.get(1)));
        library.strict("^ pow power" + BINARY, a -> power(a.get(0), a.get(1)));
        library.strict("gcd" + BINARY, a -> NumericFunctions.combine(a, NumericMath::gcd, (_, _) -> Double.NaN));
        library.strict("lcm" + BINARY, a -> NumericFunctions.combine(a, NumericMath::lcm, (_, _) -> Double.NaN));
        library.strict("width_bucket(numeric, numeric, numeric, int4) int4", NumericMath::numericBucket);
        library.strict("width_bucket(float8, float8, float8, int4) int4", NumericMath::floatBucket);
    }

    private static BigDecimal exp(BigDecimal x) {
        if (Math.abs(x.doubleValue()) >= MAX_EXPONENT) {
            return beyondRange(x.signum());
        }
        int exponent = (int) (x.doubleValue() * LOG10_E);
        int scale = Numerics.resultScale(exponent, x, x);
        return exp(x, digits(exponent + scale)).setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal ln(BigDecimal x) {
        int exponent = exponentOfLn(x);
        int scale = Numerics.resultScale(exponent, x, x);
        return ln(x, digits(exponent + scale)).setScale(scale, RoundingMode.HALF_UP);
    }

    private static Datum log(Datum base, Datum value) {
        if (base.equals(Numerics.NAN) || value.equals(Numerics.NAN)) {
            return Numerics.NAN;
        }
        double baseClass = FloatFunctions.checkLogarithm(Numerics.magnitudeClass(base));
        double valueClass = FloatFunctions.checkLogarithm(Numerics.magnitudeClass(value));
        if (!Numerics.isFinite(base) || !Numerics.isFinite(value)) {
            return NumericFunctions.ofClass(valueClass / baseClass);
        }
        BigDecimal b = Numerics.decimal(base);
        BigDecimal x = Numerics.decimal(value);
        if (b.compareTo(BigDecimal.ONE) == 0) {
            throw Errors.divisionByZero();
        }
        int exponent = exponentOfLn(x) - exponentOfLn(b);
        int scale = Numerics.resultScale(exponent, b, x);
        MathContext digits = digits(exponent + scale);
        return Numerics.of(ln(x, digits).divide(ln(b, digits), scale, RoundingMode.HALF_UP));
    }

    private static Datum power(Datum base, Datum exponent) {
        if (!Numerics.isFinite(base) || !Numerics.isFinite(exponent)) {
            return NumericFunctions.ofClass(
                    FloatFunctions.power(NumberConversions.toDouble(base), NumberConversions.toDouble(exponent)));
        }
        BigDecimal b = Numerics.decimal(base);
        BigDecimal y = Numerics.decimal(exponent);
        boolean whole = y.stripTrailingZeros().scale() <= 0;
        FloatFunctions.checkPower(b.signum() == 0 && y.signum() < 0, b.signum() < 0 && !whole);
        if (whole && y.toBigInteger().bitLength() < Integer.SIZE) {
            return Numerics.of(wholePower(b, y));
        }
        BigDecimal magnitude = b.signum() == 0 ? BigDecimal.valueOf(0, 16) : generalPower(b.abs(), y);
        return Numerics.of(b.signum() < 0 && y.toBigInteger().testBit(0) ? magnitude.negate() : magnitude);
    }

    private static BigDecimal wholePower(BigDecimal base, BigDecimal exponent) {
        int n = exponent.intValue();
        double size = base.signum() == 0 ? 0 : n * log10(base.abs());
        if (size > Numerics.MAX_WHOLE_DIGITS || size + 1 < -MAX_RESULT_SCALE) {
            return beyondRange(size);
        }
        int scale = Numerics.resultScale((int) size, base, exponent);
        MathContext digits = digits((int) size + scale + 10);
        // BigDecimal takes exponents of up to nine digits.
        return base.pow(n / 1000, digits)
                .pow(1000, digits)
                .multiply(base.pow(n % 1000, digits))
                .setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal generalPower(BigDecimal base, BigDecimal exponent) {
        double logarithm = ln(base, digits(0)).multiply(exponent).doubleValue();
        if (Math.abs(logarithm) >= MAX_EXPONENT) {
            return beyondRange(logarithm);
        }
        int size = (int) (logarithm * LOG10_E);
        int scale = Numerics.resultScale(size, base, exponent);
        MathContext digits = digits(size + scale);
        return exp(ln(base, digits).multiply(exponent, digits), digits).setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal beyondRange(double direction) {
        if (direction > 0) {
            throw Numerics.overflow();
        }
        return UNDERFLOW;
    }

    /** Halves x until its series converges quickly, and squares the sum as many times. */
    private static BigDecimal exp(BigDecimal x, MathContext digits) {
        spendOnSeries(digits);
        int halvings = x.abs().toBigInteger().bitLength() + 8;
        BigDecimal small = x.divide(BigDecimal.TWO.pow(halvings), digits);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int n = 1; term.signum() != 0 && exponent(term) > -digits.getPrecision(); n++) {
            term = term.multiply(small).divide(BigDecimal.valueOf(n), digits);
            sum = sum.add(term, digits);
        }
        return sum.pow(1 << halvings, digits);
    }

    /** Takes roots until x is near 1, where ln x = 2 (z + z³/3 + z⁵/5...) with z = (x − 1) / (x + 1). */
    private static BigDecimal ln(BigDecimal x, MathContext digits) {
        spendOnSeries(digits);
        BigDecimal root = x;
        BigDecimal factor = BigDecimal.TWO;
        while (!isNearOne(root)) {
            root = root.sqrt(digits);
            factor = factor.add(factor);
        }
        BigDecimal z = root.subtract(BigDecimal.ONE).divide(root.add(BigDecimal.ONE), digits);
        BigDecimal square = z.multiply(z, digits);
        BigDecimal sum = BigDecimal.ZERO;
        BigDecimal power = z;
        for (int n = 1; power.signum() != 0 && exponent(power) > exponent(z) - digits.getPrecision(); n += 2) {
            sum = sum.add(power.divide(BigDecimal.valueOf(n), digits), digits);
            power = power.multiply(square, digits);
        }
        return sum.multiply(factor);
    }

    /** Roughly the power of ten of ln x. */
    private static void spendOnSeries(MathContext digits) {
        Effort.spend(8L * digits.getPrecision() * digits.getPrecision());
    }

    private static int exponentOfLn(BigDecimal x) {
        if (isNearOne(x)) {
            return x.compareTo(BigDecimal.ONE) == 0 ? 0 : exponent(x.subtract(BigDecimal.ONE));
        }
        return (int) StrictMath.log10(Math.abs(log10(x) / LOG10_E));
    }

    private static boolean isNearOne(BigDecimal x) {
        return x.subtract(BigDecimal.ONE).abs().compareTo(TENTH) <= 0;
    }

    private static double log10(BigDecimal x) {
        return exponent(x) + StrictMath.log10(x.scaleByPowerOfTen(-exponent(x)).doubleValue());
    }

    private static int exponent(BigDecimal x) {
        return x.precision() - x.scale() - 1;
    }

    private static MathContext digits(int shown) {
        return new MathContext(Math.max(shown, 0) + GUARD);
    }

    private static BigDecimal gcd(BigDecimal x, BigDecimal y) {
        int scale = Math.max(x.scale(), y.scale());
        BigInteger larger = x.movePointRight(scale).toBigInteger().abs();
        BigInteger smaller = y.movePointRight(scale).toBigInteger().abs();
        // The library's method can't be broken off, and takes seconds for the longest numbers.
        while (smaller.bitLength() > QUICK_GCD_BITS) {
            Effort.spend(smaller.bitLength());
            BigInteger rest = larger.mod(smaller);
            larger = smaller;
            smaller = rest;
        }
        return new BigDecimal(larger.gcd(smaller), scale);
    }

    private static BigDecimal lcm(BigDecimal x, BigDecimal y) {
        BigDecimal gcd = gcd(x, y);
        return gcd.signum() == 0 ? gcd : x.multiply(y).abs().divide(gcd, gcd.scale(), RoundingMode.UNNECESSARY);
    }

    private static Datum numericBucket(Arguments a) {
        return bucket(a, i -> Numerics.magnitudeClass(a.get(i)), () -> {
            BigDecimal low = Numerics.decimal(a.get(1));
            return Numerics.decimal(a.get(0))
                    .subtract(low)
                    .multiply(BigDecimal.valueOf(a.word(3)))
                    .divide(Numerics.decimal(a.get(2)).subtract(low), 0, RoundingMode.DOWN)
                    .longValue();
        });
    }

    private static Datum floatBucket(Arguments a) {
        return bucket(a, a::real, () -> {
            double shrink = Double.isInfinite(a.real(2) - a.real(1)) ? 0.5 : 1;
            double share = (a.real(0) * shrink - a.real(1) * shrink) / (a.real(2) * shrink - a.real(1) * shrink);
            return Math.min((long) (a.integer(3) * share), a.word(3) - 1);
        });
    }

    /** @param inside the bucket, counted from 0, of a value that is between the bounds */
    private static Datum bucket(Arguments a, IntToDoubleFunction classOf, LongSupplier inside) {
        ValueType type = a.valueType(0);
        int direction = Integer.signum(type.compare(a.get(2), a.get(1)));
        boolean finiteBounds = Double.isFinite(classOf.applyAsDouble(1)) && Double.isFinite(classOf.applyAsDouble(2));
        if (a.word(3) <= 0 || direction == 0 || !finiteBounds || Double.isNaN(classOf.applyAsDouble(0))) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
                    "width_bucket needs a number, two different finite bounds and a positive count");
        }
        if (direction * type.compare(a.get(0), a.get(1)) < 0) {
            return Datum.of(0);
        }
        boolean beyond = direction * type.compare(a.get(0), a.get(2)) >= 0;
        return Datum.of(Integers.checked(1 + (beyond ? a.word(3) : inside.getAsLong()), TypeKind.INT4));
    }
}
