package io.freshet.expr.geometry;

/** Comparisons that take numbers within a millionth of each other for equal. None holds of NaN. */
final class Roughly {
    private static final double TOLERANCE = 1e-6;

    private Roughly() {}

    static boolean zero(double x) {
        return Math.abs(x) <= TOLERANCE;
    }

    static boolean equal(double x, double y) {
        return x == y || zero(x - y);
    }

    static boolean below(double x, double y) {
        return x + TOLERANCE < y;
    }

    static boolean atMost(double x, double y) {
        return x <= y + TOLERANCE;
    }

    static boolean above(double x, double y) {
        return below(y, x);
    }

    static boolean atLeast(double x, double y) {
        return atMost(y, x);
    }
}
