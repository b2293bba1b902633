package io.freshet.expr.eval;

import io.freshet.core.row.Effort;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Comparison;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueOrder;
import java.util.Arrays;

/** A comparison, with loops of its own for plain words and for the equality of text. */
final class CompareKernel implements Kernel {
    private final Comparison operator;
    private final TypeKind kind;
    private final boolean equatesBytes;
    private final ValueOrder order;
    private final Operand left;
    private final Operand right;
    /** The results for less, equal and greater, in bits 0, 1 and 2. */
    private final int outcomes;

    CompareKernel(Comparison operator, SqlType type, Operand left, Operand right) {
        this.operator = operator;
        this.kind = type.kind();
        this.equatesBytes =
                !operator.isInequality() && type.hasUniqueEncoding() && (kind.isPlainBytes() || kind == TypeKind.ENUM);
        this.order = ValueOrder.of(type);
        this.left = left;
        this.right = right;
        this.outcomes = (operator.holds(-1) ? 1 : 0) | (operator.holds(0) ? 2 : 0) | (operator.holds(1) ? 4 : 0);
    }

    @Override
    public Vector run(Batch batch) {
        Vector a = left.run(batch);
        Vector b = right.run(batch);
        Vector out = new Vector(batch.rows());
        if (kind.isPlainWord()) {
            compareWords(a, b, out);
        } else if (equatesBytes) {
            equateBytes(a, b, out, batch.effort());
        } else {
            for (int row = 0; row < out.size(); row++) {
                batch.effort().add((long) a.payloadBytes(row & left.mask()) + b.payloadBytes(row & right.mask()));
                compareRow(a, b, row, out);
            }
        }
        return out;
    }

    private void compareWords(Vector a, Vector b, Vector out) {
        int maskA = left.mask();
        int maskB = right.mask();
        for (int row = 0; row < out.size(); row++) {
            if (a.tag(row & maskA) == RowFormat.WORD && b.tag(row & maskB) == RowFormat.WORD) {
                out.setWord(row, outcome(Long.compare(a.word(row & maskA), b.word(row & maskB))));
            } else {
                compareRow(a, b, row, out);
            }
        }
    }

    private void equateBytes(Vector a, Vector b, Vector out, Effort.Tab effort) {
        for (int row = 0; row < out.size(); row++) {
            int i = row & left.mask();
            int j = row & right.mask();
            if (a.tag(i) == RowFormat.BYTES && b.tag(j) == RowFormat.BYTES) {
                int length = a.length(i);
                effort.add(length / Long.BYTES);
                boolean equal = length == b.length(j)
                        && Arrays.equals(
                                a.heap(),
                                a.offset(i),
                                a.offset(i) + length,
                                b.heap(),
                                b.offset(j),
                                b.offset(j) + length);
                out.setWord(row, outcome(equal ? 0 : 1));
            } else {
                compareRow(a, b, row, out);
            }
        }
    }

    private void compareRow(Vector a, Vector b, int row, Vector out) {
        int i = row & left.mask();
        int j = row & right.mask();
        if (a.isError(i)) {
            out.set(row, a, i);
        } else if (b.isError(j)) {
            out.set(row, b, j);
        } else if (!operator.isStrict() || !(a.isNull(i) || b.isNull(j))) {
            out.setWord(row, outcome(Integer.signum(order.compare(a, i, b, j))));
        }
    }

    private int outcome(int sign) {
        return (outcomes >> (sign + 1)) & 1;
    }
}
