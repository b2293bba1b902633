package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Expression;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Listens for one column of a table while a text is bound. The bodies of the functions that it calls don't count. */
final class NamedColumn implements Transcript {
    private final Context context;
    private final BoundText text;
    private final TableDef table;
    private final String name;

    /** The column, in each scan of its table. */
    private final Set<Expr> values = new HashSet<>();

    private boolean isFound;

    NamedColumn(Context context, TableDef table, String name) {
        this.context = context;
        this.text = context.text;
        this.table = table;
        this.name = name;
        context.transcript = this;
    }

    boolean isFound() {
        return isFound;
    }

    @Override
    public void table(TableDef scanned, List<Field> fields) {
        if (scanned.id() == table.id() && context.text.equals(text)) {
            fields.stream().filter(field -> field.name().equals(name)).forEach(field -> values.add(field.value()));
        }
    }

    @Override
    public void joinedOn(Expr column) {
        isFound |= values.contains(column);
    }

    @Override
    public void column(Expression.ColumnName column, Scope scope, Expr value) {
        isFound |= values.contains(value);
    }

    @Override
    public void star(Expression.Star star, Scope scope, boolean isInSelectList) {
        List<Field> fields = star.qualifier().isEmpty()
                ? scope.names().fields()
                : scope.range(star.qualifier()).fields();
        isFound |= Field.values(fields).stream().anyMatch(values::contains);
    }
}
