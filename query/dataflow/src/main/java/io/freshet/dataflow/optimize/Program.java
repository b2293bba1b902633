package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each range of a group runs.
 *
 * @param steps every node, inputs first
 * @param sources the steps that are fed, smallest first, so that in a fill most rows find their matches already there
 */
public record Program(List<Step> steps, List<Step> sources) {
    /**
     * A node, and how it runs.
     *
     * @param live the columns that its readers need
     * @param read the columns that it needs of each input
     */
    public record Step(Node node, BitSet live, List<BitSet> read) {
        public int stage() {
            return node.stage();
        }
    }

    public int stages() {
        return steps.stream().mapToInt(Step::stage).max().orElse(0) + 1;
    }

    static Program of(List<Node> outputs, Estimates estimates) {
        List<Node> nodes = Graph.reachable(outputs);
        Map<Node, BitSet> needed = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Node node : nodes.reversed()) {
            BitSet live = needed.getOrDefault(node, new BitSet());
            List<BitSet> read = Demand.of(node, live);
            for (int side = 0; side < read.size(); side++) {
                needed.computeIfAbsent(node.inputs().get(side), _ -> new BitSet())
                        .or(read.get(side));
            }
            steps.add(new Step(node, live, read));
        }
        List<Step> sources = steps.stream()
                .filter(step -> step.node.op() instanceof Op.Source)
                .sorted(Comparator.comparingDouble(step -> estimates.rows(step.node)))
                .toList();
        return new Program(List.copyOf(steps.reversed()), sources);
    }
}
