package io.freshet.dataflow.graph;

import io.freshet.core.Check;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the recursions whose rounds pass through a node, and lets no pass put an operator there that would lose their rows. */
final class Loops {
    private Loops() {}

    /** The numbers of the loops whose feedback this operation reads, and whose fixpoints are still to come. */
    static Set<Integer> around(Op op, List<Node> inputs) {
        if (op instanceof Op.Feedback feedback) {
            return Set.of(feedback.loop());
        }
        if (inputs.stream().noneMatch(Node::isInLoop)) {
            return Set.of();
        }
        Set<Integer> loops = new HashSet<>();
        inputs.forEach(input -> loops.addAll(input.loops()));
        if (op instanceof Op.Fixpoint fixpoint) {
            loops.remove(fixpoint.loop());
        }
        Check.that(
                loops.isEmpty() || answersInEachRound(op, inputs),
                "a recursion can't go through %s",
                op.getClass().getSimpleName());
        return loops;
    }

    /** The others hold their changes back until the step ends, which is after the last round. */
    private static boolean answersInEachRound(Op op, List<Node> inputs) {
        return switch (op) {
            case Op.Aggregate _, Op.GroupJoin _, Op.TopK _, Op.Window _, Op.Fixpoint _ -> false;
            case Op.Threshold _ -> !inputs.getLast().isInLoop();
            case Op.Source _,
                    Op.Constant _,
                    Op.Clock _,
                    Op.Feedback _,
                    Op.Filter _,
                    Op.Project _,
                    Op.Lookup _,
                    Op.Expand _,
                    Op.Join _,
                    Op.Union _,
                    Op.Boundary _,
                    Op.Exchange _,
                    Op.Broadcast _,
                    Op.Index _,
                    Op.Sentry _,
                    Op.Output _ -> true;
        };
    }
}
