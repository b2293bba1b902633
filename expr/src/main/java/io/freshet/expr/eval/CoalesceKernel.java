package io.freshet.expr.eval;

import io.freshet.core.row.Vector;
import java.util.List;

/** COALESCE, which stops as soon as no row is NULL. */
record CoalesceKernel(List<Operand> operands) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector out = new Vector(batch.rows());
        boolean anyNull = true;
        for (int i = 0; i < operands.size() && anyNull; i++) {
            Vector values = operands.get(i).run(batch);
            int mask = operands.get(i).mask();
            anyNull = false;
            for (int row = 0; row < out.size(); row++) {
                if (out.isNull(row)) {
                    out.set(row, values, row & mask);
                    anyNull |= out.isNull(row);
                }
            }
        }
        return out;
    }
}
