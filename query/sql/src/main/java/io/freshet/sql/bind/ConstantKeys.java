package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.TypeKind;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Query;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the constant keys of grouping sets from being folded into the expressions around them. PostgreSQL finds such a key
 * wherever it is written, and over no rows it is NULL there: {@code abs(1) + 1} is NULL under {@code ROLLUP (abs(1))}.
 */
final class ConstantKeys {
    /** Only binding tells which of them are constant. One that is no key after all loses nothing by staying unfolded. */
    private final Set<Expression> candidates = new HashSet<>();

    /** Must come before the results are bound. Only an empty set gives a row for no rows. */
    void expect(Query.GroupBy groupBy, List<Query.Item> items) {
        if (groupBy.sets().size() > 1 && groupBy.sets().contains(List.<Expression>of())) {
            groupBy.sets().stream().flatMap(List::stream).distinct().forEach(key -> addMeanings(key, items));
        }
    }

    private void addMeanings(Expression key, List<Query.Item> items) {
        if (!(key instanceof Expression.Numeral)) {
            add(key);
        }
        boolean afterStar = false;
        for (int place = 1; place <= items.size(); place++) {
            Query.Item item = items.get(place - 1);
            afterStar |= item.value() instanceof Expression.Star;
            boolean meant = switch (key) {
                case Expression.Numeral(String digits) -> afterStar || digits.equals(Integer.toString(place));
                case Expression.ColumnName(List<String> qualifier, String name) ->
                    qualifier.isEmpty() && name.equals(item.alias());
                default -> false;
            };
            if (meant) {
                add(item.value());
            }
        }
    }

    private void add(Expression key) {
        candidates.add(key);
        if (key instanceof Expression.Cast cast && cast.operand() instanceof Expression.Text) {
            candidates.add(cast.operand());
        }
    }

    /** What an expression was bound to, in a form that stays apart if it may be a constant key. */
    Expr keep(Expression written, Expr bound, Context context) {
        if (candidates.isEmpty() || !(bound instanceof Expr.Literal) || !candidates.contains(written)) {
            return bound;
        }
        if (bound.type().kind() != TypeKind.UNKNOWN) {
            return unfoldable(bound);
        }
        context.resolver.whenReadAsText(bound, ConstantKeys::unfoldable);
        return bound;
    }

    private static Expr unfoldable(Expr constant) {
        return new Expr.Coalesce(List.of(constant, Exprs.nullOf(constant.type())), constant.type());
    }
}
