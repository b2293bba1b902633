package io.freshet.dataflow.graph;

import io.freshet.core.Check;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Makes nodes, and gives the same node for the same operation on the same inputs. */
public final class Graph {
    private record Definition(Op op, List<Node> inputs) {}

    private final Map<Definition, Node> nodes = new HashMap<>();

    /** The roots and all that they read, inputs first. */
    public static List<Node> reachable(Collection<Node> roots) {
        Set<Node> seen = new HashSet<>(roots);
        Deque<Node> pending = new ArrayDeque<>(roots);
        while (!pending.isEmpty()) {
            pending.pop().inputs().stream().filter(seen::add).forEach(pending::push);
        }
        return seen.stream().sorted(Comparator.comparingInt(Node::id)).toList();
    }

    /** Rebuilds all that the roots read, inputs first. The rule gets each node with its rebuilt inputs. */
    public static List<Node> rewrite(List<Node> roots, BiFunction<Node, List<Node>, Node> rule) {
        Map<Node, Node> rebuilt = new HashMap<>();
        UnaryOperator<List<Node>> rebuiltOf = nodes -> nodes.stream()
                .map(node -> Check.notNull(rebuilt.get(node), "a rebuilt node"))
                .toList();
        for (Node node : reachable(roots)) {
            rebuilt.put(node, rule.apply(node, rebuiltOf.apply(node.inputs())));
        }
        return rebuiltOf.apply(roots);
    }

    public Node add(Op op, List<Node> inputs) {
        return nodes.computeIfAbsent(
                new Definition(op, List.copyOf(inputs)), key -> new Node(nodes.size(), op, key.inputs()));
    }

    public Node add(Op op, Node... inputs) {
        return add(op, List.of(inputs));
    }

    /** One row of no columns. */
    public Node unit() {
        return add(new Op.Constant(List.of(), List.of(List.of())));
    }

    /** A filter, placed exactly here. */
    public Node filter(Node input, List<Condition> conditions) {
        return conditions.isEmpty() ? input : add(new Op.Filter(List.copyOf(conditions), Audience.NOBODY), input);
    }

    /** A projection, merged with one below it unless that would repeat a computation. */
    public Node project(Node input, List<Expr> outputs) {
        if (input.op() instanceof Op.Project(List<Expr> below) && computesOnce(outputs, below)) {
            return project(
                    input.input(),
                    outputs.stream()
                            .map(output -> Exprs.substitute(output, below))
                            .toList());
        }
        return outputs.equals(input.columns()) ? input : add(new Op.Project(List.copyOf(outputs)), input);
    }

    /** The input's columns at these places. */
    public Node select(Node input, List<Integer> columns) {
        return project(input, columns.stream().map(input::column).toList());
    }

    /** A node with the input's columns and more, and the places in it of the given values. */
    public Extended extend(Node input, List<Expr> values) {
        List<Expr> outputs = new ArrayList<>(input.columns());
        List<Integer> places = new ArrayList<>();
        for (Expr value : values) {
            int place = value instanceof Expr.Column column ? column.index() : outputs.indexOf(value);
            if (place < 0) {
                place = outputs.size();
                outputs.add(value);
            }
            places.add(place);
        }
        return new Extended(project(input, outputs), places);
    }

    /** The result of {@link #extend}. */
    public record Extended(Node node, List<Integer> places) {}

    private static boolean computesOnce(List<Expr> outputs, List<Expr> below) {
        int[] uses = new int[below.size()];
        boolean[] nested = new boolean[below.size()];
        for (Expr output : outputs) {
            Exprs.forEach(output, part -> {
                if (part instanceof Expr.Column column) {
                    uses[column.index()]++;
                    nested[column.index()] |= !(output instanceof Expr.Column);
                }
            });
        }
        for (int i = 0; i < uses.length; i++) {
            if (!below.get(i).children().isEmpty() && (uses[i] > 1 || nested[i])) {
                return false;
            }
        }
        return true;
    }
}
