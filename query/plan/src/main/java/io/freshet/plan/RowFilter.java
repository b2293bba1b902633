package io.freshet.plan;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one relation, split into what an index can find and the rest.
 *
 * @param equalities at most one for each column, in the order of the columns
 * @param residual the literal TRUE if the equalities are the whole condition
 */
public record RowFilter(List<Equality> equalities, Expr residual) {
    /**
     * {@code column = value}. The value reads no column and has the column's representation, though maybe not its
     * modifier, so compare their keys. A NULL matches nothing.
     */
    public record Equality(int column, Expr value) {}

    public static RowFilter of(Expr condition) {
        SortedMap<Integer, Equality> equalities = new TreeMap<>();
        List<Expr> residual = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(condition)) {
            Equality equality = null;
            if (conjunct instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                    && operator == Comparison.EQUAL) {
                equality = left instanceof Expr.Column ? equality(left, right) : equality(right, left);
            }
            if (equality == null || equalities.putIfAbsent(equality.column, equality) != null) {
                residual.add(conjunct);
            }
        }
        return new RowFilter(List.copyOf(equalities.values()), Exprs.and(residual));
    }

    private static @Nullable Equality equality(Expr column, Expr value) {
        return column instanceof Expr.Column c && Exprs.columns(value).isEmpty()
                ? new Equality(c.index(), value)
                : null;
    }
}
