package io.freshet.dataflow;

import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.Plan;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the nodes of views that never take a row back, since their rows are the events of a topic. The latest row of each key then
 * needs none of the earlier ones. Before such a table first lets a row expire, its views are planned again.
 */
final class AppendOnly {
    private AppendOnly() {}

    static Set<Node> in(Program program) {
        Set<Node> found = new HashSet<>();
        for (Program.Step step : program.steps()) {
            boolean onlyGrows = switch (step.node().op()) {
                case Op.Source(Plan.TableScan scan) -> scan.table().onlyGrows();
                case Op.Filter _, Op.Project _, Op.Lookup _, Op.Expand _, Op.Union _, Op.Boundary _, Op.Exchange _ ->
                    found.containsAll(step.node().inputs());
                default -> false;
            };
            if (onlyGrows) {
                found.add(step.node());
            }
        }
        return found;
    }
}
