package io.freshet.dataflow;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.lower.Lowering;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Optimizer;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Answers one query from whole inputs, on the caller's thread. */
public final class OneShot {
    private OneShot() {}

    /**
     * Computes a plan.
     *
     * @param plan a plan whose parameters and {@code now()} have been replaced by literals
     * @param inputs the rows, with all their columns, of each distinct table, view or system scan
     * @return the rows with their counts, in no particular order
     * @throws io.freshet.core.SqlException if the query fails or passes a limit
     */
    public static RowBatch evaluate(Plan plan, Function<Plan, Iterable<RowBatch>> inputs, Limits limits) {
        Graph graph = new Graph();
        Program program =
                Optimizer.optimize(graph, List.of(Lowering.alone(graph, plan)), 1, Hints.ofRows(Map.of()), Set.of());
        RunningRange range = new RunningRange(program, List.of(0L), KeyRange.ALL, limits);
        for (Program.Step source : program.sources()) {
            Node node = source.node();
            int[] places = IntStream.range(0, source.live().length())
                    .map(column -> source.live().get(column) ? column : Layout.SKIP)
                    .toArray();
            for (RowBatch rows : inputs.apply(((Op.Source) node.op()).scan())) {
                range.feed(node, new Layout(node.width(), places), rows);
            }
        }
        range.beginPass(false);
        List<ViewDelta> output = range.takeOutput(Integer.MAX_VALUE);
        if (output.isEmpty()) {
            return RowBatch.EMPTY;
        }
        RowBatch.Cursor errors = output.getFirst().errors().cursor();
        if (errors.next()) {
            throw new RowReader().wrap(errors).error(0).toException();
        }
        return output.getFirst().rows();
    }
}
