package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Expr;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Padding;
import io.freshet.source.Weights;
import java.util.List;

/** A compiled WHERE clause. */
final class RowFilter {
    private final RowExpressions condition;

    private final Padding padding;
    private final long byteSize;

    RowFilter(Expr where, Padding padding) {
        this.padding = padding;
        this.condition = new RowExpressions(List.of(where));
        this.byteSize = Weights.of(where);
    }

    long byteSize() {
        return byteSize;
    }

    /** The rows for which the condition is true. If it fails on one, so does the statement. */
    RowBatch apply(RowBatch rows, Bindings bindings) {
        Vector verdicts = condition.evaluate(rows, bindings)[0];
        RowBatch.Builder kept = RowBatch.builder();
        RowBatch.Cursor cursor = rows.cursor();
        for (int row = 0; cursor.next(); row++) {
            if (verdicts.isError(row)) {
                throw verdicts.error(row).toException();
            }
            if (Evaluator.isTrue(verdicts, row)) {
                kept.add(cursor);
            }
        }
        return kept.build();
    }

    /** Whether the row would matter to the statement: it passes, or makes the condition fail. */
    boolean mayMatch(Slice row, Bindings bindings) {
        RowBatch one = RowBatch.builder()
                .add(1, row.data(), row.offset(), row.length())
                .build();
        Vector verdict = condition.evaluate(padding.apply(one), bindings)[0];
        return verdict.isError(0) || Evaluator.isTrue(verdict, 0);
    }
}
