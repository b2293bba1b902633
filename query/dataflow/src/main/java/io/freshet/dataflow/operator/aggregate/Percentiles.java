package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.RankedBag;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Any percentiles of one column, from a bag of all groups' values in which the n-th is found in O(log n). */
final class Percentiles implements Accumulator {
    static final int WORDS = 1;

    private final KeyedTable table;
    private final int countSlot;
    private final GroupedValues values;
    private final RankedBag bag;
    private final ByteArrayList key = new ByteArrayList();

    Percentiles(KeyedTable table, int countSlot, ValueOrder order, RankedBag bag) {
        this.table = table;
        this.countSlot = countSlot;
        this.values = new GroupedValues(order);
        this.bag = bag;
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        for (int row = 0; row < size; row++) {
            if (values.write(table.id(groups[row]), inputs[0], row, key)) {
                bag.add(key, diffs[row]);
                table.addWord(groups[row], countSlot, diffs[row]);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        long count = table.word(group, countSlot);
        if (count == 0) {
            out.addNull();
            return;
        }
        int id = table.id(group);
        if (fold.kind() == AggregateKind.PERCENTILE_DISC) {
            valueAt(id, Math.clamp((long) Math.ceil(fold.fraction() * (double) count), 1, count) - 1)
                    .addTo(out);
            return;
        }
        double place = fold.fraction() * (double) (count - 1);
        long below = Math.min((long) place, count - 1);
        Datum low = valueAt(id, below);
        double beyond = place % 1;
        (beyond == 0 ? low : interpolate(low, valueAt(id, below + 1), beyond, fold.type())).addTo(out);
    }

    private Datum valueAt(int id, long place) {
        bag.copyKeyAt(id, place, key);
        return Datum.decode(key.elements(), TreeKeys.rowOffset(key));
    }

    private static Datum interpolate(Datum low, Datum high, double share, SqlType type) {
        if (type.kind() != TypeKind.INTERVAL) {
            double from = Double.longBitsToDouble(low.word());
            return Datum.ofDouble(from + share * (Double.longBitsToDouble(high.word()) - from));
        }
        try {
            Interval from = Interval.of(low);
            return Interval.of(high).minus(from).times(share).plus(from).toDatum();
        } catch (SqlException overflow) {
            return new Datum.Failure(overflow.error());
        }
    }
}
