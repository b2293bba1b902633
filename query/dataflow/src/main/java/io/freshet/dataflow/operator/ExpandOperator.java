package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Column;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import java.util.Arrays;
import java.util.stream.IntStream;

/** d(expand(A)) = expand(dA): a changed row comes out once for each place in its arrays. */
public final class ExpandOperator extends Operator {
    private final int[] arrays;
    private final Sieve sieve;
    private final ChunkWriter output;
    private final int[] inputRows = new int[Chunk.CAPACITY];

    // For each array of the current row, where its next element starts and where its last one ends.
    private final int[] next;
    private final int[] ends;

    private Chunk input = new Chunk(0, new long[0], new Column[0]);

    public ExpandOperator(Op.Expand expand, Columns columns, Workspace workspace) {
        this.arrays = Columns.toArray(expand.arrays());
        this.sieve = new Sieve(columns.input());
        this.next = new int[arrays.length];
        this.ends = new int[arrays.length];
        int[] added = IntStream.range(columns.width() - arrays.length - 1, columns.width())
                .toArray();
        this.output = workspace.writer(new Layout(columns.width(), added), rows -> {
            input.gatherInto(rows.columns(), 0, inputRows, rows.size());
            emit(rows);
        });
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            input = sieve.apply(changes, scratch);
            Vector[] values = new Vector[arrays.length];
            Arrays.setAll(values, i -> input.vector(arrays[i]));
            for (int row = 0; row < input.size(); row++) {
                expand(values, row);
            }
            output.flush();
        }
    }

    private void expand(Vector[] values, int row) {
        boolean more = false;
        for (int i = 0; i < values.length; i++) {
            next[i] = values[i].isNull(row) ? 0 : values[i].offset(row);
            ends[i] = values[i].isNull(row) ? 0 : next[i] + values[i].length(row);
            more |= next[i] < ends[i];
        }
        for (long place = 1; more; place++) {
            RowBuilder out = output.addRow(input.diffs()[row]);
            inputRows[output.lastRow()] = row;
            more = false;
            for (int i = 0; i < values.length; i++) {
                more |= appendElement(values[i].heap(), i, out);
            }
            out.addWord(place);
        }
    }

    /** Appends an array's next element, or NULL, and says whether it has more. */
    private boolean appendElement(byte[] heap, int array, RowBuilder out) {
        int start = next[array];
        if (start == ends[array]) {
            out.addNull();
            return false;
        }
        next[array] = RowFormat.skip(heap, start);
        out.addEncoded(heap, start, next[array] - start);
        return next[array] < ends[array];
    }
}
