package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.plan.Plan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Gives each {@link JoinTree} its {@link JoinOrder}, and moves a semi or anti join below one that would multiply its rows. */
final class Reordering {
    private static final double LEAST_FAN_OUT = 2;

    private final Graph graph;
    private final Function<Plan, ScanSize> scans;
    private final Set<Node> tops;
    private final Map<Node, Integer> readers = new HashMap<>();

    private Reordering(Graph graph, List<Node> roots, Function<Plan, ScanSize> scans) {
        this.graph = graph;
        this.scans = scans;
        this.tops = new HashSet<>(roots);
        roots.forEach(root -> readers.put(root, 1));
        for (Node node : Graph.reachable(roots)) {
            node.inputs().forEach(input -> readers.merge(input, 1, Integer::sum));
            if (!JoinTree.isInside(node)) {
                tops.addAll(node.inputs());
            }
        }
    }

    static List<Node> apply(Graph graph, List<Node> roots, Function<Plan, ScanSize> scans) {
        return Graph.rewrite(roots, new Reordering(graph, roots, scans)::rewrite);
    }

    private Node rewrite(Node node, List<Node> inputs) {
        Node rebuilt = node.op() instanceof Op.Project project && !inputs.equals(node.inputs())
                ? graph.project(inputs.getFirst(), project.outputs())
                : graph.add(node.op(), inputs);
        if (node.op() instanceof Op.Join test && !test.kind().keepsRight() && isUnshared(node.input())) {
            return JoinTree.of(inputs.getFirst())
                    .flatMap(tree -> testedFirst(tree, test, inputs.getLast()))
                    .orElse(rebuilt);
        }
        return tops.contains(node) ? reordered(rebuilt) : rebuilt;
    }

    private Node reordered(Node top) {
        return JoinTree.of(top)
                .filter(tree -> tree.relations().size() > 2)
                .flatMap(tree -> JoinOrder.of(tree, scans)
                        .map(JoinOrder::best)
                        .filter(best -> !best.equals(tree.written()))
                        .map(best -> tree.build(graph, best)))
                .orElse(top);
    }

    private boolean isUnshared(Node node) {
        return readers.getOrDefault(node, 0) == 1
                && JoinTree.isInside(node)
                && (node.op() instanceof Op.Join || isUnshared(node.input()));
    }

    private Optional<Node> testedFirst(JoinTree tree, Op.Join test, Node right) {
        List<JoinTree.End> ends = test.columns(0).stream().map(tree::endOf).toList();
        if (ends.stream().map(JoinTree.End::relation).distinct().count() != 1) {
            return Optional.empty();
        }
        int relation = ends.getFirst().relation();
        return JoinOrder.of(tree, scans)
                .filter(order -> order.fanOutOf(relation) >= LEAST_FAN_OUT)
                .map(_ -> {
                    Node rows = tree.relations().get(relation);
                    Graph.Extended keyed = graph.extend(
                            rows, ends.stream().map(JoinTree.End::value).toList());
                    List<JoinKey> keys = IntStream.range(0, ends.size())
                            .mapToObj(i -> new JoinKey(
                                    keyed.places().get(i),
                                    test.keys().get(i).right(),
                                    test.keys().get(i).nullsMatch()))
                            .toList();
                    tree.replace(
                            relation,
                            graph.project(
                                    graph.add(new Op.Join(test.kind(), keys), keyed.node(), right), rows.columns()));
                    return reordered(tree.build(graph, tree.written()));
                });
    }
}
