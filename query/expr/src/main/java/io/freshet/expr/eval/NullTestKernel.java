package io.freshet.expr.eval;

import io.freshet.core.row.Vector;

/** IS NULL. */
record NullTestKernel(Operand operand) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector values = operand.run(batch);
        Vector out = new Vector(batch.rows());
        for (int row = 0; row < out.size(); row++) {
            if (values.isError(row)) {
                out.set(row, values, row);
            } else {
                out.setWord(row, values.isNull(row) ? 1 : 0);
            }
        }
        return out;
    }
}
