package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs the passes in order. */
public final class Optimizer {
    private Optimizer() {}

    /**
     * Plans a group for this many key ranges.
     *
     * @param views each view's lowered result
     * @param sentries what watches the scans for them
     */
    public static Program optimize(
            Graph graph,
            List<Node> views,
            List<Node> sentries,
            int ranges,
            Hints hints,
            Function<Plan, ScanSize> scans,
            Set<Technique> techniques) {
        Estimates estimates = new Estimates(hints);
        EarlyAggregation early = new EarlyAggregation(graph, estimates);
        List<Node> ordered = Reordering.apply(graph, Bands.find(graph, Grids.find(graph, estimates, views)), scans);
        LateFilters late = new LateFilters(graph, estimates, ordered);
        List<Node> reshaped = Graph.rewrite(ordered, (node, inputs) -> switch (node.op()) {
            case Op.Join join when techniques.contains(Technique.SHARED_INDEXES) -> late.join(join, inputs);
            case Op.TopK top ->
                Objects.requireNonNullElseGet(
                        LateParents.topK(graph, top, inputs.getFirst()),
                        () -> LateColumns.topK(graph, top, inputs.getFirst()));
            case Op.Aggregate aggregate -> {
                Node result = techniques.contains(Technique.EARLY_AGGREGATION)
                        ? early.belowJoins(aggregate, inputs.getFirst())
                        : graph.add(aggregate, inputs);
                yield aggregate.keys().isEmpty() ? EmptyInput.seed(graph, result) : result;
            }
            default -> graph.add(node.op(), inputs);
        });
        List<Node> outputs = new Families(graph, techniques.contains(Technique.FAMILIES)).merge(reshaped);
        List<Node> placed = Graph.rewrite(
                Stream.concat(outputs.stream(), sentries.stream()).toList(),
                new Distribution(graph, estimates, ranges, techniques)::place);
        return Program.of(
                Chains.cut(graph, techniques.contains(Technique.GROUP_JOINS) ? GroupJoins.fuse(graph, placed) : placed),
                estimates);
    }
}
