package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.geometry.Grid;
import io.freshet.expr.geometry.Point;
import io.freshet.expr.value.ArrayValues;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns an inner join of points with the shapes that contain them, or are within a distance, into an equijoin on the cells of a {@link Grid}. The
 * points are first paired with the levels that any shape has. The filter stays, and makes the exact test, of values that are now computed once for each row.
 */
final class Grids {
    private static final Set<TypeKind> SHAPES =
            EnumSet.of(TypeKind.POINT, TypeKind.BOX, TypeKind.POLYGON, TypeKind.CIRCLE);
    private static final Expr NO_DISTANCE = new Expr.Literal(Datum.ofDouble(0), SqlType.FLOAT8);
    private static final Expr WILD_POINT =
            new Expr.Literal(new Point(Double.NaN, Double.NaN).toDatum(), SqlType.of(TypeKind.POINT));

    /** A condition that holds only of points within a distance of a shape. */
    private record Nearness(Expr point, Expr shape, Expr distance) {}

    private final Graph graph;
    private final Estimates estimates;

    private Grids(Graph graph, Estimates estimates) {
        this.graph = graph;
        this.estimates = estimates;
    }

    /** Hints choose only which side has the shapes. That changes no error, since a pair that the condition rejects raises none. */
    static List<Node> find(Graph graph, Estimates estimates, List<Node> views) {
        Grids grids = new Grids(graph, estimates);
        return Graph.rewrite(
                views,
                (node, inputs) -> Optional.of(node.op())
                        .flatMap(op -> op instanceof Op.Filter filter
                                ? grids.narrow(filter, inputs.getFirst())
                                : Optional.empty())
                        .orElseGet(() -> graph.add(node.op(), inputs)));
    }

    private Optional<Node> narrow(Op.Filter filter, Node joined) {
        if (!(joined.op() instanceof Op.Join join)
                || join.kind() != JoinKind.INNER
                || (!join.keys().isEmpty()
                        && IntStream.of(0, 1)
                                .anyMatch(side -> joined.inputs().get(side).isUniqueOn(join.columns(side))))) {
            return Optional.empty();
        }
        List<Nearness> found = filter.conditions().stream()
                .filter(condition -> condition.mode() != Condition.Mode.EVALUATES)
                .flatMap(condition -> nearness(condition.expr()))
                .filter(near -> near.point.type().kind() == TypeKind.POINT
                        && SHAPES.contains(near.shape.type().kind()))
                .toList();
        if (found.isEmpty()) {
            return Optional.empty();
        }
        int bigger =
                estimates.rows(joined.input()) >= estimates.rows(joined.inputs().getLast()) ? 0 : 1;
        return Stream.of(bigger, 1 - bigger)
                // The levels are an aggregate of the shapes.
                .filter(side -> !joined.inputs().get(1 - side).isInLoop())
                .flatMap(side -> {
                    IntPredicate ofPoints = column -> (column < joined.input().width()) == (side == 0);
                    return found.stream()
                            .filter(near -> Exprs.readsOnly(near.point, ofPoints)
                                    && Exprs.readsOnly(near.shape, ofPoints.negate())
                                    && Exprs.columns(near.distance).stream().noneMatch(ofPoints))
                            .limit(1)
                            .map(near -> byCells(filter, join, joined, side, near));
                })
                .findFirst();
    }

    private static Stream<Nearness> nearness(Expr condition) {
        return switch (condition) {
            case Expr.Call(String name, List<Expr> operands, SqlType _)
            when name.equals("@>") -> Stream.of(new Nearness(operands.getLast(), operands.getFirst(), NO_DISTANCE));
            case Expr.Call(String name, List<Expr> operands, SqlType _)
            when name.equals("<@") -> Stream.of(new Nearness(operands.getFirst(), operands.getLast(), NO_DISTANCE));
            case Expr.Compare(Comparison operator, Expr left, Expr right)
            when operator.isInequality() -> operator.holds(-1) ? within(left, right) : within(right, left);
            default -> Stream.empty();
        };
    }

    private static Stream<Nearness> within(Expr measured, Expr distance) {
        return measured instanceof Expr.Call(String name, List<Expr> ends, SqlType _)
                        && name.equals("<->")
                        && distance.type().kind() == TypeKind.FLOAT8
                ? Stream.of(
                        new Nearness(ends.getFirst(), ends.getLast(), distance),
                        new Nearness(ends.getLast(), ends.getFirst(), distance))
                : Stream.empty();
    }

