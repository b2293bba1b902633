package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.state.Tally;

/**
 * Passes on a step's changes with equal rows summed. Between stacked views it keeps the work from doubling at each
 * level that reads its input twice, and the call stack from growing with the depth.
 */
public final class ConsolidateOperator extends HoldingOperator {
    private final PackedRows rows;
    private final Tally tally;
    private final ChunkWriter output;
    private final RowBuilder row = new RowBuilder();

    public ConsolidateOperator(Columns columns, Workspace workspace) {
        this.rows = new PackedRows(columns.input());
        this.tally = workspace.store().tally();
        this.output = workspace.writer(new Layout(columns.width(), columns.input()), this::emit);
    }

    @Override
    public void accept(Chunk changes) {
        rows.pack(changes);
        for (int i = 0; i < changes.size(); i++) {
            tally.add(rows.data(), rows.start(i), rows.length(i), rows.hash(i), changes.diffs()[i]);
        }
    }

    @Override
    public void flush() {
        for (long diff = tally.take(row); diff != 0; diff = tally.take(row)) {
            output.addRow(diff).addEncoded(row.data(), 0, row.length());
        }
        output.flush();
    }
}
