package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.Lists;
import java.util.List;

/** A RETURNING list, which may be empty. */
record Returned(List<Field> fields) {
    static Returned bind(List<Query.Item> items, Scope scope, Context context) {
        List<Field> fields =
                scope.level().within(Clause.RETURNING, () -> new ExpressionBinder(context, scope).fields(items));
        if (Field.values(fields).stream().anyMatch(context.subqueries::occurIn)) {
            throw SqlException.unsupported("a subquery in RETURNING");
        }
        return new Returned(Lists.map(fields, field -> field.with(context.resolver.settle(field.value()))));
    }

    Write of(Write write, RowInputs inputs) {
        return fields.isEmpty() ? write : new Write.Returning(write, Lists.map(Field.values(fields), inputs::atSource));
    }

    List<ColumnDef> columns() {
        return Lists.map(fields, Field::toColumn);
    }
}
