package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import java.util.BitSet;
import java.util.List;

/** Expressions over encoded rows. Only the columns that they read are decoded. */
final class RowExpressions {
    private final Evaluator[] evaluators;
    private final BitSet columnsRead = new BitSet();

    RowExpressions(List<Expr> expressions) {
        evaluators = expressions.stream().map(Evaluator::compile).toArray(Evaluator[]::new);
        expressions.forEach(expression -> columnsRead.or(Exprs.columns(expression)));
    }

    /** One vector for each expression, with a value for each row. */
    Vector[] evaluate(RowBatch rows, Bindings bindings) {
        Vector[] columns = decode(rows);
        Vector[] results = new Vector[evaluators.length];
        for (int i = 0; i < results.length; i++) {
            results[i] = evaluators[i].evaluate(columns, rows.size(), bindings);
        }
        return results;
    }

    private Vector[] decode(RowBatch rows) {
        Vector[] columns = new Vector[columnsRead.length()];
        for (int column = columnsRead.nextSetBit(0); column >= 0; column = columnsRead.nextSetBit(column + 1)) {
            columns[column] = Vector.over(rows.data(), rows.size());
        }
        RowBatch.Cursor cursor = rows.cursor();
        for (int row = 0; columns.length > 0 && cursor.next(); row++) {
            int at = cursor.offset();
            for (Vector column : columns) {
                at = column == null ? RowFormat.skip(rows.data(), at) : column.setEncoded(row, rows.data(), at);
            }
        }
        return columns;
    }
}
