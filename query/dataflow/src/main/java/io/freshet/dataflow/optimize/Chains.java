package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the stack that a dataflow needs. A change passes from one operator to the next as nested calls, and the size of
 * their frames depends on how far the JIT compiler has got, so a long chain is cut where changes then wait to be flushed.
 */
final class Chains {
    /** An operator has been seen to take 2 KiB, and the last may still evaluate the deepest expression. */
    private static final int LONGEST = 64;

    private Chains() {}

    static List<Node> cut(Graph graph, List<Node> outputs) {
        Map<Node, Integer> lengths = new HashMap<>();
        return Graph.rewrite(outputs, (original, inputs) -> {
            Node node = graph.add(original.op(), inputs);
            int length = startsChain(node.op())
                    ? 0
                    : 1
                            + inputs.stream()
                                    .mapToInt(input -> lengths.getOrDefault(input, 0))
                                    .max()
                                    .orElse(0);
            lengths.put(node, length);
            // A join reads its indexes in place.
            boolean passesRows = !(node.op() instanceof Op.Index || node.op() instanceof Op.Output);
            return length >= LONGEST && passesRows ? graph.add(new Op.Boundary(true), node) : node;
        });
    }

    private static boolean startsChain(Op op) {
        return op instanceof Op.Exchange || op instanceof Op.Broadcast || op.equals(new Op.Boundary(true));
    }
}
