package io.freshet.expr.eval;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.function.Arguments;
import io.freshet.expr.function.Body;
import io.freshet.expr.function.CallSite;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Numerics;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** A function, operator or cast. Rows of words take a loop that allocates nothing, when the body has one. */
final class CallKernel implements Kernel {
    /** Each value is limited too, but a thousand long ones, such as series that are yet to be expanded, could fill the heap. */
    private static final int MAX_BATCH_BYTES = 256 << 20;

    private static final int STEPS_OF_A_CALL = 4;

    private final Body body;
    private final CallSite site;
    private final List<Operand> operands;
    private final int[] masks;

    CallKernel(Body body, CallSite site, List<Operand> operands) {
        this.body = body;
        this.site = site;
        this.operands = operands;
        this.masks = operands.stream().mapToInt(Operand::mask).toArray();
    }

    @Override
    public Vector run(Batch batch) {
        Vector[] inputs = new Vector[masks.length];
        for (int i = 0; i < inputs.length; i++) {
            inputs[i] = operands.get(i).run(batch);
        }
        Vector out = new Vector(batch.rows());
        Arguments arguments = new Arguments(site, inputs, masks, batch.effort());
        LongBinaryOperator words = body.words();
        for (int row = 0; row < out.size(); row++) {
            if (words != null) {
                row = computeWords(words, inputs[0], inputs[inputs.length - 1], row, out);
            }
            if (row < out.size()) {
                batch.effort().add(STEPS_OF_A_CALL);
                computeRow(arguments, inputs, row, out);
                if (out.heap().length > MAX_BATCH_BYTES) {
                    throw Errors.limitExceeded(
                            "a function's results for one batch of rows are over " + (MAX_BATCH_BYTES >> 20) + " MB");
                }
            }
        }
        return out;
    }

    /** Computes rows from {@code start} on, and returns the first that takes more than words. */
    private int computeWords(LongBinaryOperator words, Vector left, Vector right, int start, Vector out) {
        int leftMask = masks[0];
        int rightMask = masks[masks.length - 1];
        byte[] leftTags = left.tags();
        byte[] rightTags = right.tags();
        long[] leftWords = left.words();
        long[] rightWords = right.words();
        long[] results = out.words();
        int row = start;
        try {
            while (row < results.length
                    && leftTags[row & leftMask] == RowFormat.WORD
                    && rightTags[row & rightMask] == RowFormat.WORD) {
                long word = words.applyAsLong(leftWords[row & leftMask], rightWords[row & rightMask]);
                if (word == Numerics.NO_WORD) {
                    break;
                }
                results[row++] = word;
            }
        } catch (SqlException _) {
            // The row function fails in the same way, and that failure is recorded.
        }
        Arrays.fill(out.tags(), start, row, RowFormat.WORD);
        return row;
    }

    private void computeRow(Arguments arguments, Vector[] inputs, int row, Vector out) {
        boolean anyNull = false;
        for (int i = 0; i < inputs.length; i++) {
            if (inputs[i].isError(row & masks[i])) {
                out.set(row, inputs[i], row & masks[i]);
                return;
            }
            anyNull |= inputs[i].isNull(row & masks[i]);
        }
        if (!anyNull || !body.strict()) {
            arguments.moveTo(row);
            try {
                body.row().apply(arguments).setIn(out, row);
            } catch (SqlException e) {
                out.setError(row, e.error());
            }
        }
    }
}
