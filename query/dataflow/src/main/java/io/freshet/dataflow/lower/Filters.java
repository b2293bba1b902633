package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Condition.Mode;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Pushes conditions as far down as they can go.
 *
 * <p>A condition that may fail must not raise for a row that a join would have dropped. So only a copy that lets ERRORs
 * through goes below the join, and the condition itself stays above.
 */
final class Filters {
    /** The largest condition, in nodes, that inlining a projection may make. */
    private static final int MAX_INLINED_SIZE = 256;

    private static final int NOT_BELOW = -1;

    private record Request(Node input, List<Condition> conditions) {}

    private final Graph graph;
    private final Map<Request, Node> done = new HashMap<>();

    Filters(Graph graph) {
        this.graph = graph;
    }

    Node where(Node input, List<Expr> conjuncts) {
        return push(input, conjuncts.stream().map(Condition::holds).toList());
    }

    Node push(Node input, List<Condition> conditions) {
        if (conditions.isEmpty()) {
            return input;
        }
        Request request = new Request(input, conditions.stream().distinct().toList());
        Node result = done.get(request);
        if (result == null) {
            List<Condition> staying = new ArrayList<>();
            result = input.op() instanceof Op.Filter filter
                    ? push(input.input(), Lists.concat(filter.conditions(), conditions))
                    : place(pushInto(input, request.conditions, staying), staying);
            done.put(request, result);
        }
        return result;
    }

    /** The node with what could move below it. The rest is added to {@code staying}. */
    private Node pushInto(Node node, List<Condition> all, List<Condition> staying) {
        List<Condition> conditions = new ArrayList<>();
        all.forEach(condition -> (condition.mode() == Mode.EVALUATES ? staying : conditions).add(condition));
        return switch (node.op()) {
            case Op.Project project ->
                graph.project(push(node.input(), inline(project, conditions, staying)), project.outputs());
            case Op.Union union ->
                graph.add(
                        union,
                        node.inputs().stream()
                                .map(branch -> push(branch, conditions))
                                .toList());
            default -> {
                List<Node> inputs = new ArrayList<>();
                for (int side = 0; side < node.inputs().size(); side++) {
                    List<Condition> moved = take(node, conditions, placesBelow(node, side), staying);
                    if (node.op() instanceof Op.Join) {
                        moved.addAll(implied(conditions, placesBelow(node, side)));
                    }
                    inputs.add(push(node.inputs().get(side), moved));
                }
                if (node.op() instanceof Op.Join join) {
                    inputs.set(
                            0, ScalarComparisons.apply(graph, join, inputs.getFirst(), inputs.getLast(), conditions));
                }
                staying.addAll(conditions);
                yield graph.add(node.op(), inputs);
            }
        };
    }

    /** Where each column is in one input, if filtering that input by it is the same as filtering the node. */
    private static IntUnaryOperator placesBelow(Node node, int side) {
        return switch (node.op()) {
            case Op.Join _ when side == 0 -> column -> column < node.input().width() ? column : NOT_BELOW;
            case Op.Join join
            when join.kind() == JoinKind.INNER ->
                column -> Math.max(column - node.input().width(), NOT_BELOW);
            case Op.Aggregate aggregate ->
                column -> column < aggregate.keys().size() ? aggregate.keys().get(column) : NOT_BELOW;
            case Op.Expand _ -> column -> column < node.input().width() ? column : NOT_BELOW;
            case Op.TopK top -> column -> top.partition().contains(column) ? column : NOT_BELOW;
            case Op.Window window -> column -> window.partition().contains(column) ? column : NOT_BELOW;
            default -> _ -> NOT_BELOW;
        };
    }

    /** Removes the conditions that read only columns of one input, and returns them as that input's. */
    private static List<Condition> take(
            Node node, List<Condition> conditions, IntUnaryOperator places, List<Condition> staying) {
        List<Condition> moved = new ArrayList<>();
        conditions.removeIf(condition -> {
            int[] columns = Exprs.columns(condition.expr()).stream()
                    .map(places)
                    .sorted()
                    .toArray();
            if (columns.length == 0 || columns[0] == NOT_BELOW) {
                return false;
            }
            boolean raises = condition.mode() == Mode.HOLDS && node.mayFail(condition.expr());
            if (raises) {
                staying.add(condition);
            }
            moved.add(new Condition(
                    Exprs.remapColumns(condition.expr(), places), raises ? Mode.MAY_HOLD : condition.mode()));
            return true;
        });
        return moved;
    }

    /** What the ORs over both sides of a join demand of one side, so that fewer pairs are tried. */
    private static List<Condition> implied(List<Condition> conditions, IntUnaryOperator places) {
        return conditions.stream()
                .map(Condition::expr)
                .filter(Expr.Or.class::isInstance)
                .map(or -> Disjunctions.about(or, column -> places.applyAsInt(column) != NOT_BELOW))
                .filter(part -> !part.equals(Exprs.TRUE))
                .map(part -> new Condition(Exprs.remapColumns(part, places), Mode.MAY_HOLD))
                .toList();
    }

    /** All move or none does, because a condition that rejects a row must be able to silence another's ERROR. */
    private static List<Condition> inline(Op.Project project, List<Condition> conditions, List<Condition> staying) {
        int[] sizes = project.outputs().stream()
                .mapToInt(output -> size(output, _ -> 1))
                .toArray();
        boolean small = conditions.stream()
                .map(Condition::expr)
                .allMatch(
                        expr -> size(expr, column -> sizes[column]) <= Math.max(MAX_INLINED_SIZE, size(expr, _ -> 1)));
        if (!small) {
            staying.addAll(conditions);
            return List.of();
        }
        return conditions.stream()
                .flatMap(condition -> Exprs.conjuncts(Exprs.substitute(condition.expr(), project.outputs())).stream()
                        .map(conjunct -> new Condition(conjunct, condition.mode())))
                .toList();
    }

    private static int size(Expr expr, IntUnaryOperator columnSize) {
        return expr instanceof Expr.Column column
                ? columnSize.applyAsInt(column.index())
                : 1
                        + expr.children().stream()
                                .mapToInt(child -> size(child, columnSize))
                                .sum();
    }

    /** Plain comparisons go first: they are cheap, and leave fewer rows for the rest. */
    private Node place(Node input, List<Condition> conditions) {
        return graph.filter(
                input,
                conditions.stream()
                        .sorted(Comparator.comparing(condition -> Exprs.canFail(condition.expr())))
                        .toList());
    }
}
