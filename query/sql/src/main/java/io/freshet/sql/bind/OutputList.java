package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** A select list, as ORDER BY, GROUP BY and DISTINCT ON refer to it: by position, by name, or not at all. */
final class OutputList {
    private final Context context;
    private final Scope scope;
    private final List<Field> fields;
    private final List<Expr> unlisted = new ArrayList<>();

    /** The keys of grouping sets that have been given expressions of their own. */
    private final Map<Expression, Expr> separated = new HashMap<>();

    /** For the value of a constant key, the key that it stands for in ORDER BY and GROUPING. */
    private final Map<Expr, Expr> constantKeys = new HashMap<>();

    OutputList(Context context, Scope scope, List<Field> fields) {
        this.context = context;
        this.scope = scope;
        this.fields = new ArrayList<>(fields);
    }

    List<Field> fields() {
        return List.copyOf(fields);
    }

    /** The results, and then what else has been resolved, as PostgreSQL lists them. */
    List<Expr> entries() {
        return Lists.concat(Field.values(fields), unlisted);
    }

    List<Sort> order(List<OrderItem> items) {
        return Lists.map(
                items,
                item -> new Sort(
                        context.sortable(resolve(item.value(), "ORDER BY")), item.descending(), item.nullsFirst()));
    }

    /** A bare name means an input column if there is one, unlike in ORDER BY. */
    Expr groupKey(Expression key) {
        Expr own = separated.get(key);
        if (own != null) {
            return own;
        }
        return namesInput(key)
                ? context.comparable(new ExpressionBinder(context, scope).bind(key))
                : resolve(key, "GROUP BY");
    }

    private boolean namesInput(Expression key) {
        return key instanceof Expression.ColumnName(List<String> qualifier, String name)
                && qualifier.isEmpty()
                && Namespace.find(scope.names().fields(), name) != null;
    }

    /**
     * A key that a grouping set leaves out is NULL there, and so is whatever has the same expression. This gives a key an
     * expression of its own where that must not spread: if it simplifies to a constant, or if an earlier result that is also grouped by
     * has the same one. A key that is written out means the first such result.
     */
    OutputList separateKeys(Query.GroupBy groupBy, List<Query.Item> items) {
        if (groupBy.sets().size() == 1) {
            return this;
        }
        List<Expr> values = Field.values(fields);
        List<Expression> written = Lists.map(items, Query.Item::value);
        Map<Expression, Integer> places = new LinkedHashMap<>();
        List<Expression> hidden = new ArrayList<>();
        for (Expression key :
                groupBy.sets().stream().flatMap(List::stream).distinct().toList()) {
            int place = placeOfKey(key, written);
            if (place >= 0) {
                places.put(key, place);
            } else {
                hidden.add(key);
            }
        }
        Map<Expr, Integer> copies = new HashMap<>();
        for (int place : new TreeSet<>(places.values())) {
            fields.set(place, fields.get(place).with(ownExpression(context.comparable(values.get(place)), copies)));
        }
        places.forEach((key, place) -> separated.put(key, fields.get(place).value()));
        for (Expression key : hidden) {
            Expr value = context.comparable(new ExpressionBinder(context, scope).bind(key));
            separated.put(key, isConstant(value) ? hiddenConstant(value, copies) : value);
        }
        return this;
    }

    /** The result that a key names, numbers or repeats, or -1. Constants are folded, so only their text tells them apart. */
    private int placeOfKey(Expression key, List<Expression> written) {
        int place = namesInput(key) ? -1 : placeOf(key, "GROUP BY");
        if (place >= 0) {
            return place;
        }
        boolean hasStars = written.stream().anyMatch(Expression.Star.class::isInstance);
        Expr value = new ExpressionBinder(context, scope).bind(key);
        boolean constant = Exprs.columns(value).isEmpty();
        // The column of a full join's USING is not the COALESCE that it is bound to.
        boolean merged = namesInput(key) && value instanceof Expr.Coalesce;
        return !hasStars && (constant || merged)
                ? written.indexOf(key)
                : Lists.map(Field.values(fields), scope.level().unwritten::marked)
                        .indexOf(scope.level().unwritten.marked(value));
    }

    /** To PostgreSQL a subquery or a call that reads no column is a constant too, unless the function is volatile. */
    private boolean isConstant(Expr key) {
        return Simplified.isConstant(key)
                || (context.subqueries.needs(List.of(key), Rel.UNIT).isEmpty()
                        && !ColumnIds.uses(context.subqueries.unguarded(key), scope.level().volatileCalls));
    }

    /** Two spellings of a key that reads a column are one key, even if it simplifies to a constant. */
    private Expr hiddenConstant(Expr value, Map<Expr, Integer> copies) {
        return copies.containsKey(value) && !Exprs.columns(value).isEmpty()
                ? asKey(value)
                : ownExpression(value, copies);
    }

    private Expr ownExpression(Expr value, Map<Expr, Integer> copies) {
        int nth = copies.merge(value, 1, Integer::sum);
        boolean constant = isConstant(value);
        if (nth == 1 && !constant) {
            return value;
        }
        Expr own = new Expr.Coalesce(
                Lists.concat(List.of(value), Collections.nCopies(nth, Exprs.nullOf(value.type()))), value.type());
        if (constant) {
            constantKeys.putIfAbsent(value, own);
        }
        return own;
    }

    /** The key that an expression which is written out in ORDER BY or GROUPING stands for, or else the expression. */
    Expr asKey(Expr value) {
        return constantKeys.getOrDefault(value, value);
    }

    /** The result that an item names or numbers, or -1. */
    private int placeOf(Expression item, String clause) {
        return switch (item) {
            case Expression.ColumnName(List<String> qualifier, String name)
            when qualifier.isEmpty() -> named(name, clause);
            case Expression.Numeral(String digits) -> numbered(digits, clause);
            case Expression.Text _, Expression.Null _, Expression.Truth _ -> throw notAnInteger(clause);
            default -> -1;
        };
    }

    Expr resolve(Expression item, String clause) {
        int place = placeOf(item, clause);
        if (place < 0) {
            unlisted.add(asKey(context.comparable(new ExpressionBinder(context, scope).bind(item))));
            return unlisted.getLast();
        }
        Field field = fields.get(place);
        fields.set(place, field.with(context.comparable(field.value())));
        return fields.get(place).value();
    }

    private int named(String name, String clause) {
        int found = -1;
        for (int i = 0; i < fields.size(); i++) {
            if (!fields.get(i).name().equals(name)) {
                continue;
            }
            if (found < 0) {
                found = i;
            } else if (!fields.get(found).value().equals(fields.get(i).value())) {
                throw new SqlException(SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous");
            }
        }
        return found;
    }

    private int numbered(String digits, String clause) {
        if (!(Resolver.number(digits) instanceof Expr.Literal(Datum value, SqlType type))
                || !type.equals(SqlType.INT4)) {
            throw notAnInteger(clause);
        }
        if (value.word() < 1 || value.word() > fields.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE, clause + " position " + digits + " is not in select list");
        }
        return (int) value.word() - 1;
    }

    private static SqlException notAnInteger(String clause) {
        return new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
    }
}
