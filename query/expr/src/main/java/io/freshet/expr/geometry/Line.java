package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.minus;
import static io.freshet.expr.value.Floats.over;
import static io.freshet.expr.value.Floats.plus;
import static io.freshet.expr.value.Floats.times;

import org.jspecify.annotations.Nullable;

/** The points at which {@code a * x + b * y + c} is zero. */
record Line(double a, double b, double c) {
    static Line through(Point point, double slope) {
        if (Double.isInfinite(slope)) {
            return new Line(-1, 0, point.x());
        }
        return slope == 0
                ? new Line(0, -1, point.y())
                : new Line(slope, -1, minus(point.y(), times(slope, point.x())) + 0.0);
    }

    /** Null if they are parallel. */
    @Nullable
    Point crossing(Line other) {
        if (Roughly.zero(b)) {
            return Roughly.zero(other.b) ? null : other.crossing(this);
        }
        if (Roughly.equal(other.a, times(a, over(other.b, b)))) {
            return null;
        }
        double x = over(minus(times(b, other.c), times(other.b, c)), minus(times(a, other.b), times(other.a, b)));
        return new Point(x + 0.0, over(-plus(times(a, x), c), b) + 0.0);
    }

    double distance(Point point) {
        double slope = Roughly.zero(a) ? Double.POSITIVE_INFINITY : Roughly.zero(b) ? 0 : over(b, a);
        Point foot = through(point, slope).crossing(this);
        return foot == null ? Double.NaN : foot.distance(point);
    }
}
