package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.rel.Lists;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The parts of one level's bound expressions that the query doesn't say, such as each equality of an IN. PostgreSQL has no
 * such expression there, so no key of a GROUP BY stands for one.
 */
final class Unwritten {
    /** The name of the call that marks such a part. It never reaches a plan. */
    private static final String MARK = "$unwritten";

    private final Set<Expr> written = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Expr> parts = Collections.newSetFromMap(new IdentityHashMap<>());

    void note(Expression expression, Expr bound) {
        written.add(bound);
        parts.addAll(partsOf(expression, bound));
    }

    /** The expression with a mark around each such part. Two that are then equal are equal to PostgreSQL. */
    Expr marked(Expr expression) {
        Expr inside = expression.mapChildren(this::marked);
        return parts.contains(expression) ? mark(inside) : inside;
    }

    static Expr mark(Expr part) {
        return new Expr.Call(MARK, List.of(part), part.type());
    }

    static boolean isMarked(Expr part) {
        return part instanceof Expr.Call call && call.name().equals(MARK);
    }

    /** Without its own mark, if it has one. */
    static Expr bare(Expr part) {
        return isMarked(part) ? part.children().getFirst() : part;
    }

    /** Without any marks. */
    static Expr plain(Expr expression) {
        return Exprs.transform(expression, Unwritten::bare);
    }

    private List<Expr> partsOf(Expression expression, Expr bound) {
        return switch (expression) {
            case Expression.InList _ when bound instanceof Expr.Or -> pooledEqualities(bound);
            case Expression.IsNull _, Expression.IsDistinct _ when bound instanceof Expr.Not -> bound.children();
            case Expression.Not(Expression test, boolean fused) when fused && hasOwnNegation(test) -> bound.children();
            case Expression.Case choice when choice.operand() != null -> conditionsOf(bound);
            case Expression.Call call when call.function().name().equals("nullif") -> conditionsOf(bound);
            case Expression.Operator operator
            when bound instanceof Expr.Literal && operator.operands().size() == 2 -> List.of(bound);
            case Expression.Operator _ ->
                bound.children().stream().filter(this::widensInteger).toList();
            default -> List.of();
        };
    }

    /** PostgreSQL makes an array of the items that read no column, if there are several, and equalities of the rest. */
    private static List<Expr> pooledEqualities(Expr in) {
        List<Expr> pooled = in.children().stream()
                .filter(test -> test instanceof Expr.Compare equality
                        && Exprs.columns(equality.right()).isEmpty())
                .toList();
        return pooled.size() > 1 ? pooled : List.of();
    }

    private static boolean hasOwnNegation(Expression test) {
        return test instanceof Expression.InList
                || test instanceof Expression.Between
                || test instanceof Expression.IsTruth;
    }

    private static List<Expr> conditionsOf(Expr bound) {
        return bound instanceof Expr.Case choice ? Lists.map(choice.branches(), Expr.When::condition) : List.of();
    }

    /** PostgreSQL has an operator for each pair of integer types. */
    private boolean widensInteger(Expr operand) {
        return operand instanceof Expr.Cast cast
                && cast.type().kind().isInteger()
                && cast.operand().type().kind().isInteger()
                && !written.contains(cast);
    }
}
