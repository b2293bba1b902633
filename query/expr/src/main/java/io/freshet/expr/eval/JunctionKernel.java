package io.freshet.expr.eval;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * AND or OR. The deciding value beats an ERROR, which beats NULL, which beats the other value. An operand that calls a function is computed only for the rows that are not yet decided.
 *
 * @param deciding the word that settles the result: 0 for AND, 1 for OR
 */
record JunctionKernel(List<Operand> operands, long deciding) implements Kernel {
    @Override
    public Vector run(Batch batch) {
        Vector out = new Vector(batch.rows());
        Arrays.fill(out.tags(), RowFormat.WORD);
        Arrays.fill(out.words(), 1 - deciding);
        for (Operand operand : operands) {
            if (operand.calls()) {
                mergeUndecided(out, operand, batch);
                continue;
            }
            Vector values = operand.run(batch);
            for (int row = 0; row < out.size(); row++) {
                merge(out, row, values, row & operand.mask(), deciding);
            }
        }
        return out;
    }

    private void mergeUndecided(Vector out, Operand operand, Batch batch) {
        int[] open = new int[out.size()];
        int count = 0;
        for (int row = 0; row < open.length; row++) {
            open[count] = row;
            count += out.tag(row) == RowFormat.WORD && out.word(row) == deciding ? 0 : 1;
        }
        if (count > 0) {
            Vector values = operand.run(batch.only(open, count));
            for (int at = 0; at < count; at++) {
                merge(out, open[at], values, at & operand.mask(), deciding);
            }
        }
    }

    /** Folds one more operand into a row's result so far. */
    static void merge(Vector out, int row, Vector values, int valueRow, long deciding) {
        if (out.tag(row) == RowFormat.WORD && values.tag(valueRow) == RowFormat.WORD) {
            long a = out.word(row);
            long b = values.word(valueRow);
            out.setWord(row, deciding == 0 ? a & b : a | b);
        } else if (strength(values, valueRow, deciding) > strength(out, row, deciding)) {
            out.set(row, values, valueRow);
        }
    }

    private static int strength(Vector values, int row, long deciding) {
        return switch (values.tag(row)) {
            case RowFormat.WORD -> values.word(row) == deciding ? 3 : 0;
            case RowFormat.NULL -> 1;
            default -> 2;
        };
    }
}
