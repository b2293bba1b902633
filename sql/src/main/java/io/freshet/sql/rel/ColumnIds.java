package io.freshet.sql.rel;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Draws the identities of one statement's columns. */
public final class ColumnIds {
    /** Every operator holds sets of identities, so their number bounds the memory that binding takes. */
    private static final int MAX_COLUMNS = 50_000;

    private int next;

    public Column fresh(SqlType type) {
        if (next == MAX_COLUMNS) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement's tables and subqueries have more than " + MAX_COLUMNS + " columns in all");
        }
        return new Column(next++, type);
    }

    public List<Column> fresh(List<SqlType> types) {
        return types.stream().map(this::fresh).toList();
    }

    /** A fresh column for each value, of that value's type. */
    public List<Column> freshFor(List<? extends Expr> values) {
        return values.stream().map(value -> fresh(value.type())).toList();
    }

    /** The identities of the columns that these expressions read. */
    public static BitSet usedBy(Collection<? extends Expr> expressions) {
        BitSet used = new BitSet();
        for (Expr expression : expressions) {
            Exprs.forEach(expression, node -> {
                if (node instanceof Column column) {
                    used.set(column.index());
                }
            });
        }
        return used;
    }

    public static boolean uses(Expr expression, BitSet columns) {
        return Exprs.anyMatch(expression, node -> node instanceof Column column && columns.get(column.index()));
    }
}
