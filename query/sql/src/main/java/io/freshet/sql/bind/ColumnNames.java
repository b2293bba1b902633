package io.freshet.sql.bind;

import io.freshet.expr.SqlType;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.TypeName;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's choice of a name for a result column that has no alias. */
final class ColumnNames {
    static final String NAMELESS = "?column?";

    private final Map<Query, String> subqueries = new HashMap<>();

    /** Notes the name of a scalar subquery's column, which only binding it reveals. */
    void record(Query subquery, String name) {
        subqueries.put(subquery, name);
    }

    String of(Expression expression) {
        String own = ownName(expression);
        if (own != null) {
            return own;
        }
        return switch (expression) {
            case Expression.Case _ -> "case";
            case Expression.Subscript subscript -> of(subscript.array());
            case Expression.Slice slice -> of(slice.array());

            case Expression.Cast(Expression _, TypeName type) ->
                SqlType.isNamed(type.name())
                        ? SqlType.named(type.name(), type.modifiers()).kind().catalogName()
                        : type.lastName();
            case Expression.Collate collate -> of(collate.operand());
            default -> NAMELESS;
        };
    }

    /** A name that survives a cast or a CASE's ELSE. */
    private @Nullable String ownName(Expression expression) {
        return switch (expression) {
            case Expression.ColumnName column -> column.name();
            case Expression.Call call -> call.function().name();
            case Expression.FieldOf field -> field.name();
            case Expression.Exists _ -> "exists";
            case Expression.Array _, Expression.ArrayOf _ -> "array";
            case Expression.Subquery(Query query) -> subqueries.get(query);
            case Expression.Cast cast -> ownName(cast.operand());
            case Expression.Collate collate -> ownName(collate.operand());
            case Expression.Subscript subscript -> ownName(subscript.array());
            case Expression.Slice slice -> ownName(slice.array());
            case Expression.Case choice when choice.otherwise() != null -> ownName(choice.otherwise());
            default -> null;
        };
    }
}
