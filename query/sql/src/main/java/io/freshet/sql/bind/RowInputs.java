package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.Serial;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a write's expressions for the source, which has only the table's row and parameters. When the write is run
 * for each row of a query, everything else becomes a result of that query, and so a parameter of the write.
 */
final class RowInputs {
    private final List<Column> row;
    private final boolean perRow;
    private final List<Expr> supplied = new ArrayList<>();

    /** The row is the table's columns, and for ON CONFLICT then those of {@code excluded}. */
    RowInputs(List<Column> row, boolean perRow) {
        this.row = row;
        this.perRow = perRow;
    }

    /** A value that is computed before the write, from the row as the query saw it. */
    Expr before(Expr value) {
        if (!perRow || Serial.isDefault(value)) {
            return atSource(value);
        }
        supplied.add(value);
        return new Expr.Param(supplied.size() - 1, value.type());
    }

    /** A value that the source computes from the row that it finds or leaves. */
    Expr atSource(Expr value) {
        return Exprs.transform(value, node -> switch (node) {
            case Column column when row.contains(column) -> new Column(row.indexOf(column), column.type());
            case Column _, Expr.Param _ when perRow -> before(node);
            default -> node;
        });
    }

    /** What the query must give, in the order of the write's parameters. */
    List<Field> supplied() {
        return Lists.map(supplied, value -> new Field("", value));
    }
}
