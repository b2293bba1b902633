package io.freshet.gateway.statement;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.stream.Stream;

/** A plan with its calls that act taken to the top: it gives the outputs of those rows that meet the condition. */
record Hoisted(Plan rows, Expr condition, List<Expr> outputs) {
    static Hoisted of(Plan plan) {
        Hoisted hoisted = switch (plan) {
            case Plan.Project(Plan input, List<Expr> outputs) -> of(input).project(outputs);
            case Plan.Filter(Plan input, Expr predicate) -> of(input).filter(predicate);
            // One side of an inner join may take a lock that is wanted even if the other has no rows.
            case Plan.Join join
            when join.kind() != JoinKind.INNER && join.kind() != JoinKind.FULL ->
                of(join.left()).join(join);
            default -> unchanged(plan);
        };
        return ActingCalls.acts(hoisted.condition) || hoisted.outputs.stream().anyMatch(ActingCalls::acts)
                ? hoisted
                : unchanged(plan);
    }

    private static Hoisted unchanged(Plan plan) {
        return new Hoisted(plan, Exprs.TRUE, ActingCalls.columnsOf(plan));
    }

    private Hoisted project(List<Expr> values) {
        return new Hoisted(
                rows,
                condition,
                values.stream().map(each -> Exprs.substitute(each, outputs)).toList());
    }

    private Hoisted filter(Expr predicate) {
        List<Expr> tests = Exprs.conjuncts(Exprs.and(condition, Exprs.substitute(predicate, outputs)));
        return new Hoisted(
                new Plan.Filter(
                        rows,
                        Exprs.and(tests.stream()
                                .filter(test -> !ActingCalls.acts(test))
                                .toList())),
                Exprs.and(tests.stream().filter(ActingCalls::acts).toList()),
                outputs);
    }

    private Hoisted join(Plan.Join join) {
        int width = rows.types().size();
        List<Expr> both = Stream.concat(
                        outputs.stream(),
                        ActingCalls.columnsOf(join.right()).stream()
                                .map(column -> Exprs.remapColumns(column, place -> width + place)))
                .toList();
        Expr on = Exprs.substitute(join.condition(), both);
        return ActingCalls.acts(on)
                ? unchanged(join)
                : new Hoisted(
                        new Plan.Join(join.kind(), rows, join.right(), on),
                        condition,
                        join.kind().keepsRight() ? both : outputs);
    }
}
