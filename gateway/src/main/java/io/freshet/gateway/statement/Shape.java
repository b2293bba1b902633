package io.freshet.gateway.statement;

import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client is told of a statement.
 *
 * @param columns null if it gives no rows
 */
public record Shape(List<SqlType> parameters, @Nullable List<ColumnDef> columns) {
    public static final Shape NOTHING = new Shape(List.of(), null);
}
