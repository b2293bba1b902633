package io.freshet.dataflow.lower;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** A conjunct that a join can hash: an expression of one side that must equal an expression of the other. */
record Equality(Expr left, Expr right, boolean nullsMatch) {
    /** The conjunct as an equality between columns that are on the left and columns that are on the right. */
    static Optional<Equality> of(Expr conjunct, IntPredicate onLeft, IntPredicate onRight) {
        if (!(conjunct instanceof Expr.Compare(Comparison operator, Expr first, Expr second))
                || (operator != Comparison.EQUAL && operator != Comparison.NOT_DISTINCT)) {
            return Optional.empty();
        }
        boolean nullsMatch = operator == Comparison.NOT_DISTINCT;
        if (Exprs.readsOnly(first, onLeft) && Exprs.readsOnly(second, onRight)) {
            return Optional.of(new Equality(first, second, nullsMatch));
        }
        if (Exprs.readsOnly(second, onLeft) && Exprs.readsOnly(first, onRight)) {
            return Optional.of(new Equality(second, first, nullsMatch));
        }
        return Optional.empty();
    }

    Equality map(UnaryOperator<Expr> forLeft, UnaryOperator<Expr> forRight) {
        return new Equality(forLeft.apply(left), forRight.apply(right), nullsMatch);
    }

    /** The same equality between values that are equal exactly when their encodings are. */
    Equality canonical() {
        return left.type().equals(right.type()) ? map(Keys::canonical, Keys::canonical) : map(Exprs::key, Exprs::key);
    }
}
