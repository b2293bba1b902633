package io.freshet.dataflow.operator;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import java.util.stream.IntStream;

/** Hands rows to the views that they belong to. A row that holds an ERROR becomes that error. */
public final class OutputOperator extends Operator {
    private final int width;
    private final boolean isNet;
    private final Sieve sieve;
    private final Packing packing;
    private final Recipients recipients;
    private final Results results;

    /** {@code isNet} says that no row comes twice in a step. */
    public OutputOperator(Op.Output output, boolean isNet, Columns columns, Workspace workspace) {
        this.width = output.width();
        this.isNet = isNet;
        this.sieve = new Sieve(columns.input());
        this.packing = new Packing(IntStream.range(0, width).toArray(), 0);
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
            PackedRows rows = packing.pack(chunk, scratch);
            for (int row = 0; row < chunk.size(); row++) {
                int[] views = recipients.of(chunk, row);
                long diff = chunk.diffs()[row];
                if (!failed || !results.raiseFirstError(views, columns, row, diff)) {
                    for (int view : views) {
                        results.addRow(view, rows.data(), rows.start(row), rows.length(row), diff, isNet);
                    }
                }
            }
        }
    }
}
