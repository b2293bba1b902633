package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.least;
import static io.freshet.expr.value.Floats.minus;
import static io.freshet.expr.value.Floats.over;

import org.jspecify.annotations.Nullable;

record Segment(Point from, Point to) {
    boolean contains(Point point) {
        return Roughly.equal(point.distance(from) + point.distance(to), from.distance(to));
    }

    private Line line() {
        if (Roughly.equal(from.x(), to.x())) {
            return Line.through(from, Double.POSITIVE_INFINITY);
        }
        return Line.through(
                from, Roughly.equal(from.y(), to.y()) ? 0 : over(minus(from.y(), to.y()), minus(from.x(), to.x())));
    }

    private Line perpendicularThrough(Point point) {
        if (Roughly.equal(from.x(), to.x())) {
            return Line.through(point, 0);
        }
        return Line.through(
                point,
                Roughly.equal(from.y(), to.y())
                        ? Double.POSITIVE_INFINITY
                        : over(minus(from.x(), to.x()), minus(to.y(), from.y())));
    }

    private @Nullable Point crossing(Line line) {
        Point point = line().crossing(line);
        if (point == null || !contains(point)) {
            return null;
        }
        return from.isSame(point) ? from : to.isSame(point) ? to : point;
    }

    @Nullable
    Point crossing(Segment other) {
        Point point = crossing(other.line());
        return (point != null && other.contains(point)) ? point : null;
    }

    double distance(Point point) {
        Line perpendicular = perpendicularThrough(point);
        Point nearest = crossing(perpendicular);
        if (nearest == null) {
            nearest = perpendicular.distance(from) < perpendicular.distance(to) ? from : to;
        }
        return nearest.distance(point);
    }

    double distance(Segment other) {
        return crossing(other) != null
                ? 0
                : least(
                        least(distance(other.from), distance(other.to)),
                        least(other.distance(from), other.distance(to)));
    }
}
