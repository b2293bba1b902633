package io.freshet.expr.eval;

import io.freshet.core.row.Vector;

/** One compiled node of an expression. It never changes a vector that it didn't make. */
interface Kernel {
    Vector run(Batch batch);

    /** The rows to compute: the first {@code rows} of each column. */
    record Batch(Vector[] columns, int rows, Bindings bindings) {}
}
