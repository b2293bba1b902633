package io.freshet.expr.eval;

import io.freshet.core.row.Vector;

/** The message of an ERROR as text, and NULL for any other value. */
record ErrorOfKernel(Operand operand) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector values = operand.run(batch);
        Vector out = new Vector(batch.rows());
        for (int row = 0; row < out.size(); row++) {
            if (values.isError(row)) {
                out.setText(row, values.error(row).message());
            } else {
                out.setNull(row);
            }
        }
        return out;
    }
}
