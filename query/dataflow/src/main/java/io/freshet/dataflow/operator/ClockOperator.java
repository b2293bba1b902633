package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.value.Times;

/** A relation of one row, the time. A tick is an update of that row. */
public final class ClockOperator extends Operator {
    private final ChunkWriter output = new ChunkWriter(Layout.whole(1), this::accept);
    private boolean started;
    private long time;

    public ClockOperator(StateStore store) {
        store.keep(tape -> {
            started = tape.flag(started);
            time = tape.word(time);
        });
    }

    public void set(long microsSince1970) {
        long next = microsSince1970 + Times.UNIX_EPOCH;
        if (started && next == time) {
            return;
        }
        if (started) {
            output.addRow(-1).addWord(time);
        }
        output.addRow(1).addWord(next);
        started = true;
        time = next;
        output.flush();
    }

    @Override
    public void accept(Chunk changes) {
        emit(changes);
    }
}
