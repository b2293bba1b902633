package io.freshet.sql.bound;

import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Expression;
import java.util.List;
import java.util.Optional;

/**
 * The relations and functions that the caller computes itself. One-off statements may use them, but views may not. A
 * name written without a schema is looked up in {@code pg_catalog}.
 */
public interface SystemObjects {
    SystemObjects NONE = new SystemObjects() {};

    /** The columns of a relation such as {@code freshet.views}. It is read by a {@code Plan.SystemScan}. */
    default Optional<List<ColumnDef>> relation(String schema, String name) {
        return Optional.empty();
    }

    /** A function for FROM, such as {@code freshet.changes}. It is read by a {@code Plan.SystemScan}. */
    default Optional<TableFunction> tableFunction(String schema, String name, int arguments) {
        return Optional.empty();
    }

    /**
     * A function whose value the session knows, such as {@code version} or {@code current_setting}. Keywords such as
     * {@code current_user} are functions without arguments. Each use becomes a {@link SessionCall}.
     */
    default Optional<SessionFunction> function(String schema, String name, int arguments) {
        return Optional.empty();
    }

    /**
     * A function that stands for an expression, in which {@code $1} is its first argument. A cast to a type such as
     * {@code regclass} is looked up as {@code text::regclass} or {@code oid::regclass}, by the type of its operand.
     */
    default Optional<Expression> macro(String name, int arguments) {
        return Optional.empty();
    }

    record TableFunction(List<SqlType> parameters, List<ColumnDef> columns) {}

    record SessionFunction(List<SqlType> parameters, SqlType result) {}
}
