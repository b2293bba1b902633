package io.freshet.dataflow;

import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Locale;

/** Describes a program to a person. Operators are numbered, so one that is shared shows as the input of several. */
final class Explanation {
    private Explanation() {}

    static List<String> of(Program program) {
        List<Node> nodes = program.steps().stream().map(Program.Step::node).toList();
        return program.steps().stream()
                .map(step -> "%d: %s; reads %s; gives columns %s; stage %d"
                        .formatted(
                                nodes.indexOf(step.node()),
                                describe(step.node().op()),
                                step.node().inputs().stream()
                                        .map(nodes::indexOf)
                                        .toList(),
                                step.live(),
                                step.stage()))
                .toList();
    }

    private static String describe(Op op) {
        return switch (op) {
            case Op.Source(Plan.TableScan scan) -> "scan " + scan.table().qualifiedName();
            case Op.Lookup lookup ->
                "look up %s among %d views' constants"
                        .formatted(lookup.keys(), lookup.entries().size());
            case Op.Join join -> lowerCase(join.kind().name()) + (join.band() == null ? " join" : " join by range");
            case Op.Index index -> "index by " + index.keys();
            case Op.Exchange exchange -> "exchange by " + exchange.keys() + describeHot(exchange);
            case Op.Aggregate aggregate ->
                "%s by %s for %s"
                        .formatted(
                                aggregate.partial() ? "partly group" : "group",
                                aggregate.keys(),
                                aggregate.folds().stream()
                                        .map(fold -> lowerCase(fold.kind().name()))
                                        .toList());
            case Op.TopK top -> "first rows of each " + top.partition();
            case Op.Output output ->
                "output to %d views"
                        .formatted(output.audience().viewsByTag().stream()
                                .mapToInt(List::size)
                                .sum());
            default -> lowerCase(op.getClass().getSimpleName());
        };
    }

    private static String describeHot(Op.Exchange exchange) {
        return exchange.hot().isEmpty()
                ? ""
                : ", %s %d hot keys"
                        .formatted(
                                exchange.copiesHot() ? "copying" : "leaving",
                                exchange.hot().size());
    }

    private static String lowerCase(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
