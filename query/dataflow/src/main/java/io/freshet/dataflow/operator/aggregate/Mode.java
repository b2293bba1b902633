package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** {@code mode}: each group's distinct values, kept in order of falling frequency. */
final class Mode implements Accumulator {
    private static final int VALUE_AT = Integer.BYTES + Long.BYTES;

    private final KeyedTable table;
    private final GroupedValues values;

    /** Each value as it was written. */
    private final SortedBag spellings;

    /** The same without the spelling, so that equal values count together. */
    private final SortedBag frequencies;

    /** Each key is a group, a frequency and a value's sort key. */
    private final SortedBag ranking;

    private final SortedBag.Cursor inSpellings;
    private final SortedBag.Cursor inRanking;
    private final ByteArrayList key = new ByteArrayList();
    private final ByteArrayList ranked = new ByteArrayList();

    Mode(KeyedTable table, ValueOrder order, StateStore store) {
        this.table = table;
        this.values = new GroupedValues(order);
        this.spellings = store.sortedBag();
        this.frequencies = store.sortedBag();
        this.ranking = store.sortedBag();
        this.inSpellings = spellings.cursor();
        this.inRanking = ranking.cursor();
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        for (int row = 0; row < size; row++) {
            int id = table.id(groups[row]);
            if (values.write(id, inputs[0], row, key)) {
                spellings.add(key, diffs[row]);
                key.size(TreeKeys.rowOffset(key));
                long before = frequencies.count(key);
                frequencies.add(key, diffs[row]);
                rank(id, before, -1);
                rank(id, before + diffs[row], 1);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        if (!TreeKeys.seekFirst(inRanking, table.id(group), ranked)) {
            out.addNull();
            return;
        }
        inRanking.copyKey(ranked);
        TreeKeys.start(key, table.id(group))
                .addElements(Integer.BYTES, ranked.elements(), VALUE_AT, ranked.size() - VALUE_AT);
        inSpellings.seek(key);
        inSpellings.copyKey(key);
        out.addEncoded(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key));
    }

    /** Enters the value in {@link #key} under a frequency, or takes it out. */
    private void rank(int id, long frequency, long diff) {
        if (frequency > 0) {
            TreeKeys.appendLong(TreeKeys.start(ranked, id), -frequency);
            ranked.addElements(VALUE_AT, key.elements(), Integer.BYTES, key.size() - Integer.BYTES);
            ranking.add(ranked, diff);
        }
    }
}
