package io.freshet.expr.value;

/** Arithmetic on doubles in which overflow and underflow are errors. */
public final class Floats {
    private Floats() {}

    public static double plus(double x, double y) {
        return noOverflow(x + y, x, y);
    }

    public static double minus(double x, double y) {
        return noOverflow(x - y, x, y);
    }

    public static double times(double x, double y) {
        return inRange(x * y, x, y);
    }

    public static double over(double x, double y) {
        if (y == 0 && !Double.isNaN(x)) {
            throw Errors.divisionByZero();
        }
        return inRange(x / y, x, y);
    }

    /** In SQL's order, where NaN is above everything and the two zeros are equal. */
    public static boolean isLess(double x, double y) {
        return Double.compare(x + 0.0, y + 0.0) < 0;
    }

    public static double least(double x, double y) {
        return isLess(y, x) ? y : x;
    }

    public static double greatest(double x, double y) {
        return isLess(x, y) ? y : x;
    }

    public static double noOverflow(double result, double x, double y) {
        if (Double.isInfinite(result) && Double.isFinite(x) && Double.isFinite(y)) {
            throw Errors.outOfRange("value out of range: overflow");
        }
        return result;
    }

    /** The result, unless it became infinite or zero although neither operand is. */
    public static double inRange(double result, double x, double y) {
        if (result == 0 && x != 0 && y != 0 && Double.isFinite(x) && Double.isFinite(y)) {
            throw Errors.outOfRange("value out of range: underflow");
        }
        return noOverflow(result, x, y);
    }
}
