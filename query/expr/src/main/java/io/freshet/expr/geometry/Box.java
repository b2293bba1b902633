package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.least;
import static io.freshet.expr.value.Floats.minus;
import static io.freshet.expr.value.Floats.times;

import io.freshet.expr.Datum;
import io.freshet.expr.value.Coordinates;
import io.freshet.expr.value.Floats;
import java.util.List;

public record Box(Point high, Point low) {
    public static Box of(byte[] bytes) {
        double[] numbers = Coordinates.of(bytes);
        return new Box(new Point(numbers[0], numbers[1]), new Point(numbers[2], numbers[3]));
    }

    public static Box between(Point one, Point other) {
        boolean right = Floats.isLess(other.x(), one.x());
        boolean up = Floats.isLess(other.y(), one.y());
        return new Box(
                new Point((right ? one : other).x(), (up ? one : other).y()),
                new Point((right ? other : one).x(), (up ? other : one).y()));
    }

    public Datum toDatum() {
        return Coordinates.toDatum(high.x(), high.y(), low.x(), low.y());
    }

    public double width() {
        return minus(high.x(), low.x());
    }

    public double height() {
        return minus(high.y(), low.y());
    }

    public double area() {
        return times(width(), height());
    }

    public Point center() {
        return high.halfwayTo(low);
    }

    public Circle circumscribed() {
        return new Circle(center(), center().distance(high));
    }

    public Polygon outline() {
        return new Polygon(List.of(low, new Point(low.x(), high.y()), high, new Point(high.x(), low.y())));
    }

    public boolean isSame(Box other) {
        return high.isSame(other.high) && low.isSame(other.low);
    }

    /** This one test has no tolerance. */
    public boolean contains(Point point) {
        return low.x() <= point.x() && point.x() <= high.x() && low.y() <= point.y() && point.y() <= high.y();
    }

    public boolean contains(Box other) {
        return isAtMost(other.high, high) && isAtMost(low, other.low);
    }

    public boolean overlaps(Box other) {
        return isAtMost(low, other.high) && isAtMost(other.low, high);
    }

    private static boolean isAtMost(Point one, Point other) {
        return Roughly.atMost(one.x(), other.x()) && Roughly.atMost(one.y(), other.y());
    }

    public double distance(Point point) {
        if (contains(point)) {
            return 0;
        }
        double nearest = Double.NaN;
        for (Point corner : List.of(new Point(low.x(), high.y()), new Point(high.x(), low.y()))) {
            nearest = least(nearest, new Segment(low, corner).distance(point));
            nearest = least(nearest, new Segment(high, corner).distance(point));
        }
        return nearest;
    }
}
