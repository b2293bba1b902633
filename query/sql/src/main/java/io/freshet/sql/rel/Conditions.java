package io.freshet.sql.rel;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Builds and simplifies boolean expressions. */
public final class Conditions {
    public static final Expr UNKNOWN = Exprs.nullOf(SqlType.BOOLEAN);

    private Conditions() {}

    /** That each left value is not distinct from the right value at the same place. */
    public static List<Expr> same(List<? extends Expr> left, List<? extends Expr> right) {
        return IntStream.range(0, left.size())
                .<Expr>mapToObj(i -> new Expr.Compare(Comparison.NOT_DISTINCT, left.get(i), right.get(i)))
                .toList();
    }

    public static Expr isNotNull(Expr value) {
        return new Expr.Not(new Expr.IsNull(value));
    }

    public static Expr choose(Expr condition, Expr then, Expr otherwise, SqlType type) {
        return new Expr.Case(List.of(new Expr.When(condition, then)), otherwise, type);
    }

    /**
     * A condition that is true for the same rows of the input, though it may be false where this one is NULL. NOTs are
     * pushed to the leaves, and what every branch of an OR demands is taken out of it, where it can be a join's key.
     */
    public static Expr forFilter(Expr condition, Rel input) {
        return forFilter(Evaluator.fold(condition), false, input);
    }

    private static Expr forFilter(Expr condition, boolean negated, Rel input) {
        return switch (condition) {
            case Expr.Not(Expr operand) -> forFilter(operand, !negated, input);
            case Expr.And _, Expr.Or _ -> {
                List<Expr> operands = Lists.map(condition.children(), operand -> forFilter(operand, negated, input));
                yield (condition instanceof Expr.And) != negated ? all(operands) : any(operands);
            }
            case Expr.Literal literal
            when !(literal.value() instanceof Datum.Failure) ->
                literal.value().equals(Datum.of(!negated)) ? Exprs.TRUE : Exprs.FALSE;
            case Expr.IsNull(Expr operand)
            when !input.mayBeNull(operand) && !Exprs.canFail(operand) -> negated ? Exprs.TRUE : Exprs.FALSE;
            default -> negated ? Exprs.not(condition) : condition;
        };
    }

    private static Expr all(List<Expr> operands) {
        return operands.contains(Exprs.FALSE) ? Exprs.FALSE : Exprs.and(operands);
    }

    private static Expr any(List<Expr> operands) {
        List<Expr> branches = Exprs.disjuncts(Exprs.or(operands));
        if (branches.contains(Exprs.TRUE) || branches.isEmpty()) {
            return branches.isEmpty() ? Exprs.FALSE : Exprs.TRUE;
        }
        Set<Expr> common = new LinkedHashSet<>(Exprs.conjuncts(branches.getFirst()));
        for (int i = 1; i < branches.size() && !common.isEmpty(); i++) {
            common.retainAll(new HashSet<>(Exprs.conjuncts(branches.get(i))));
        }
        if (common.isEmpty()) {
            return Exprs.or(branches);
        }
        List<Expr> rests = Lists.map(
                branches,
                branch -> Exprs.and(Exprs.conjuncts(branch).stream()
                        .filter(conjunct -> !common.contains(conjunct))
                        .toList()));
        return Exprs.and(Lists.append(List.copyOf(common), rests.contains(Exprs.TRUE) ? Exprs.TRUE : Exprs.or(rests)));
    }
}
