package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.state.Counts;
import io.freshet.dataflow.state.RowIndex;
import io.freshet.dataflow.state.StateStore;
import java.util.function.Consumer;

/** Makes a join's output from the rows of a chunk on one side and the stored rows of the other. */
final class Matches {
    /**
     * How one side's stored rows are joined to the other's changes.
     *
     * @param layout where the stored rows go in the output
     * @param probeOffset where the chunk's columns go
     */
    record Side(RowIndex index, int storedColumns, Layout layout, int probeOffset, Consumer<Chunk> target) {}

    private final RowIndex index;
    private final int storedColumns;
    private final ChunkWriter writer;
    private final int[] probeRows;

    /** It uses the scratch's writer and entries. */
    Matches(Side side, Chunk probe, Scratch scratch) {
        this.index = side.index;
        this.storedColumns = side.storedColumns;
        this.probeRows = scratch.entries;
        this.writer = scratch.writer(side.layout, output -> {
            probe.gatherInto(output.columns(), side.probeOffset, scratch.entries, output.size());
            side.target.accept(output);
        });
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
