package io.freshet.expr.eval;

import io.freshet.core.row.Vector;

/** One compiled node of an expression. It never changes a vector that it didn't make. */
interface Kernel {
    Vector run(Batch batch);

    /** The rows to compute: the first {@code rows} of each column. */
    record Batch(Vector[] columns, int rows, Bindings bindings) {}

    /**
     * A node's input. One that reads no column is computed for a single row, and its mask is 0 rather than -1, so
     * {@code row & mask} finds a row's value either way, without a branch.
     */
    record Operand(Kernel kernel, int mask) {
        Vector run(Batch batch) {
            return kernel.run(mask != 0 ? batch : new Batch(batch.columns(), 1, batch.bindings()));
        }
    }
}
