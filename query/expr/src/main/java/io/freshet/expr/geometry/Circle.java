package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.minus;
import static io.freshet.expr.value.Floats.over;
import static io.freshet.expr.value.Floats.plus;
import static io.freshet.expr.value.Floats.times;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Coordinates;
import java.util.List;

public record Circle(Point center, double radius) {
    /** The cosine and sine of each twelfth of a turn, correctly rounded, which {@link StrictMath}'s are not. */
    private static final List<Point> DIRECTIONS = List.of(
            new Point(1.0, 0.0),
            new Point(0.8660254037844387, 0.49999999999999994),
            new Point(0.5000000000000001, 0.8660254037844386),
            new Point(6.123233995736766e-17, 1.0),
            new Point(-0.4999999999999998, 0.8660254037844387),
            new Point(-0.8660254037844385, 0.5000000000000003),
            new Point(-1.0, 1.2246467991473532e-16),
            new Point(-0.8660254037844388, -0.4999999999999997),
            new Point(-0.5000000000000004, -0.8660254037844384),
            new Point(-1.8369701987210297e-16, -1.0),
            new Point(0.49999999999999933, -0.866025403784439),
            new Point(0.8660254037844384, -0.5000000000000004));

    public static Circle of(byte[] bytes) {
        return new Circle(Point.of(bytes), Coordinates.of(bytes)[2]);
    }

    public Datum toDatum() {
        return Coordinates.toDatum(center.x(), center.y(), radius);
    }

    public double area() {
        return times(times(radius, radius), Math.PI);
    }

    public Box inscribed() {
        double half = over(radius, Math.sqrt(2));
        return new Box(center.add(new Point(half, half)), center.subtract(new Point(half, half)));
    }

    public Polygon outline() {
        if (Roughly.zero(radius)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot convert circle with radius zero to polygon");
        }
        return new Polygon(DIRECTIONS.stream()
                .map(way ->
                        new Point(minus(center.x(), times(radius, way.x())), plus(center.y(), times(radius, way.y()))))
                .toList());
    }

    public boolean isSame(Circle other) {
        return (Roughly.equal(radius, other.radius) || (Double.isNaN(radius) && Double.isNaN(other.radius)))
                && center.isSame(other.center);
    }

    public boolean contains(Point point) {
        return center.distance(point) <= radius;
    }

    public boolean contains(Circle other) {
        return Roughly.atMost(center.distance(other.center), minus(radius, other.radius));
    }

    public boolean overlaps(Circle other) {
        return Roughly.atMost(center.distance(other.center), plus(radius, other.radius));
    }

    public double distance(Point point) {
        return beyond(point.distance(center), radius);
    }

    public double distance(Circle other) {
        return beyond(center.distance(other.center), plus(radius, other.radius));
    }

    public double distance(Polygon polygon) {
        return beyond(polygon.distance(center), radius);
    }

    private static double beyond(double distance, double reach) {
        double gap = minus(distance, reach);
        return gap < 0 ? 0 : gap;
    }
}
