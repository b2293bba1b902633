package io.freshet.dataflow.lower;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Finds the join keys that an OR hides. */
final class Disjunctions {
    private Disjunctions() {}

    /** The conjuncts of a condition, with (a AND b) OR (a AND c) taken as a AND (b OR c). */
    static List<Expr> factor(Expr condition) {
        List<Expr> result = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(condition)) {
            List<List<Expr>> cases =
                    Exprs.disjuncts(conjunct).stream().map(Exprs::conjuncts).toList();
            List<Expr> common = cases.size() < 2
                    ? List.of()
                    : cases.getFirst().stream()
                            .filter(part -> cases.stream().allMatch(other -> other.contains(part)))
                            .toList();
            result.addAll(common);
            result.addAll(common.isEmpty() ? List.of(conjunct) : Exprs.conjuncts(without(common, cases)));
        }
        return result;
    }

    /** The ways in which a conjunct can be true. NOT IN's {@code (a = b) IS NOT FALSE} has three. */
    static List<Expr> alternatives(Expr conjunct) {
        if (conjunct instanceof Expr.Compare(Comparison outer, Expr.Compare test, Expr value)
                && outer == Comparison.DISTINCT
                && value.equals(Exprs.FALSE)
                && test.operator() == Comparison.EQUAL) {
            return List.of(test, new Expr.IsNull(test.left()), new Expr.IsNull(test.right()));
        }
        return Exprs.disjuncts(conjunct);
    }

    private static Expr without(List<Expr> common, List<List<Expr>> cases) {
        List<Expr> rests = cases.stream()
                .map(parts -> Exprs.and(
                        parts.stream().filter(part -> !common.contains(part)).toList()))
                .toList();
        return rests.contains(Exprs.TRUE) ? Exprs.TRUE : Exprs.or(rests);
    }

    /**
     * What a condition says about some of its columns alone: (a AND b) OR (c AND d) implies a OR c.
     *
     * @return TRUE if it says nothing
     */
    static Expr about(Expr condition, IntPredicate columns) {
        if (Exprs.readsOnly(condition, columns) && !Exprs.usesNow(condition)) {
            return condition;
        }
        List<Expr> parts = condition instanceof Expr.And || condition instanceof Expr.Or
                ? condition.children().stream()
                        .map(part -> about(part, columns))
                        .distinct()
                        .toList()
                : List.of();
        return !(condition instanceof Expr.Or)
                ? Exprs.and(parts)
                : parts.contains(Exprs.TRUE) ? Exprs.TRUE : Exprs.or(parts);
    }
}
