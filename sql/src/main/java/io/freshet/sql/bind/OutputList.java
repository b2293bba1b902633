package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.List;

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
        if (key instanceof Expression.ColumnName(List<String> qualifier, String name)
                && qualifier.isEmpty()
                && Namespace.find(scope.names().fields(), name) != null) {
            return context.comparable(scope.column(qualifier, name));
        }
        return resolve(key, "GROUP BY");
    }

    Expr resolve(Expression item, String clause) {
        int place = switch (item) {
            case Expression.ColumnName(List<String> qualifier, String name)
            when qualifier.isEmpty() -> named(name, clause);
            case Expression.Numeral(String digits) -> numbered(digits, clause);
            case Expression.Text _, Expression.Null _, Expression.Truth _ -> throw notAnInteger(clause);
            default -> -1;
        };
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
