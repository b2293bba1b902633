package io.freshet.expr.eval;

import io.freshet.core.row.Vector;
import java.util.List;

/**
 * CASE. A branch that any row takes is computed for the whole batch, and its ERRORs in other rows are ignored.
 *
 * @param operands each condition followed by its result, and then the ELSE
 */
record CaseKernel(List<Operand> operands) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector[] computed = new Vector[operands.size()];
        Vector out = new Vector(batch.rows());
        for (int row = 0; row < out.size(); row++) {
            int chosen = choose(batch, computed, row);
            out.set(
                    row,
                    values(batch, computed, chosen),
                    row & operands.get(chosen).mask());
        }
        return out;
    }

    /** The operand that is the row's result: a branch, the ELSE, or a condition that failed. */
    private int choose(Batch batch, Vector[] computed, int row) {
        int otherwise = computed.length - 1;
        for (int i = 0; i < otherwise; i += 2) {
            Vector condition = values(batch, computed, i);
            int at = row & operands.get(i).mask();
            if (Evaluator.isTrue(condition, at)) {
                return i + 1;
            }
            if (condition.isError(at)) {
                return i;
            }
        }
        return otherwise;
    }

    private Vector values(Batch batch, Vector[] computed, int index) {
        if (computed[index] == null) {
            computed[index] = operands.get(index).run(batch);
        }
        return computed[index];
    }
}
