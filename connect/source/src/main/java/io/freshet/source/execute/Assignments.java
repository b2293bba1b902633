package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.Write;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A compiled SET clause. */
final class Assignments {
    private static final int UNASSIGNED = -1;

    private final TableShape shape;
    private final RowExpressions values;
    /** For each column, which of the values it gets. */
    private final int[] valueOfColumn;

    private final boolean assignsKey;

    private final int extraInputs;

    /** A clause whose input rows have so many values after the table's columns. */
    Assignments(TableShape shape, List<Write.Assignment> assignments, int extraInputs) {
        this.extraInputs = extraInputs;
        this.shape = shape;
        this.values = new RowExpressions(
                assignments.stream().map(Write.Assignment::value).toList());
        this.valueOfColumn = new int[shape.width()];
        Arrays.fill(valueOfColumn, UNASSIGNED);
        for (int i = 0; i < assignments.size(); i++) {
            valueOfColumn[assignments.get(i).column()] = i;
        }
        this.assignsKey =
                shape.definition().primaryKey().stream().anyMatch(column -> valueOfColumn[column] != UNASSIGNED);
    }

    /** Input rows, and the values that the clause gives for them. */
    static final class Assigned {
        private final RowBatch.Cursor inputs;
        private final Vector[] values;
        private final RowBuilder updated = new RowBuilder();
        private int row;

        private Assigned(RowBatch inputs, Vector[] values) {
            this.inputs = inputs.cursor();
            this.values = values;
        }
    }

    /** Any thread may call it. */
    Assigned evaluate(RowBatch inputs, Bindings bindings) {
        return new Assigned(inputs, values.evaluate(inputs, bindings));
    }

    /** Gives each old row, which is the start of an input row, with the checked row that it becomes. */
    void apply(Assigned assigned, BiConsumer<Slice, Slice> oldAndNew) {
        boolean more = true;
        while (more) {
            more = applyNext(assigned, oldAndNew);
        }
    }

    /** Gives only the next pair. Returns false if there was none. */
    boolean applyNext(Assigned assigned, BiConsumer<Slice, Slice> oldAndNew) {
        RowBatch.Cursor cursor = assigned.inputs;
        if (!cursor.next()) {
            return false;
        }
        RowBuilder updated = assigned.updated.clear();
        byte[] data = cursor.data();
        int at = cursor.offset();
        for (int value : valueOfColumn) {
            int next = RowFormat.skip(data, at);
            if (value == UNASSIGNED) {
                updated.addEncoded(data, at, next - at);
            } else {
                updated.add(assigned.values[value], assigned.row);
            }
            at = next;
        }
        assigned.row++;
        // Columns that were added after the statement was bound keep their values.
        int unknown = RowFormat.skip(data, at, extraInputs);
        updated.addEncoded(data, unknown, cursor.offset() + cursor.length() - unknown);
        oldAndNew.accept(new Slice(data, cursor.offset(), at - cursor.offset()), shape.check(Slice.of(updated)));
        return true;
    }

    /** Replaces the old row. If the key changes, it only deletes the old row, and returns false. */
    boolean writeInPlace(TableWork work, Slice oldRow, Slice newRow) {
        Slice key = assignsKey ? shape.keyOf(oldRow).copy() : shape.keyOf(oldRow);
        boolean sameKey = !assignsKey || key.equals(shape.keyOf(newRow));
        work.write(key, oldRow, sameKey ? newRow : null);
        return sameKey;
    }
}
