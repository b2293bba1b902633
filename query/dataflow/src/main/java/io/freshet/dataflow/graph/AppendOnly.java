package io.freshet.dataflow.graph;

import io.freshet.plan.Plan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the nodes of views that never take a row back, since their rows are the events of a topic. The latest row of each key then
 * needs none of the earlier ones. Before such a table first lets a row expire, its views are planned again.
 */
public final class AppendOnly {
    private AppendOnly() {}

    /** Each node must come after its inputs. */
    public static Set<Node> among(List<Node> nodes) {
        Set<Node> found = new HashSet<>();
        for (Node node : nodes) {
            boolean onlyGrows = switch (node.op()) {
                case Op.Source(Plan.TableScan scan) -> scan.table().onlyGrows();
                case Op.Filter _, Op.Project _, Op.Lookup _, Op.Expand _, Op.Union _, Op.Boundary _, Op.Exchange _ ->
                    found.containsAll(node.inputs());
                default -> false;
            };
            if (onlyGrows) {
                found.add(node);
            }
        }
        return found;
    }

    public static boolean holdsFor(Node node) {
        return among(Graph.reachable(List.of(node))).contains(node);
    }
}
