package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Copies a query's conditions into the {@link Domain}s of its LATERAL items, which were bound before its WHERE. They are then computed only for
 * the outer rows that are kept.
 */
@SuppressWarnings("ReferenceEquality") // A domain is known by reading the very tree that it is joined to.
final class DomainFilters {
    private DomainFilters() {}

    /** The same rows as far as they meet the conditions, which are still to be tested. */
    static Rel apply(Rel rel, List<Expr> conditions) {
        BitSet own = rel.columnSet();
        List<Expr> tests = conditions.stream()
                .filter(test ->
                        Exprs.readsOnly(test, own::get) && !Exprs.usesNow(test) && !Hazards.mayFail(rel, List.of(test)))
                .toList();
        if (tests.isEmpty()) {
            return rel;
        }
        return switch (rel.step()) {
            case Step.Filter _ -> withInputs(rel, input -> apply(input, tests));
            case Step.Project project
            when project.values().equals(rel.columns()) -> withInputs(rel, input -> apply(input, tests));
            case Step.Join join
            when join.kind() != JoinKind.FULL && rel.canBeRepeated() -> {
                BitSet outer = join.left().columnSet();
                Rel left = apply(join.left(), tests);
                Rel asking = left.filter(Exprs.and(tests.stream()
                        .filter(test -> Exprs.readsOnly(test, outer::get))
                        .toList()));
                Rel right = withDomainsOf(asking, join.left(), join.right());
                yield withInputs(
                        rel,
                        input -> input == join.left()
                                ? left
                                : join.kind() == JoinKind.INNER && right == input ? apply(right, tests) : right);
            }
            default -> rel;
        };
    }

    private static Rel withDomainsOf(Rel asking, Rel outer, Rel rel) {
        return asking == outer
                ? rel
                : withInputs(
                        rel,
                        input -> input == outer && rel.step() instanceof Step.Aggregate
                                ? asking
                                : withDomainsOf(asking, outer, input));
    }

    private static Rel withInputs(Rel rel, UnaryOperator<Rel> replacement) {
        Step step = rel.step().mapInputs(replacement);
        return step.inputs().equals(rel.step().inputs()) ? rel : Rel.of(step, rel.columns());
    }
}
