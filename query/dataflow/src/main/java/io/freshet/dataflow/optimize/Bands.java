package io.freshet.dataflow.optimize;

import io.freshet.core.SqlState;
import io.freshet.dataflow.graph.Band;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.JoinKind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a {@link Band} to each inner join whose filter compares its sides by order, so that a change searches for its
 * matches rather than trying every row. The filter stays, and makes the exact test. No hint is used, since a band may
 * spare a view an error.
 */
final class Bands {
    /** A condition that {@code point} is at least, or at most, a value of the other side. A band drops points that are NULL. */
    private record Limit(int pointSide, Expr point, Expr value, boolean isLow, boolean mayPassNull) {}

    private Bands() {}

    static List<Node> find(Graph graph, List<Node> views) {
        return Graph.rewrite(
                views,
                (node, inputs) -> node.op() instanceof Op.Filter filter
                                && inputs.getFirst().op() instanceof Op.Join join
                                && join.kind() == JoinKind.INNER
                        ? graph.add(filter, narrow(graph, inputs.getFirst(), join, filter))
                        : graph.add(node.op(), inputs));
    }

    private static Node narrow(Graph graph, Node joined, Op.Join join, Op.Filter filter) {
        List<Limit> limits = filter.conditions().stream()
                .filter(condition -> condition.mode() != Condition.Mode.EVALUATES)
                .flatMap(condition -> limits(condition.expr(), joined.input().width()))
                .toList();
        boolean keyed = !join.keys().isEmpty();
        if (keyed
                && IntStream.of(0, 1).anyMatch(side -> joined.inputs().get(side).isUniqueOn(join.columns(side)))) {
            return joined;
        }
        for (Limit low : limits) {
            for (Limit high : limits) {
                if (low.isLow
                        && !high.isLow
                        && low.pointSide == high.pointSide
                        && low.point.equals(high.point)
                        && !(low.mayPassNull && high.mayPassNull)) {
                    return banded(graph, joined, join, List.of(low, high));
                }
            }
        }
        // One limit lets about half of a key's rows through, which is not worth giving up hashing and shared indexes.
        return limits.stream()
                .filter(limit -> !keyed && !limit.mayPassNull)
                .findFirst()
                .map(limit -> banded(graph, joined, join, List.of(limit)))
                .orElse(joined);
    }

    /** Each expression is over its own side's columns. */
    private static Stream<Limit> limits(Expr condition, int leftWidth) {
        return switch (condition) {
            case Expr.Call call
            when call.name().equals("@>") ->
                within(call.arguments().getFirst(), call.arguments().getLast(), leftWidth);
            case Expr.Call call
            when call.name().equals("<@") ->
                within(call.arguments().getLast(), call.arguments().getFirst(), leftWidth);
            case Expr.Or or
            when or.children().size() == 2 ->
                Stream.concat(
                        unlessNull(or.children().getFirst(), or.children().getLast(), leftWidth),
                        unlessNull(or.children().getLast(), or.children().getFirst(), leftWidth));
            default -> ofInequality(condition, leftWidth);
        };
    }

    /** {@code bound IS NULL OR point < bound}. */
    private static Stream<Limit> unlessNull(Expr test, Expr inequality, int leftWidth) {
        if (!(test instanceof Expr.IsNull(Expr bound))) {
            return Stream.empty();
        }
        int boundSide = Exprs.readsOnly(bound, column -> column < leftWidth) ? 0 : 1;
        return ofInequality(inequality, leftWidth)
                .filter(limit -> limit.pointSide != boundSide
                        && Exprs.shiftColumns(limit.value, boundSide * leftWidth)
                                .equals(bound))
                .map(limit -> new Limit(limit.pointSide, limit.point, openIfNull(limit.value), limit.isLow, true));
    }

    /** An element of a range. An empty range has NULL for bounds, and so meets nothing. */
    private static Stream<Limit> within(Expr range, Expr element, int leftWidth) {
        if (range.type().kind().boundKind() != element.type().kind()) {
            return Stream.empty();
        }
        Expr hasAny = new Expr.Not(new Expr.Call("isempty", List.of(range), SqlType.BOOLEAN));
        int rangeSide = Exprs.readsOnly(range, column -> column < leftWidth) ? 0 : 1;
        return Stream.of("lower", "upper").flatMap(end -> {
            SqlType type = SqlType.of(element.type().kind());
            Expr bound = new Expr.Case(
                    List.of(new Expr.When(hasAny, openIfNull(new Expr.Call(end, List.of(range), type)))),
                    Exprs.nullOf(type),
                    type);
            Comparison operator = end.equals("lower") ? Comparison.GREATER_OR_EQUAL : Comparison.LESS_OR_EQUAL;
            return ofInequality(new Expr.Compare(operator, element, bound), leftWidth)
                    .filter(limit -> limit.pointSide != rangeSide);
        });
    }

    /** A band takes an ERROR for no bound, and nothing else reads this one. */
    private static Expr openIfNull(Expr bound) {
        return new Expr.Coalesce(
                List.of(bound, Resolver.raise(SqlState.INTERNAL_ERROR, "no bound", bound.type())), bound.type());
    }

    /** An inequality between the sides, read both ways. */
    private static Stream<Limit> ofInequality(Expr condition, int leftWidth) {
        if (!(condition instanceof Expr.Compare(Comparison written, Expr first, Expr second))
                || !written.isInequality()) {
            return Stream.empty();
        }
        boolean leftFirst = Exprs.readsOnly(first, column -> column < leftWidth);
        Expr left = leftFirst ? first : second;
        Expr right = leftFirst ? second : first;
        if (!Exprs.readsOnly(left, column -> column < leftWidth)
                || !Exprs.readsOnly(right, column -> column >= leftWidth)) {
            return Stream.empty();
        }
        boolean leftIsGreater = written.holds(leftFirst ? 1 : -1);
        Expr ofRight = Exprs.shiftColumns(right, -leftWidth);
        return Stream.of(
                new Limit(0, left, ofRight, leftIsGreater, false), new Limit(1, ofRight, left, !leftIsGreater, false));
    }

    private static Node banded(Graph graph, Node joined, Op.Join join, List<Limit> limits) {
        int side = limits.getFirst().pointSide;
        Graph.Extended points = graph.extend(joined.inputs().get(side), List.of(limits.getFirst().point));
        Graph.Extended bounds = graph.extend(
                joined.inputs().get(1 - side), limits.stream().map(Limit::value).toList());
        Band band = new Band(
                side,
                points.places().getFirst(),
                limits.getFirst().isLow ? bounds.places().getFirst() : Band.OPEN,
                limits.getLast().isLow ? Band.OPEN : bounds.places().getLast());
        List<Node> sides = side == 0 ? List.of(points.node(), bounds.node()) : List.of(bounds.node(), points.node());
        int leftWidth = joined.input().width();
        int added = sides.getFirst().width() - leftWidth;
        return graph.select(
                graph.add(new Op.Join(join.kind(), join.keys(), band), sides),
                IntStream.range(0, joined.width())
                        .mapToObj(column -> column < leftWidth ? column : column + added)
                        .toList());
    }
}
