package io.freshet.expr.aggregate;

import io.freshet.expr.Datum;
import io.freshet.expr.value.Numerics;
import java.math.BigDecimal;

/** Variance and standard deviation from exact sums, so that nothing cancels away: (nΣx² − (Σx)²) / (n·n or n(n−1)). */
public final class Variance {
    private Variance() {}

    /**
     * The result in its signature's type: NULL for too few values, a {@link Datum.Failure} on overflow.
     *
     * @param squares was given the same values as {@code values}, by {@link ExactSum#addSquare}
     */
    public static Datum of(AggregateKind kind, ExactSum values, ExactSum squares) {
        boolean sample = kind == AggregateKind.VAR_SAMP || kind == AggregateKind.STDDEV_SAMP;
        boolean root = kind == AggregateKind.STDDEV_POP || kind == AggregateKind.STDDEV_SAMP;
        if (sample && values.count() == 1) {
            return Datum.NULL;
        }
        if (!values.isFinite()) {
            return values.isFloat() ? Datum.ofDouble(Double.NaN) : Numerics.NAN;
        }
        BigDecimal n = BigDecimal.valueOf(values.count());
        BigDecimal spread =
                n.multiply(squares.decimal()).subtract(values.decimal().pow(2));
        BigDecimal divisor = n.multiply(sample ? n.subtract(BigDecimal.ONE) : n);
        return values.result(
                () -> values.isFloat() ? asFloat(spread, divisor, root) : asNumeric(spread, divisor, root));
    }

    private static Datum asFloat(BigDecimal spread, BigDecimal divisor, boolean root) {
        BigDecimal variance = spread.divide(divisor, ExactSum.BEFORE_FLOAT);
        return ExactSum.finiteFloat((root ? variance.sqrt(ExactSum.BEFORE_FLOAT) : variance).doubleValue());
    }

    private static Datum asNumeric(BigDecimal spread, BigDecimal divisor, boolean root) {
        if (spread.signum() == 0) {
            return Numerics.of(0, 0);
        }
        BigDecimal variance = Numerics.divide(spread, divisor);
        return Numerics.of(root ? Numerics.sqrt(variance, variance.scale()) : variance);
    }
}
