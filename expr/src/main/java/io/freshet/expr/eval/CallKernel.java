package io.freshet.expr.eval;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.function.Arguments;
import io.freshet.expr.function.Body;
import io.freshet.expr.function.CallSite;
import io.freshet.expr.value.Numerics;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** A function, operator or cast. Rows of words take a loop that allocates nothing, when the body has one. */
final class CallKernel implements Kernel {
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
        Arguments arguments = new Arguments(site, inputs, masks);
        LongBinaryOperator words = body.words();
        for (int row = 0; row < batch.rows(); row++) {
            try {
                if (words == null || !computeWord(words, inputs, row, out)) {
                    computeRow(arguments, inputs, row, out);
                }
            } catch (SqlException e) {
                out.setError(row, e.error());
            }
        }
        return out;
    }

    private boolean computeWord(LongBinaryOperator words, Vector[] inputs, int row, Vector out) {
        int last = inputs.length - 1;
        int leftRow = row & masks[0];
        int rightRow = row & masks[last];
        if (inputs[0].tag(leftRow) != RowFormat.WORD || inputs[last].tag(rightRow) != RowFormat.WORD) {
            return false;
        }
        long word = words.applyAsLong(inputs[0].word(leftRow), inputs[last].word(rightRow));
        out.setWord(row, word);
        return word != Numerics.NO_WORD;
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
            body.row().apply(arguments).setIn(out, row);
        }
    }
}
