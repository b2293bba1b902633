package io.freshet.gateway.query;

import io.freshet.expr.eval.Bindings;
import io.freshet.plan.TableDef;

/** One execution's read of a table, wherever it is answered. */
record TableRead(Input.Table input, Bindings bindings) {
    private static final long LEAST_BYTES = 1024;

    TableDef table() {
        return input.scan().table();
    }

    ReplicaScan at(long position) {
        return new ReplicaScan(input, bindings, position);
    }

    /** About the memory that it takes to remember it. */
    long byteSize() {
        return LEAST_BYTES + Constants.encode(bindings).length;
    }
}
