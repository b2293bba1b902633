package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Column;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.state.Counts;
import io.freshet.dataflow.state.RowIndex;
import io.freshet.dataflow.state.StateStore;
import java.util.function.Consumer;

/** Makes a join's output from the rows of a chunk on one side and the stored rows of the other. */
final class Matches {
    private final RowIndex index;
    private final int storedColumns;

    private final ChunkWriter writer;
    private final int[] probeRows = new int[Chunk.CAPACITY];
    private Chunk probe = new Chunk(0, new long[0], new Column[0]);

    /**
     * @param layout where the stored rows go in the output
     * @param probeOffset where the chunk's columns go
     */
    Matches(IndexOperator stored, Layout layout, int probeOffset, Workspace workspace, Consumer<Chunk> target) {
        this.index = stored.rows();
        this.storedColumns = stored.storedColumns();

        this.writer = workspace.writer(layout, output -> {
            probe.gatherInto(output.columns(), probeOffset, probeRows, output.size());
            target.accept(output);
        });
    }

    void begin(Chunk chunk) {
        probe = chunk;
    }

    /** Joins a row to every entry from {@code first} on, and with {@code pair} the row after it too. */
    void addAll(int first, int row, long diff, boolean pair) {
        for (int entry = first; entry != StateStore.NONE; entry = index.next(entry)) {
            long product = Counts.multiply(diff, index.count(entry));
            index.appendRow(entry, start(row, product));
            if (pair) {
                index.appendRow(entry, start(row + 1, -product));
            }
        }
    }

    /** Adds a row with NULLs for the stored side. */
    void addPadded(int row, long diff) {
        RowBuilder padding = start(row, diff);
        for (int i = 0; i < storedColumns; i++) {
            padding.addNull();
        }
    }

    void finish() {
        writer.flush();
    }

    private RowBuilder start(int row, long diff) {
        RowBuilder values = writer.addRow(diff);
        probeRows[writer.lastRow()] = row;
        return values;
    }
}
