package io.freshet.expr.eval;

import io.freshet.core.row.Vector;
import java.util.List;

/**
 * CASE. Each condition and branch is computed only for the rows that reach it.
 *
 * @param operands each condition followed by its result, and then the ELSE
 */
record CaseKernel(List<Operand> operands) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector out = new Vector(batch.rows());
        int[] open = batch.all();
        int[] taken = new int[open.length];
        int count = open.length;
        for (int i = 0; i < operands.size() - 1 && count > 0; i += 2) {
            Vector verdicts = operands.get(i).run(batch.only(open, count));
            int mask = operands.get(i).mask();
            int left = 0;
            int chosen = 0;
            for (int at = 0; at < count; at++) {
                if (Evaluator.isTrue(verdicts, at & mask)) {
                    taken[chosen++] = open[at];
                } else if (verdicts.isError(at & mask)) {
                    out.set(open[at], verdicts, at & mask);
                } else {
                    open[left++] = open[at];
                }
            }
            count = left;
            fill(out, operands.get(i + 1), batch, taken, chosen);
        }
        fill(out, operands.getLast(), batch, open, count);
        return out;
    }

    /** Gives the first {@code count} of the rows an operand's values. */
    static void fill(Vector out, Operand operand, Batch batch, int[] rows, int count) {
        if (count > 0) {
            Vector values = operand.run(batch.only(rows, count));
            for (int at = 0; at < count; at++) {
                out.set(rows[at], values, at & operand.mask());
            }
        }
    }
}
