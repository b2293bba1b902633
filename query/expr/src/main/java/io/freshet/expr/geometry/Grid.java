package io.freshet.expr.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Square cells of many sizes, by which a join finds the shapes near a point. A shape lies in up to nine cells of the level that suits its size, and a
 * point in one cell of each level. What can't be placed is <em>wild</em>: a wild shape has a level to itself, with one cell for all
 * points. A wild point has another, in which all shapes lie too. So a pair that may be near shares exactly one cell.
 */
public final class Grid {
    public static final long WILD_SHAPES = Integer.MAX_VALUE;
    public static final long WILD_POINTS = Integer.MIN_VALUE;

    /** Beyond this, tests of shapes may overflow. */
    private static final double FARTHEST = 1e100;

    /** Tests of shapes take a millionth for nothing, and round. */
    private static final double MARGIN = 4e-6;

    private static final double RELATIVE_MARGIN = 1e-9;

    /** The cells of a level are two to its power wide. */
    public record Cell(long level, long number) {}

    private Grid() {}

    /** The cells of all points within this distance of a box. */
    public static List<Cell> around(Box bounds, double distance) {
        double farthest = Math.max(magnitude(bounds.low()), magnitude(bounds.high())) + Math.max(distance, 0);
        List<Cell> cells = new ArrayList<>(List.of(new Cell(WILD_POINTS, 0)));
        if (!(farthest < FARTHEST)) {
            cells.add(new Cell(WILD_SHAPES, 0));
            return cells;
        }
        double reach = Math.max(distance, 0) + MARGIN + RELATIVE_MARGIN * farthest;
        // Only every other level is used, since each costs every point a search.
        int level = Math.getExponent(Math.max(bounds.width(), bounds.height()) + 2 * reach) + 1 & ~1;
        for (long x = index(bounds.low().x() - reach, level);
                x <= index(bounds.high().x() + reach, level);
                x++) {
            for (long y = index(bounds.low().y() - reach, level);
                    y <= index(bounds.high().y() + reach, level);
                    y++) {
                cells.add(new Cell(level, number(x, y)));
            }
        }
        return cells;
    }

    /** The number of a point's cell in a level, if it has one there. */
    public static OptionalLong cellOf(Point point, long level) {
        boolean isWild = !(magnitude(point) < FARTHEST);
        if (isWild != (level == WILD_POINTS)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(
                isWild || level == WILD_SHAPES
                        ? 0
                        : number(index(point.x(), (int) level), index(point.y(), (int) level)));
    }

    private static double magnitude(Point point) {
        return Math.max(Math.abs(point.x()), Math.abs(point.y()));
    }

    private static long index(double coordinate, int level) {
        return (long) Math.floor(Math.scalb(coordinate, -level));
    }

    /** Cells that are billions apart may share a number, which costs only a test. */
    private static long number(long x, long y) {
        return x << Integer.SIZE | (y & 0xFFFF_FFFFL);
    }
}
