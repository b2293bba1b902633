package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.Results;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** An accumulator with its columns. While a group has an ERROR in them, its result is the least such error. */
final class Argument {
    private final KeyedTable table;
    private final int[] columns;
    private final Accumulator accumulator;
    private final SortedBag errors;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();
    private final RowBuilder encoded = new RowBuilder();
    private boolean everFailed;

    Argument(KeyedTable table, int[] columns, Accumulator accumulator, StateStore store) {
        this.table = table;
        this.columns = columns;
        this.accumulator = accumulator;
        this.errors = store.sortedBag();
        this.cursor = errors.cursor();
        store.keep(tape -> everFailed = tape.flag(everFailed));
    }

    /** The first of the inputs that has an ERROR in this row, or -1. */
    static int firstError(Vector[] inputs, int row) {
        for (int i = 0; i < inputs.length; i++) {
            if (inputs[i].isError(row)) {
                return i;
            }
        }
        return -1;
    }

    void add(int[] groups, Chunk chunk) {
        Vector[] inputs = new Vector[columns.length];
        boolean failed = false;
        for (int i = 0; i < inputs.length; i++) {
            inputs[i] = chunk.vector(columns[i]);
            failed |= Results.hasError(inputs[i], chunk.size());
        }
        accumulator.add(groups, inputs, chunk.diffs(), chunk.size());
        for (int row = 0; failed && row < chunk.size(); row++) {
            int input = firstError(inputs, row);
            if (input >= 0 && !inputs[0].isNull(row)) {
                encoded.clear().add(inputs[input], row);
                TreeKeys.appendRow(TreeKeys.start(key, table.id(groups[row])), encoded.data(), 0, encoded.length());
                errors.add(key, chunk.diffs()[row]);
                everFailed = true;
            }
        }
    }

    void appendResult(int group, Fold fold, RowBuilder out) {
        if (everFailed && TreeKeys.seekFirst(cursor, table.id(group), key)) {
            cursor.copyKey(key);
            out.addEncoded(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key));
        } else {
            accumulator.appendResult(group, fold, out);
        }
    }

    void release(int group) {
        accumulator.release(group);
    }
}
