package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.read.Conditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds what a row of a scan must meet to matter to any operator. Only tests that can't fail count, since others may take any time. */
public final class ScanConditions {
    /** With more, a row would be tested longer than it takes to send, and would seldom fail them all. */
    private static final int MOST_ALTERNATIVES = 4;

    private final Map<Node, List<Node>> readers = new HashMap<>();

    public ScanConditions(Program program) {
        for (Program.Step step : program.steps()) {
            step.node().inputs().stream()
                    .filter(input -> input.op() instanceof Op.Source)
                    .forEach(scan -> readers.computeIfAbsent(scan, _ -> new ArrayList<>())
                            .add(step.node()));
        }
    }

    /** A condition that is true or an ERROR for each row that matters. */
    public Expr of(Node scan) {
        List<Expr> alternatives = new ArrayList<>();
        List<Expr> failures = new ArrayList<>();
        for (Node reader : readers.getOrDefault(scan, List.of())) {
            switch (reader.op()) {
                case Op.Filter filter -> alternatives.add(demandedBy(filter));
                case Op.Sentry sentry -> failures.add(falseUnlessFailed(scan.column(sentry.column())));
                default -> alternatives.add(Exprs.TRUE);
            }
        }
        return alternatives.contains(Exprs.TRUE) || alternatives.size() > MOST_ALTERNATIVES
                ? Exprs.TRUE
                : Exprs.or(Stream.concat(alternatives.stream(), failures.stream())
                        .distinct()
                        .toList());
    }

    private static Expr demandedBy(Op.Filter filter) {
        return Exprs.and(filter.conditions().stream()
                .filter(condition -> condition.mode() != Condition.Mode.EVALUATES)
                .map(Condition::expr)
                .filter(test -> !Conditions.canFail(test))
                .toList());
    }

    private static Expr falseUnlessFailed(Expr value) {
        Expr isNull = new Expr.IsNull(value);
        return new Expr.Compare(Comparison.NOT_EQUAL, isNull, isNull);
    }
}
