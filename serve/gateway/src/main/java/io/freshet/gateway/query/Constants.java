package io.freshet.gateway.query;

import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Plan;
import io.freshet.plan.RowFilter;

/** Gives an execution's parameters and time to code that takes only constants. */
public final class Constants {
    private Constants() {}

    /** The expression with literals for its parameters and for {@code now()}, and its constant parts computed. */
    public static Expr fix(Expr expr, Bindings bindings) {
        return Exprs.transform(expr, node -> switch (node) {
            case Expr.Param param -> new Expr.Literal(bindings.parameters().get(param.index()), param.type());
            case Expr.Now now -> new Expr.Literal(Evaluator.compile(now).value(bindings), now.type());
            default -> Evaluator.foldNode(node);
        });
    }

    /** The same for a filter that the mirror will get. A key that fails does so here, and is not computed again on a loop. */
    public static Expr fixViewFilter(Expr filter, Bindings bindings) {
        Expr fixed = fix(filter, bindings);
        for (RowFilter.Equality equality : RowFilter.of(fixed).equalities()) {
            if (!(equality.value() instanceof Expr.Literal literal) || literal.value() instanceof Datum.Failure) {
                Evaluator.compile(equality.value()).value(Bindings.NONE);
            }
        }
        return fixed;
    }

    public static Plan fix(Plan plan, Bindings bindings) {
        return plan.mapExpressions(expr -> fix(expr, bindings));
    }

    /** Whether a plan has any that differ between executions. */
    static boolean areIn(Plan plan) {
        boolean[] found = {false};
        plan.mapExpressions(expr -> {
            found[0] |= Exprs.anyMatch(expr, part -> part instanceof Expr.Param || part instanceof Expr.Now);
            return expr;
        });
        return found[0];
    }

    /** The parameters as one encoded row, which is how a source takes them. */
    public static byte[] encode(Bindings bindings) {
        RowBuilder row = new RowBuilder();
        bindings.parameters().forEach(value -> value.addTo(row));
        return row.toBytes();
    }
}
