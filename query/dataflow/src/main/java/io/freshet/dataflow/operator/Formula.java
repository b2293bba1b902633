package io.freshet.dataflow.operator;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Column;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;

/** An expression compiled to run on chunks, gathering only the columns that it reads. */
final class Formula {
    private final Expr expr;
    private final Evaluator evaluator;
    private final int[] reads;

    Formula(Expr expr) {
        this.expr = expr;
        this.evaluator = Evaluator.compile(expr);
        this.reads = Exprs.columns(expr).stream().toArray();
    }

    Column apply(Chunk chunk) {
        return expr instanceof Expr.Column column ? chunk.column(column.index()) : Column.of(evaluate(chunk));
    }

    Vector evaluate(Chunk chunk) {
        Vector[] inputs = new Vector[chunk.columns().length];
        for (int column : reads) {
            inputs[column] = chunk.vector(column);
        }
        return evaluator.evaluate(inputs, chunk.size());
    }
}
