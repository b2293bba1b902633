package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.Datum;

/** Inserts fixed rows in the first step, and never changes again. */
public final class ConstantOperator extends DeferringOperator {
    private final Layout layout;
    private RowBatch pending;

    public ConstantOperator(Op.Constant constant, StateStore store) {
        RowBatch.Builder rows = RowBatch.builder();
        constant.rows().forEach(row -> rows.add(1, Datum.toRow(row)));
        this.pending = rows.build();
        this.layout = Layout.whole(constant.types().size());
        store.keep(tape -> pending = tape.flag(pending.isEmpty()) ? RowBatch.EMPTY : pending);
    }

    @Override
    public void accept(Chunk changes) {
        emit(changes);
    }

    @Override
    public void flush() {
        if (!pending.isEmpty()) {
            layout.decode(pending, this::accept);
            pending = RowBatch.EMPTY;
        }
    }
}
