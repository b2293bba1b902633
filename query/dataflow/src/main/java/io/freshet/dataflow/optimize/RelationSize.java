package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.function.Function;

/**
 * A guess at one input of some joins. It looks at no constant, so views that differ only in those get the same order.
 *
 * @param rows those of its biggest table, or 0 if none is known
 * @param passing how many of them are left by its filters
 */
record RelationSize(double rows, double passing) {
    private static final double EQUALITY_SHARE = 0.1;
    private static final double OTHER_SHARE = 0.5;

    static RelationSize of(Node node, Function<Plan, ScanSize> scans) {
        return switch (node.op()) {
            case Op.Source(Plan scan) ->
                new RelationSize((double) scans.apply(scan).rows(), (double)
                        Math.max(1, scans.apply(scan).given()));
            case Op.Project _, Op.Threshold _ -> of(node.input(), scans);
            case Op.Join join
            when !join.kind().keepsRight() -> of(node.input(), scans).times(OTHER_SHARE);
            case Op.Filter filter -> {
                RelationSize size = of(node.input(), scans).times(shareOf(filter.conditions()));
                yield node.isUniqueOn(List.of()) ? new RelationSize(size.rows, Math.min(1, size.passing)) : size;
            }
            default -> {
                double biggest = Graph.reachable(List.of(node)).stream()
                        .mapToDouble(each -> each.op() instanceof Op.Source(Plan scan)
                                ? (double) scans.apply(scan).rows()
                                : 0)
                        .max()
                        .orElseThrow();
                yield new RelationSize(biggest, biggest);
            }
        };
    }

    static double shareOf(List<Condition> conditions) {
        return conditions.stream()
                .filter(condition -> condition.mode() != Condition.Mode.EVALUATES
                        && !(condition.expr() instanceof Expr.Not(Expr.IsNull _)))
                .mapToDouble(condition -> Estimates.isEquality(condition) ? EQUALITY_SHARE : OTHER_SHARE)
                .reduce(1, (a, b) -> a * b);
    }

    private RelationSize times(double share) {
        return new RelationSize(rows, passing * share);
    }
}
