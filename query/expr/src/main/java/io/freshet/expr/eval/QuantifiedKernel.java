package io.freshet.expr.eval;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ArrayValues;
import java.util.List;

/**
 * {@code x op ANY (array)} or {@code ALL}. Each row's elements become a batch for the operator.
 *
 * @param test the operator, on columns 0 and 1
 * @param deciding the result of the test that settles the row: 1 for ANY, 0 for ALL
 */
record QuantifiedKernel(Kernel test, Operand left, Operand array, long deciding) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector lefts = left.run(batch);
        Vector arrays = array.run(batch);
        Vector out = new Vector(batch.rows());
        for (int row = 0; row < out.size(); row++) {
            int leftRow = row & left.mask();
            int arrayRow = row & array.mask();
            if (lefts.isError(leftRow)) {
                out.set(row, lefts, leftRow);
            } else if (arrays.tag(arrayRow) != RowFormat.BYTES) {
                out.set(row, arrays, arrayRow);
            } else {
                batch.effort().add(arrays.length(arrayRow));
                Vector elements = elements(Datum.of(arrays, arrayRow));
                Vector[] pairs = {lefts.repeat(leftRow, elements.size()), elements};
                Vector results = test.run(new Batch(pairs, null, elements.size(), batch.bindings(), batch.effort()));
                out.setWord(row, 1 - deciding);
                for (int i = 0; i < elements.size(); i++) {
                    JunctionKernel.merge(out, row, results, i, deciding);
                }
            }
        }
        return out;
    }

    private static Vector elements(Datum array) {
        List<Datum> elements = ArrayValues.elements(array);
        Vector vector = new Vector(elements.size());
        for (int i = 0; i < elements.size(); i++) {
            elements.get(i).setIn(vector, i);
        }
        return vector;
    }
}