    private Node byCells(Op.Filter filter, Op.Join join, Node joined, int pointSide, Nearness near) {
        int leftWidth = joined.input().width();
        int pointsAt = pointSide * leftWidth;
        int shapesAt = leftWidth - pointsAt;
        Graph.Extended shapes =
                graph.extend(joined.inputs().get(1 - pointSide), List.of(Exprs.shiftColumns(near.shape, -shapesAt)));
        Graph.Extended points =
                graph.extend(joined.inputs().get(pointSide), List.of(Exprs.shiftColumns(near.point, -pointsAt)));
        Node cells = cellsOf(
                shapes.node(),
                shapes.node().column(shapes.places().getFirst()),
                Exprs.shiftColumns(near.distance, -shapesAt));
        int levelAt = shapes.node().width() + 2;
        Node placed = inEachLevel(points, graph.add(new Op.Aggregate(List.of(levelAt), List.of(), false), cells));

        List<JoinKey> keys = new ArrayList<>(join.keys());
        for (int part = 0; part < 2; part++) {
            int ofPoint = points.node().width() + part;
            keys.add(
                    pointSide == 0
                            ? new JoinKey(ofPoint, levelAt + part, false)
                            : new JoinKey(levelAt + part, ofPoint, false));
        }
        Node pairs = graph.add(
                new Op.Join(JoinKind.INNER, keys), pointSide == 0 ? List.of(placed, cells) : List.of(cells, placed));
        int rightAt = pairs.input().width();
        IntUnaryOperator place = column -> column < leftWidth ? column : column - leftWidth + rightAt;
        Map<Expr, Expr> computed = Map.of(
                Exprs.remapColumns(near.point, place),
                        pairs.column(pointSide * rightAt + points.places().getFirst()),
                Exprs.remapColumns(near.shape, place),
                        pairs.column((1 - pointSide) * rightAt + shapes.places().getFirst()));
        List<Condition> conditions = filter.conditions().stream()
                .map(condition -> condition.map(expr -> replace(Exprs.remapColumns(expr, place), computed)))
                .toList();
        return graph.select(
                graph.filter(pairs, conditions),
                IntStream.range(0, joined.width()).map(place).boxed().toList());
    }

    /** The rows with two arrays, and then the level and the number of each of their cells. An ERROR is anywhere, and must meet even a NULL. */
    private Node cellsOf(Node rows, Expr shape, Expr distance) {
        List<Expr> outputs = new ArrayList<>(rows.columns());
        for (String part : List.of(Builtins.GRID_LEVELS, Builtins.GRID_CELLS)) {
            SqlType type = SqlType.INT8.array();
            Datum besideErrors =
                    ArrayValues.of(List.of(Datum.of(part.equals(Builtins.GRID_LEVELS) ? Grid.WILD_POINTS : 0)));
            Expr cells = new Expr.Call(part, List.of(shape, ifNull(distance, NO_DISTANCE, distance)), type);
            outputs.add(unlessFailed(
                    List.of(shape, distance),
                    ifNull(shape, new Expr.Literal(besideErrors, type), cells),
                    new Expr.Call(part, List.of(WILD_POINT, NO_DISTANCE), type)));
        }
        return graph.add(new Op.Expand(List.of(rows.width(), rows.width() + 1)), graph.project(rows, outputs));
    }

    /** The rows with each level in which their points have a cell, and its number. */
    private Node inEachLevel(Graph.Extended points, Node levels) {
        Node paired = graph.add(new Op.Join(JoinKind.INNER, List.of()), points.node(), levels);
        Expr written = paired.column(points.places().getFirst());
        Expr point = unlessFailed(List.of(written), written, WILD_POINT);
        Expr level = paired.columns().getLast();
        Expr besideErrors = new Expr.Case(
                List.of(new Expr.When(
                        new Expr.Compare(Comparison.EQUAL, level, Exprs.int8(Grid.WILD_SHAPES)), Exprs.int8(0))),
                Exprs.nullOf(SqlType.INT8),
                SqlType.INT8);
        Expr cell = ifNull(point, besideErrors, new Expr.Call(Builtins.GRID_CELL, List.of(point, level), SqlType.INT8));
        Node placed = graph.extend(paired, List.of(cell)).node();
        return graph.filter(
                placed,
                List.of(Condition.holds(
                        Exprs.not(new Expr.IsNull(placed.columns().getLast())))));
    }

    private static Expr ifNull(Expr tested, Expr result, Expr otherwise) {
        return new Expr.Case(List.of(new Expr.When(new Expr.IsNull(tested), result)), otherwise, otherwise.type());
    }

    private static Expr unlessFailed(List<Expr> inputs, Expr result, Expr otherwise) {
        Expr areSound = Exprs.and(inputs.stream()
                .map(input -> new Expr.IsNull(Exprs.errorOf(input)))
                .toList());
        return new Expr.Case(List.of(new Expr.When(areSound, result)), otherwise, result.type());
    }

    private static Expr replace(Expr expr, Map<Expr, Expr> computed) {
        Expr column = computed.get(expr);
        return column != null ? column : expr.mapChildren(child -> replace(child, computed));
    }
}
