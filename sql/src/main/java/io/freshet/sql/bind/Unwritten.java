package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;

/** Finds the parts of a bound expression that stand for something else in PostgreSQL, and so match no key there. */
final class Unwritten {
    private Unwritten() {}

    static List<Expr> partsOf(Expression written, Expr bound) {
        return switch (written) {
            case Expression.InList _ when bound instanceof Expr.Or -> bound.children();
            case Expression.IsNull _, Expression.IsDistinct _ when bound instanceof Expr.Not -> bound.children();
            case Expression.Case choice when choice.operand() != null -> conditionsOf(bound);
            case Expression.Call call when call.function().name().equals("nullif") -> conditionsOf(bound);
            case Expression.Operator operator -> widenedIntegers(operator.operands(), bound.children());
            default -> List.of();
        };
    }

    private static List<Expr> conditionsOf(Expr bound) {
        return bound instanceof Expr.Case choice ? Lists.map(choice.branches(), Expr.When::condition) : List.of();
    }

    /** PostgreSQL has an operator for each pair of integer types. */
    private static List<Expr> widenedIntegers(List<Expression> written, List<Expr> operands) {
        List<Expr> casts = new ArrayList<>();
        for (int i = 0; i < operands.size() && operands.size() == written.size(); i++) {
            if (operands.get(i) instanceof Expr.Cast cast
                    && cast.type().kind().isInteger()
                    && cast.operand().type().kind().isInteger()
                    && !(written.get(i) instanceof Expression.Cast)) {
                casts.add(cast);
            }
        }
        return casts;
    }
}
