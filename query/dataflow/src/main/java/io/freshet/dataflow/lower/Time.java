package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replaces {@code now()} with the clock, a relation of one row. A comparison with the time becomes a threshold. Any other
 * use is joined to the largest expression that depends on the time alone, so {@code current_date} costs nothing until
 * midnight.
 */
public final class Time {

    /** Expressions without {@code now()}, and the node that they read. */
    private record Timeless(Node input, List<Expr> exprs) {}

    private final Graph graph;

    private Time(Graph graph) {
        this.graph = graph;
    }

    /** Rewrites views whose filters have all been placed. */
    public static List<Node> replaceNow(Graph graph, List<Node> views) {
        return Graph.rewrite(views, new Time(graph)::rewrite);
    }

    private Node rewrite(Node node, List<Node> inputs) {
        return switch (node.op()) {
            case Op.Project project
            when project.outputs().stream().anyMatch(Exprs::usesNow) -> {
                Timeless timeless = timeless(inputs.getFirst(), project.outputs());
                yield graph.project(timeless.input, timeless.exprs);
            }
            case Op.Filter filter
            when filter.conditions().stream().anyMatch(c -> Exprs.usesNow(c.expr())) ->
                filter(inputs.getFirst(), filter.conditions());
            default -> graph.add(node.op(), inputs);
        };
    }

    private Node filter(Node input, List<Condition> conditions) {
        Map<Boolean, List<Condition>> late = conditions.stream()
                .collect(Collectors.partitioningBy(c -> Exprs.usesNow(c.expr()) || input.mayFail(c.expr())));
        List<Condition> remaining = late.getOrDefault(true, List.of());
        Timeless timeless = timeless(
                graph.filter(input, late.getOrDefault(false, List.of())),
                remaining.stream().map(Condition::expr).toList());
        List<Condition> rewritten = IntStream.range(0, remaining.size())
                .mapToObj(i ->
                        new Condition(timeless.exprs.get(i), remaining.get(i).mode()))
                .toList();
        return graph.project(graph.filter(timeless.input, rewritten), input.columns());
    }

    private Timeless timeless(Node input, List<Expr> exprs) {
        Node clock = graph.add(new Op.Clock());
        Thresholds thresholds =
                new Thresholds(graph, input, Time::isOfRow, Time::isOfTime, clock, List.of(), Time::overClock);
        List<Expr> compared = exprs.stream()
                .map(expr -> thresholds.replace(Exprs.transform(expr, Ages::isolateTime)))
                .toList();
        Node rows = thresholds.rows();
        List<Expr> times = new ArrayList<>();
        List<Expr> results = compared.stream()
                .map(expr -> takeTimes(expr, rows.width(), times))
                .toList();
        Op cross = new Op.Join(JoinKind.INNER, List.of());
        return new Timeless(times.isEmpty() ? rows : graph.add(cross, rows, graph.project(clock, times)), results);
    }

    private static Expr takeTimes(Expr expr, int firstColumn, List<Expr> times) {
        return isOfTime(expr)
                ? new Expr.Column(firstColumn + Lists.intern(times, overClock(expr)), expr.type())
                : expr.mapChildren(child -> takeTimes(child, firstColumn, times));
    }

    static boolean isOfRow(Expr expr) {
        return !Exprs.usesNow(expr) && !Exprs.columns(expr).isEmpty();
    }

    static boolean isOfTime(Expr expr) {
        return Exprs.usesNow(expr) && Exprs.columns(expr).isEmpty();
    }

    private static Expr overClock(Expr expr) {
        return Exprs.transform(expr, part -> part instanceof Expr.Now ? new Expr.Column(0, part.type()) : part);
    }
}
