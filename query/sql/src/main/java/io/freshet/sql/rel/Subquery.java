package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import java.util.BitSet;
import java.util.List;

/**
 * A subquery in an expression that has yet to be joined in. Every other kind is written in terms of these two.
 *
 * @param value an expression over the rows, which may use outer columns too
 * @param guard a condition on the outer row. Where it isn't true, the result is not used and must not fail the query.
 */
public record Subquery(Kind kind, Rel rows, Expr value, Expr guard) {
    public enum Kind {
        /** Whether the value is true for any row. Never NULL. */
        EXISTS,
        /** The value for the only row: NULL if there is none, and an error if there are several. */
        SCALAR
    }

    SqlType type() {
        return kind == Kind.EXISTS ? SqlType.BOOLEAN : value.type();
    }

    /** Whether some outer row's values, or the rows that it asks for, could make a filter, join or key inside it fail. */
    boolean canFailForSomeOuterRow() {
        BitSet outer = Exprs.columns(value);
        outer.andNot(rows.columnSet());
        return (kind == Kind.EXISTS && failsOn(value, outer))
                || failsOn(rows, rows.free())
                || new Hazards(rows.free(), true).areIn(rows)
                || (kind == Kind.EXISTS && Hazards.mayFail(rows, List.of(value)));
    }

    /** Whether a {@link SubqueryGate} could keep it from failing. */
    boolean canFailInJoins() {
        return new Hazards(rows.free(), true).inComparedValues(rows);
    }

    private static boolean failsOn(Rel rel, BitSet outer) {
        return rel.dependsOn(outer)
                && (rel.step().expressions().stream().anyMatch(expression -> failsOn(expression, outer))
                        || rel.step().inputs().stream().anyMatch(input -> failsOn(input, outer)));
    }

    private static boolean failsOn(Expr expression, BitSet outer) {
        return Exprs.conjuncts(expression).stream()
                .anyMatch(part -> Exprs.canFail(part) && ColumnIds.uses(part, outer));
    }

    /** Whether each outer row has its own calls with an effect. */
    boolean actsForEachOuterRow() {
        return rows.acts() && !rows.free().isEmpty();
    }
}
