package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Subqueries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps the subqueries in an operand from being computed, and so from failing, for the rows that don't need that operand.
 *
 * @param applies false to leave them all as they are
 */
record Guards(Subqueries subqueries, boolean applies) {
    /** Keeps the guards of a long list from growing with its square. */
    private static final int MOST_OPERANDS = 32;

    /** The operands of AND or OR. Each is needed unless an earlier one decides, or a later one that can't fail. */
    List<Expr> junction(List<Expr> operands, UnaryOperator<Expr> decides) {
        return guard(
                operands,
                decides,
                () -> operands.stream().filter(operand -> !subqueries.occurIn(operand) && !Exprs.canFail(operand)));
    }

    List<Expr> coalesce(List<Expr> operands) {
        return guard(operands, Conditions::isNotNull, Stream::empty);
    }

    /** An expression into which subqueries have been put after it was bound, with the guards that they would have had. */
    Expr restored(Expr expression) {
        return Exprs.transform(expression, node -> switch (node) {
            case Expr.And(List<Expr> operands) -> new Expr.And(junction(operands, Exprs::isFalse));
            case Expr.Or(List<Expr> operands) -> new Expr.Or(junction(operands, Exprs::isTrue));
            case Expr.Coalesce(List<Expr> operands, SqlType type) -> new Expr.Coalesce(coalesce(operands), type);
            case Expr.Case choice -> {
                List<Expr.When> branches = new ArrayList<>();
                List<Expr> missed = new ArrayList<>();
                for (Expr.When branch : choice.branches()) {
                    Expr condition = filtered(branch.condition(), Exprs.and(missed));
                    branches.add(new Expr.When(
                            condition, filtered(branch.result(), Exprs.and(Lists.append(missed, condition)))));
                    missed.add(Exprs.not(Exprs.isTrue(condition)));
                }
                yield new Expr.Case(branches, filtered(choice.otherwise(), Exprs.and(missed)), choice.type());
            }
            default -> node;
        });
    }

    /** A value that an aggregate takes only from the rows that pass its FILTER. */
    Expr filtered(Expr value, Expr filter) {
        return subqueries.guarded(value, () -> filter);
    }

    private List<Expr> guard(List<Expr> operands, UnaryOperator<Expr> decides, Supplier<Stream<Expr>> harmless) {
        if (!applies) {
            return operands;
        }
        List<Expr> guarded = new ArrayList<>();
        for (Expr operand : operands) {
            guarded.add(subqueries.guarded(
                    operand,
                    () -> Exprs.and(Stream.concat(guarded.stream(), harmless.get())
                            .distinct()
                            .limit(MOST_OPERANDS)
                            .map(other -> Exprs.not(decides.apply(other)))
                            .toList())));
        }
        return List.copyOf(guarded);
    }
}
