package io.freshet.gateway.query;

import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Plan;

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

    public static Plan fix(Plan plan, Bindings bindings) {
        return plan.mapExpressions(expr -> fix(expr, bindings));
    }

    /** The parameters as one encoded row, which is how a source takes them. */
    public static byte[] encode(Bindings bindings) {
        RowBuilder row = new RowBuilder();
        bindings.parameters().forEach(value -> value.addTo(row));
        return row.toBytes();
    }
}
