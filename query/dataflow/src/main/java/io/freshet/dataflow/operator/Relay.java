package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;

/** Passes on what it is given. It serves as a source, and as a union: d(A + B) = dA + dB. */
public final class Relay extends Operator {
    @Override
    public void accept(Chunk changes) {
        emit(changes);
    }
}
