package io.freshet.expr.geometry;

import static io.freshet.expr.value.Floats.greatest;
import static io.freshet.expr.value.Floats.least;
import static io.freshet.expr.value.Floats.over;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Coordinates;
import io.freshet.expr.value.Floats;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** It has at least one corner. */
public record Polygon(List<Point> corners) {
    /** About what a test of two segments costs. */
    private static final int STEPS_AN_EDGE = 16;

    /** How often one edge may be cut where it meets the other polygon. */
    private static final int MAX_CUTS = 1000;

    public static Polygon of(byte[] bytes) {
        double[] numbers = Coordinates.of(bytes);
        List<Point> corners = new ArrayList<>(numbers.length / 2);
        for (int i = 0; i < numbers.length; i += 2) {
            corners.add(new Point(numbers[i], numbers[i + 1]));
        }
        return new Polygon(corners);
    }

    public Datum toDatum() {
        return Coordinates.toDatum(corners.stream()
                .flatMapToDouble(corner -> DoubleStream.of(corner.x(), corner.y()))
                .toArray());
    }

    public Box bounds() {
        Point high = corners.getFirst();
        Point low = high;
        for (Point corner : corners) {
            high = new Point(greatest(high.x(), corner.x()), greatest(high.y(), corner.y()));
            low = new Point(least(low.x(), corner.x()), least(low.y(), corner.y()));
        }
        return new Box(high, low);
    }

    /** About the mean of the corners, with their mean distance from it. */
    public Circle averageCircle() {
        Point sum = corners.stream().reduce(new Point(0, 0), Point::add);
        Point center = new Point(over(sum.x(), corners.size()), over(sum.y(), corners.size()));
        double distances = corners.stream().mapToDouble(center::distance).reduce(0, Floats::plus);
        return new Circle(center, over(distances, corners.size()));
    }

    /** The edge that ends at this corner. */
    private Segment edge(int corner) {
        return new Segment(corners.get(Math.floorMod(corner - 1, corners.size())), corners.get(corner));
    }

    /** Each pass over them is charged, since two polygons take a pass for each edge. */
    private List<Segment> edges() {
        Effort.spend((long) STEPS_AN_EDGE * corners.size());
        return IntStream.range(0, corners.size()).mapToObj(this::edge).toList();
    }

    /** Whether it has the same corners, from any start and in either direction. */
    public boolean isSame(Polygon other) {
        int size = corners.size();
        return size == other.corners.size()
                && IntStream.range(0, size).anyMatch(start -> follows(other, start, 1) || follows(other, start, -1));
    }

    private boolean follows(Polygon other, int start, int direction) {
        int same = 0;
        while (same < corners.size()
                && corners.get(same)
                        .isSame(other.corners.get(Math.floorMod(start + direction * same, corners.size())))) {
            same++;
        }
        Effort.spend(same);
        return same == corners.size();
    }

    public boolean contains(Point point) {
        return Winding.encloses(corners, point);
    }

    public boolean contains(Polygon other) {
        return bounds().contains(other.bounds()) && other.edges().stream().allMatch(edge -> contains(edge, 0, 0));
    }

    /** Cuts the segment where it meets the edges from this one on, and asks of each piece. */
    private boolean contains(Segment segment, int firstEdge, int cuts) {
        if (cuts > MAX_CUTS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "an edge meets a polygon over " + MAX_CUTS + " times");
        }
        Effort.spend((long) STEPS_AN_EDGE * corners.size());
        boolean crossed = false;
        for (int i = firstEdge; i < corners.size(); i++) {
            Segment edge = edge(i);
            boolean starts = edge.contains(segment.from());
            boolean ends = edge.contains(segment.to());
            if (starts && ends) {
                return true;
            }
            Point crossing = (starts || ends) ? null : segment.crossing(edge);
            List<Segment> pieces = List.of();
            if (starts || ends) {
                pieces = beyond(edge, starts ? segment : new Segment(segment.to(), segment.from()));
            } else if (crossing != null) {
                crossed = true;
                pieces = List.of(new Segment(segment.from(), crossing), new Segment(segment.to(), crossing));
            }
            for (Segment piece : pieces) {
                if (!contains(piece, i + 1, cuts + 1)) {
                    return false;
                }
            }
        }
        return crossed || contains(segment.from().halfwayTo(segment.to()));
    }

    /** What is left of a segment that starts on an edge, once it has passed an end of that edge. */
    private static List<Segment> beyond(Segment edge, Segment segment) {
        List<Point> ends = segment.from().isSame(edge.from())
                ? List.of(edge.to())
                : segment.from().isSame(edge.to()) ? List.of(edge.from()) : List.of(edge.from(), edge.to());
        return ends.stream()
                .filter(segment::contains)
                .limit(1)
                .map(end -> new Segment(segment.to(), end))
                .toList();
    }

    public boolean overlaps(Polygon other) {
        return bounds().overlaps(other.bounds())
                && (edges().stream()
                                .anyMatch(own -> other.edges().stream().anyMatch(edge -> own.crossing(edge) != null))
                        || other.contains(corners.getFirst())
                        || contains(other.corners.getFirst()));
    }

    public double distance(Point point) {
        if (contains(point)) {
            return 0;
        }
        double nearest = new Segment(corners.getFirst(), corners.getLast()).distance(point);
        for (int i = 1; i < corners.size(); i++) {
            nearest = least(nearest, edge(i).distance(point));
        }
        return nearest;
    }

    public double distance(Polygon other) {
        if (overlaps(other)) {
            return 0;
        }
        double nearest = Double.NaN;
        for (Segment own : edges()) {
            for (Segment edge : other.edges()) {
                nearest = least(nearest, own.distance(edge));
            }
        }
        return nearest;
    }
}
