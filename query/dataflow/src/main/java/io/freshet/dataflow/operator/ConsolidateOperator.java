package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.state.Tally;
import java.util.function.Consumer;

/**
 * Passes on a step's changes with equal rows summed. Between stacked views it keeps the work from doubling at each
 * level that reads its input twice, and the call stack from growing with the depth.
 */
public final class ConsolidateOperator extends DeferringOperator {
    private final Packing packing;
    private final Tally tally;
    private final Layout layout;
    private final Consumer<Chunk> target;
    private final RowBuilder row = new RowBuilder();

    public ConsolidateOperator(Columns columns, Workspace workspace) {
        this.packing = new Packing(columns.input());
        this.tally = workspace.store().tally();
        this.layout = new Layout(columns.width(), columns.input());
        this.target = workspace.checked(this::emit);
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            PackedRows rows = packing.pack(changes, scratch);
            for (int i = 0; i < changes.size(); i++) {
                tally.add(rows.data(), rows.start(i), rows.length(i), rows.hash(i), changes.diffs()[i]);
            }
        }
    }

    @Override
    public void flush() {
        try (Scratch scratch = Scratch.take()) {
            ChunkWriter output = scratch.writer(layout, target);
            for (long diff = tally.take(row); diff != 0; diff = tally.take(row)) {
                output.addRow(diff).addEncoded(row.data(), 0, row.length());
            }
            output.flush();
        }
    }
}
