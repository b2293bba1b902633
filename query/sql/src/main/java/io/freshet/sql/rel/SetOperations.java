package io.freshet.sql.rel;

import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.List;

/** INTERSECT and EXCEPT, as semi and anti joins in which NULLs match each other. */
public final class SetOperations {
    private SetOperations() {}

    /**
     * Combines two relations whose columns have the same types.
     *
     * @param kind SEMI for INTERSECT, ANTI for EXCEPT
     */
    public static Rel match(JoinKind kind, boolean all, Rel left, Rel right, ColumnIds ids) {
        Rel first = all ? numberCopies(left, ids) : left.distinct();
        Rel second = all ? numberCopies(right, ids) : right;
        return first.join(kind, second, Exprs.and(Conditions.same(first.columns(), second.columns())))
                .keep(left.columns());
    }

    /** With its copies numbered, the nth copy of a row on one side matches only the nth on the other. */
    private static Rel numberCopies(Rel rel, ColumnIds ids) {
        Column number = ids.fresh(SqlType.INT8);
        return rel.topK(rel.columns(), List.of(), 0, Plan.TopK.NO_LIMIT, number);
    }
}
