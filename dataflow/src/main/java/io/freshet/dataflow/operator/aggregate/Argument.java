package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** An accumulator with its column. While a group has an ERROR in that column, its result is the least such error. */
final class Argument {
    private final int column;
    private final Accumulator accumulator;
    private final SortedBag errors;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();
    private final RowBuilder encoded = new RowBuilder();
    private boolean everFailed;

    Argument(int column, Accumulator accumulator, StateStore store) {
        this.column = column;
        this.accumulator = accumulator;
        this.errors = store.sortedBag();
        this.cursor = errors.cursor();
    }

    void add(int[] groups, Chunk chunk) {
        Vector values = chunk.vector(column);
        accumulator.add(groups, values, chunk.diffs(), chunk.size());
        for (int row = 0; row < chunk.size(); row++) {
            if (values.isError(row)) {
                encoded.clear().add(values, row);
                TreeKeys.appendRow(TreeKeys.start(key, groups[row]), encoded.data(), 0, encoded.length());
                errors.add(key, chunk.diffs()[row]);
                everFailed = true;
            }
        }
    }

    void appendResult(int group, Fold fold, RowBuilder out) {
        if (everFailed && TreeKeys.seekFirst(cursor, group, key)) {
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
