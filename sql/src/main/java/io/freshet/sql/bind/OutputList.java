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
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A select list, as ORDER BY, GROUP BY and DISTINCT ON refer to it: by position, by name, or not at all. */
final class OutputList {
    private final Context context;
    private final Scope scope;
    private final List<Field> fields;

    OutputList(Context context, Scope scope, List<Field> fields) {
        this.context = context;
        this.scope = scope;
        this.fields = new ArrayList<>(fields);
    }

    List<Field> fields() {
        return List.copyOf(fields);
    }

    List<Sort> order(List<OrderItem> items) {
        return Lists.map(
                items,
                item -> new Sort(
                        context.sortable(resolve(item.value(), "ORDER BY")), item.descending(), item.nullsFirst()));
    }

    /** A bare name means an input column if there is one, unlike in ORDER BY. */
    Expr groupKey(Expression key) {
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
     * Results that have one expression are different grouping columns if each is grouped by, so a grouping set may hold
     * one without the other. This gives each but the first an expression of its own. A key that is written out means the first.
     */
    OutputList separateTwins(Query.GroupBy groupBy) {
        List<Expr> values = Field.values(fields);
        if (groupBy.sets().size() == 1 || Set.copyOf(values).size() == values.size()) {
            return this;
        }
        BitSet grouped = new BitSet();
        groupBy.sets().stream()
                .flatMap(List::stream)
                .distinct()
                .mapToInt(key -> {
                    int place = namesInput(key) ? -1 : placeOf(key, "GROUP BY");
                    return place >= 0 ? place : values.indexOf(new ExpressionBinder(context, scope).bind(key));
                })
                .filter(place -> place >= 0)
                .forEach(grouped::set);
        Map<Expr, Integer> copies = new HashMap<>();
        grouped.stream().forEach(place -> {
            int nth = copies.merge(values.get(place), 1, Integer::sum);
            if (nth > 1) {
                Expr value = context.comparable(values.get(place));
                List<Expr> padded = Lists.concat(List.of(value), Collections.nCopies(nth, Exprs.nullOf(value.type())));
                fields.set(place, fields.get(place).with(new Expr.Coalesce(padded, value.type())));
            }
        });
        return this;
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
            return context.comparable(new ExpressionBinder(context, scope).bind(item));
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
