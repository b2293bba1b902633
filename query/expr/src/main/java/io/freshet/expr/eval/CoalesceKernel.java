package io.freshet.expr.eval;

import io.freshet.core.row.Vector;
import java.util.List;

/** COALESCE. Each operand is computed only for the rows that are still NULL. */
record CoalesceKernel(List<Operand> operands) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector out = new Vector(batch.rows());
        int[] open = batch.all();
        int count = open.length;
        for (int i = 0; i < operands.size() && count > 0; i++) {
            CaseKernel.fill(out, operands.get(i), batch, open, count);
            int left = 0;
            for (int at = 0; at < count; at++) {
                open[left] = open[at];
                left += out.isNull(open[at]) ? 1 : 0;
            }
            count = left;
        }
        return out;
    }
}
