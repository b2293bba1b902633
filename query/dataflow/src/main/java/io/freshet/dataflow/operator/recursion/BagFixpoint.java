package io.freshet.dataflow.operator.recursion;

import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Workspace;
import java.util.stream.IntStream;

/** UNION ALL: dR(0) = d(base), and dR(n + 1) = d(step(R(n))). */
final class BagFixpoint extends FixpointOperator {
    private final Packing packing;

    BagFixpoint(Op.Fixpoint fixpoint, Workspace workspace) {
        super(fixpoint, workspace);
        this.packing = new Packing(IntStream.range(0, width).toArray(), 0);
    }

    @Override
    void arrive(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            PackedRows rows = packing.pack(changes, scratch);
            for (int row = 0; row < changes.size(); row++) {
                int round = (int) changes.vector(width).word(row);
                schedule(round, rows.data(), rows.start(row), rows.length(row), changes.diffs()[row]);
            }
        }
    }

    @Override
    void settle(long round, byte[] row, int offset, int length, long count) {
        output.addRow(count).addEncoded(row, offset, length).addWord(round);
    }
}
