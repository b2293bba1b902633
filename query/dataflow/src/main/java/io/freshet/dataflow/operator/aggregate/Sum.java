package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.aggregate.ExactSum;
import io.freshet.expr.value.Numerics;
import java.math.BigInteger;

/**
 * Exact sums and averages. Integers, and numerics of the scale that a group saw first, are summed in a word. Anything
 * else, and whatever would overflow the word, goes to the group's {@link ExactSum}. Both parts are additive, so a value
 * may enter one and be retracted from the other.
 */
final class Sum implements Accumulator {
    static final int WORDS = 3;

    private static final SqlError OVERFLOW = new SqlError(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");

    private final KeyedTable table;
    private final int countSlot;
    private final int totalSlot;
    /** The blob of the group's exact sum in the low half, and the scale of its word in the high half. */
    private final int extraSlot;

    private final boolean integers;
    private final boolean numerics;
    private final Blobs blobs;
    private final ExactSum exact;
    private final RowBuilder state = new RowBuilder();

    Sum(KeyedTable table, int firstSlot, SqlType type) {
        this.table = table;
        this.countSlot = firstSlot;
        this.totalSlot = firstSlot + 1;
        this.extraSlot = firstSlot + 2;
        this.integers = type.kind().isInteger();
        this.numerics = type.kind() == TypeKind.NUMERIC;
        this.blobs = table.blobs(extraSlot);
        this.exact = new ExactSum(integers ? SqlType.NUMERIC : type);
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            byte tag = values.tag(row);
            boolean done = tag == RowFormat.NULL
                    || tag == RowFormat.ERROR
                    || (tag == RowFormat.WORD && addToWord(groups[row], values.word(row), diffs[row]));
            if (!done) {
                addToExact(
                        groups[row], integers ? Numerics.of(values.word(row), 0) : Datum.of(values, row), diffs[row]);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        long count = table.word(group, countSlot);
        long total = table.word(group, totalSlot);
        boolean bigint = fold.type().kind() == TypeKind.INT8;
        if (blob(group) != StateStore.NONE || fold.kind() == AggregateKind.AVG) {
            loadExact(group);
            if (count != 0 || total != 0) {
                exact.add(Numerics.of(total, scale(group)), 1);
                exact.add(Numerics.of(0, scale(group)), count - 1);
            }
            resultOf(exact, fold).addTo(out);
        } else if (count == 0) {
            out.addNull();
        } else if (bigint) {
            out.addWord(total);
        } else {
            Numerics.of(total, scale(group)).addTo(out);
        }
    }

    @Override
    public void release(int group) {
        if (blob(group) != StateStore.NONE) {
            blobs.remove(blob(group));
        }
    }

    private boolean addToWord(int group, long word, long diff) {
        if (!integers && !(numerics && takesScale(group, Numerics.scale(word)))) {
            return false;
        }
        long value = integers ? word : Numerics.unscaled(word);
        long amount = value * diff;
        long before = table.word(group, totalSlot);
        long after = before + amount;
        if (Math.multiplyHigh(value, diff) != amount >> 63 || ((before ^ after) & (amount ^ after)) < 0) {
            return false;
        }
        table.setWord(group, totalSlot, after);
        table.addWord(group, countSlot, diff);
        return true;
    }

    /** Whether the group's word has this scale, or held nothing and has it now. */
    private boolean takesScale(int group, int scale) {
        if (scale(group) == scale) {
            return true;
        }
        boolean unused = table.word(group, countSlot) == 0 && table.word(group, totalSlot) == 0;
        if (unused) {
            setExtra(group, blob(group), scale);
        }
        return unused;
    }

    private void addToExact(int group, Datum value, long diff) {
        loadExact(group);
        exact.add(value, diff);
        release(group);
        exact.writeState(state.clear());
        int length = RowFormat.payloadLength(state.data(), 0);
        int blob = length == 0
                ? StateStore.NONE
                : blobs.add(state.data(), RowFormat.payloadOffset(state.data(), 0), length);
        setExtra(group, blob, scale(group));
    }

    private void loadExact(int group) {
        exact.clear();
        if (blob(group) != StateStore.NONE) {
            byte[] bytes = blobs.get(blob(group));
            exact.addState(bytes, 0, bytes.length, 1);
        }
    }

    private int blob(int group) {
        return (int) table.word(group, extraSlot);
    }

    private int scale(int group) {
        return (int) (table.word(group, extraSlot) >>> Integer.SIZE);
    }

    private void setExtra(int group, int blob, int scale) {
        table.setWord(group, extraSlot, (long) scale << Integer.SIZE | blob);
    }

    /** Integers must have been added as numerics. */
    static Datum resultOf(ExactSum exact, Fold fold) {
        Datum result = fold.kind() == AggregateKind.AVG ? exact.average() : exact.sum();
        return fold.type().kind() == TypeKind.INT8 ? toBigint(result) : result;
    }

    private static Datum toBigint(Datum numeric) {
        if (numeric.isNull()) {
            return numeric;
        }
        BigInteger value = Numerics.decimal(numeric).toBigInteger();
        return value.bitLength() < Long.SIZE ? Datum.of(value.longValue()) : new Datum.Failure(OVERFLOW);
    }
}
