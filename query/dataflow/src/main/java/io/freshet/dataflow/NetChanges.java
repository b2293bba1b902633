package io.freshet.dataflow;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the outputs whose changes need no adding up. An aggregate, or a top-k of one row, gives at most one pair for each key in a step. So no row
 * repeats as long as the key is kept, and a pair that comes to be equal is dropped.
 */
final class NetChanges {
    private NetChanges() {}

    static boolean reach(Op.Output output, Node input) {
        // The tag tells one view's rows from another's.
        Set<Integer> kept = IntStream.concat(
                        IntStream.range(0, output.width()),
                        IntStream.of(output.audience().tagColumn()))
                .filter(column -> column != Audience.UNTAGGED)
                .boxed()
                .collect(Collectors.toSet());
        for (Node node = input; ; node = node.input()) {
            switch (node.op()) {
                case Op.Aggregate aggregate -> {
                    return !aggregate.partial()
                            && IntStream.range(0, aggregate.keys().size()).allMatch(kept::contains);
                }
                case Op.TopK top -> {
                    return top.limits().stream().allMatch(limit -> limit == 1) && kept.containsAll(top.partition());
                }
                case Op.Project project -> kept = copied(kept, project);
                case Op.Filter _ -> {}
                case Op.Boundary(boolean consolidates) when !consolidates -> {}
                default -> {
                    return false;
                }
            }
        }
    }

    private static Set<Integer> copied(Set<Integer> outputs, Op.Project project) {
        Set<Integer> inputs = new HashSet<>();
        for (int output : outputs) {
            if (project.outputs().get(output) instanceof Expr.Column column) {
                inputs.add(column.index());
            }
        }
        return inputs;
    }
}
