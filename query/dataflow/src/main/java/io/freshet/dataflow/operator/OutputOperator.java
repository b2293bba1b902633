package io.freshet.dataflow.operator;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;

/** Hands rows to the views that they belong to. A row that holds an ERROR becomes that error. */
public final class OutputOperator extends Operator {
    private final int width;
    private final Sieve sieve;
    private final Recipients recipients;
    private final Results results;

    public OutputOperator(Op.Output output, Columns columns, Workspace workspace) {
        this.width = output.width();
        this.sieve = new Sieve(columns.input());
        this.recipients = new Recipients(output.audience());
        this.results = workspace.results();
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            Vector[] columns = new Vector[width];
            boolean failed = false;
            for (int i = 0; i < width; i++) {
                columns[i] = chunk.vector(i);
                failed |= !results.keepsErrors() && Results.hasError(columns[i], chunk.size());
            }
            for (int row = 0; row < chunk.size(); row++) {
                int[] views = recipients.of(chunk, row);
                long diff = chunk.diffs()[row];
                if (!failed || !results.raiseFirstError(views, columns, row, diff)) {
                    results.addRow(views, columns, row, diff);
                }
            }
        }
    }
}
