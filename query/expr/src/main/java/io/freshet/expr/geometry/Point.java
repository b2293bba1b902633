package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.minus;
import static io.freshet.expr.value.Floats.over;
import static io.freshet.expr.value.Floats.plus;
import static io.freshet.expr.value.Floats.times;

import io.freshet.expr.Datum;
import io.freshet.expr.value.Coordinates;

public record Point(double x, double y) {
    public static Point of(byte[] bytes) {
        double[] numbers = Coordinates.of(bytes);
        return new Point(numbers[0], numbers[1]);
    }

    public Datum toDatum() {
        return Coordinates.toDatum(x, y);
    }

    public Point add(Point other) {
        return new Point(plus(x, other.x), plus(y, other.y));
    }

    public Point subtract(Point other) {
        return new Point(minus(x, other.x), minus(y, other.y));
    }

    Point halfwayTo(Point other) {
        return new Point(over(plus(x, other.x), 2), over(plus(y, other.y), 2));
    }

    public boolean isSame(Point other) {
        return (Double.isNaN(x) || Double.isNaN(y) || Double.isNaN(other.x) || Double.isNaN(other.y))
                ? new Point(x + 0.0, y + 0.0).equals(new Point(other.x + 0.0, other.y + 0.0))
                : Roughly.equal(x, other.x) && Roughly.equal(y, other.y);
    }

    /** Not {@link Math#hypot}, whose last bit differs from PostgreSQL's. */
    public double distance(Point other) {
        double across = Math.abs(minus(x, other.x));
        double up = Math.abs(minus(y, other.y));
        if (Double.isInfinite(across) || Double.isInfinite(up)) {
            return Double.POSITIVE_INFINITY;
        }
        double longer = Math.max(across, up);
        double ratio = longer == 0 ? 0 : Math.min(across, up) / longer;
        return times(longer, Math.sqrt(1 + ratio * ratio));
    }
}
