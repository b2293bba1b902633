package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.Plan;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The operands of AND and OR that can't be bound any more, in the conditions of a stored view. A plan leaves out the subquery
 * of {@code true OR EXISTS (...)}, so nothing has kept what that names from being dropped. Each such operand is bound as a
 * subquery of which nothing is known, and its error counts only if that is in the plan.
 */
final class DeadBranches {
    private final Context context;
    private final List<SqlException> errors = new ArrayList<>();

    /** The error of an operand that may have had the only aggregate of a query around it, and so have made that one row. */
    private final List<SqlException> doubtful = new ArrayList<>();

    DeadBranches(Context context) {
        this.context = context;
    }

    Expr bind(Scope scope, Supplier<Expr> operand) {
        Clause clause = scope.level().clause();
        if (context.references == null
                || !(clause == Clause.WHERE || clause == Clause.JOIN || clause == Clause.HAVING)) {
            return operand.get();
        }
        int open = context.openTables.size();
        try {
            return operand.get();
        } catch (SqlException e) {
            if (context.openTables.size() > open) {
                throw e;
            }
            if (isInResults(scope)) {
                doubtful.add(e);
            }
            Plan unknown =
                    new Plan.SystemScan("", Integer.toString(errors.size()), List.of(), List.of(SqlType.BOOLEAN));
            errors.add(e);
            Rel rows = Rel.scan(unknown, List.of(), context.ids);
            return context.subqueries.placeholder(
                    new Subquery(Subquery.Kind.SCALAR, rows, rows.columns().getFirst(), Exprs.TRUE));
        }
    }

    /** No view reads a system relation, so each scan of one stands for an operand. */
    void requireNoneMissedBy(Plan plan, Plan earlier) {
        List<Plan.SystemScan> needed = plan.find(Plan.SystemScan.class);
        if (!needed.isEmpty()) {
            throw errors.get(Integer.parseInt(needed.getFirst().name()));
        }
        if (!doubtful.isEmpty() && !plan.equals(earlier)) {
            throw doubtful.getFirst();
        }
    }

    private static boolean isInResults(Scope scope) {
        Scope outer = scope.parent();
        Clause clause = scope.level().clause();
        return clause == Clause.OUTPUT || clause == Clause.WINDOW || (outer != null && isInResults(outer));
    }
}
