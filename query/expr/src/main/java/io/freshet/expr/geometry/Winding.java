package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.minus;
import static io.freshet.expr.value.Floats.times;

import java.util.List;

/** Counts how a polygon's edges cross the ray that goes right from a point. Corners are given relative to that point. */
final class Winding {
    private int halfTurns;
    private boolean onEdge;

    private Winding() {}

    /** Its edges count as inside. */
    static boolean encloses(List<Point> corners, Point point) {
        Winding winding = new Winding();
        Point first = corners.getFirst().subtract(point);
        Point previous = first;
        for (int i = 1; i <= corners.size() && !winding.onEdge; i++) {
            Point next = i == corners.size() ? first : corners.get(i).subtract(point);
            if (Roughly.zero(next.y())) {
                winding.reachAxis(previous, next);
            } else {
                winding.endOffAxis(previous, next);
            }
            previous = next;
        }
        return winding.onEdge || winding.halfTurns != 0;
    }

    private void reachAxis(Point from, Point to) {
        boolean right = Roughly.above(to.x(), 0);
        if (Roughly.zero(to.x())) {
            onEdge = true;
        } else if (Roughly.zero(from.y())) {
            onEdge = !(right ? Roughly.above(from.x(), 0) : Roughly.below(from.x(), 0));
        } else if (right) {
            halfTurns += Roughly.below(from.y(), 0) ? 1 : -1;
        }
    }

    private void endOffAxis(Point from, Point to) {
        int side = Roughly.above(to.y(), 0) ? 1 : -1;
        if (Roughly.zero(from.y())) {
            halfTurns += Roughly.below(from.x(), 0) ? 0 : side;
        } else if (!Roughly.above(side * from.y(), 0)) {
            crossAxis(from, to, side);
        }
    }

    private void crossAxis(Point from, Point to, int side) {
        if (Roughly.atLeast(to.x(), 0) && Roughly.above(from.x(), 0)) {
            halfTurns += 2 * side;
        } else if (!(Roughly.below(to.x(), 0) && Roughly.atMost(from.x(), 0))) {
            double turn = minus(times(minus(to.x(), from.x()), to.y()), times(minus(to.y(), from.y()), to.x()));
            onEdge = Roughly.zero(turn);
            halfTurns += Roughly.above(side * turn, 0) ? 0 : 2 * side;
        }
    }
}
