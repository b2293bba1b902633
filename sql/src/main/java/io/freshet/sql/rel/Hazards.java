package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.plan.SortKey;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds where the correlated part of a subquery could fail on its own rows, which no outer row may be asking for. */
final class Hazards {
    private Hazards() {}

    /** In what it groups by, sorts by or expands. */
    static boolean inKeys(Rel rel, BitSet outer) {
        return anyCorrelated(rel, outer, part -> switch (part.step()) {
            case Step.Aggregate aggregate -> mayFail(aggregate.input(), aggregate.keys());
            case Step.Expand expand -> mayFail(expand.input(), expand.arrays());
            case Step.TopK top -> mayFail(top.input(), top.partition(), top.order());
            case Step.Window window -> mayFail(window.input(), window.partition(), window.order());
            default -> false;
        });
    }

    /** In the conditions that don't read the outer row. */
    static boolean inConditions(Rel rel, BitSet outer) {
        return anyCorrelated(
                rel,
                outer,
                part -> part.step() instanceof Step.Filter(Rel input, Expr predicate)
                        && mayFail(
                                input,
                                Exprs.conjuncts(predicate).stream()
                                        .filter(conjunct -> !ColumnIds.uses(conjunct, outer))
                                        .toList()));
    }

    static boolean mayFail(Rel input, List<Expr> values) {
        return values.stream().anyMatch(Exprs::canFail) || holdsErrors(input, ColumnIds.usedBy(values));
    }

    private static boolean mayFail(Rel input, List<Column> partition, List<SortKey> order) {
        BitSet keys = ColumnIds.usedBy(partition);
        order.forEach(key -> keys.set(key.column()));
        return holdsErrors(input, keys);
    }

    private static boolean holdsErrors(Rel rel, BitSet columns) {
        if (rel.step() instanceof Step.Project(Rel input, List<Expr> values)) {
            return mayFail(
                    input,
                    IntStream.range(0, values.size())
                            .filter(i -> columns.get(rel.columns().get(i).index()))
                            .mapToObj(values::get)
                            .toList());
        }
        return rel.step().inputs().stream()
                .anyMatch(input -> input.columnSet().intersects(columns) && holdsErrors(input, columns));
    }

    private static boolean anyCorrelated(Rel rel, BitSet outer, Predicate<Rel> test) {
        return rel.dependsOn(outer)
                && (test.test(rel)
                        || rel.step().inputs().stream().anyMatch(input -> anyCorrelated(input, outer, test)));
    }
}
