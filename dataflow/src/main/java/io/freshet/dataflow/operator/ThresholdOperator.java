package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Adds to each row the result of comparing its value with a bound b. A change dA is compared with b as it stands. When b
 * moves, the rows are kept in order of their values, so only those between the old and the new b are updated.
 */
public final class ThresholdOperator extends Operator {
    /** @param key the value's sort key, or nothing for NULL and an ERROR, which are the verdict on every row */
    private record Bound(Datum value, ByteArrayList key) {}

    private final int column;
    private final Comparison comparison;
    private final ValueOrder order;
    private final Sieve sieve;
    private final PackedRows packed;
    private final ChunkWriter output;
    private final SortedBag rows;
    private final SortedBag.Cursor cursor;
    /** The contents of the second input: one value between steps, and a few within one. */
    private final Map<Datum, Long> bounds = new LinkedHashMap<>();

    private final ByteArrayList key = new ByteArrayList();

    private Bound bound = new Bound(Datum.NULL, new ByteArrayList());

    public ThresholdOperator(Op.Threshold threshold, SqlType type, Columns columns, Workspace workspace) {
        int verdict = columns.width() - 1;
        int[] kept = columns.live().stream().filter(c -> c != verdict).toArray();
        this.column = threshold.column();
        this.comparison = threshold.comparison();
        this.order = ValueOrder.of(type.withoutModifier());
        this.sieve = new Sieve(columns.input());
        this.packed = new PackedRows(kept, 0);
        int[] places =
                IntStream.concat(IntStream.of(kept), IntStream.of(verdict)).toArray();
        this.output = workspace.writer(new Layout(columns.width(), places), this::emit);
        this.rows = workspace.store().sortedBag();
        this.cursor = rows.cursor();
    }

    /** Takes changes to the bound. The first value applies at once, so that a fill needn't judge its rows twice. */
    public Operator boundInput() {
        return new Operator() {
            @Override
            public void accept(Chunk changes) {
                for (int row = 0; row < changes.size(); row++) {
                    bounds.merge(
                            Datum.of(changes.vector(0), row),
                            changes.diffs()[row],
                            (a, b) -> a + b == 0 ? null : a + b);
                }
                if (bound.value.isNull() && bounds.size() == 1) {
                    ThresholdOperator.this.flush();
                }
            }
        };
    }

    @Override
    public void accept(Chunk changes) {
        Chunk chunk = sieve.apply(changes);
        packed.pack(chunk);
        Vector values = chunk.vector(column);
        for (int row = 0; row < chunk.size(); row++) {
            RowBuilder out =
                    output.addRow(chunk.diffs()[row]).addEncoded(packed.data(), packed.start(row), packed.length(row));
            if (values.isNull(row) || values.isError(row)) {
                out.add(values, row);
                continue;
            }
            key.clear();
            order.appendSortKey(values, row, key);
            verdict(bound).addTo(out);
            TreeKeys.appendRow(key, packed.data(), packed.start(row), packed.length(row));
            rows.add(key, chunk.diffs()[row]);
        }
        output.flush();
    }

    @Override
    public void flush() {
        move(bounds.isEmpty() ? Datum.NULL : bounds.keySet().iterator().next());
    }

    private void move(Datum value) {
        if (value.equals(bound.value)) {
            return;
        }
        Bound before = bound;
        bound = boundOf(value);
        boolean everyRow = before.key.isEmpty() || bound.key.isEmpty();
        boolean rising = compare(before.key, bound.key) < 0;
        ByteArrayList last = rising ? bound.key : before.key;
        boolean more = cursor.seek(everyRow ? new ByteArrayList() : rising ? before.key : bound.key);
        for (; more; more = cursor.next()) {
            cursor.copyKey(key);
            if (!everyRow && compare(key, last) > 0) {
                break;
            }
            if (!verdict(before).equals(verdict(bound))) {
                write(-cursor.count(), before);
                write(cursor.count(), bound);
            }
        }
        output.flush();
    }

    private void write(long diff, Bound against) {
        verdict(against)
                .addTo(output.addRow(diff)
                        .addEncoded(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key)));
    }

    /** The verdict on the value that {@link #key} starts with. */
    private Datum verdict(Bound against) {
        return against.key.isEmpty() ? against.value : Datum.of(comparison.holds(compare(key, against.key)));
    }

    private Bound boundOf(Datum value) {
        Vector vector = new Vector(1);
        value.setIn(vector, 0);
        ByteArrayList sortKey = new ByteArrayList();
        if (!vector.isNull(0) && !vector.isError(0)) {
            order.appendSortKey(vector, 0, sortKey);
        }
        return new Bound(value, sortKey);
    }

    /** Compares the sort keys that two strings start with. Neither key begins the other, unless they are equal. */
    private static int compare(ByteArrayList first, ByteArrayList second) {
        return TreeKeys.compareStarts(first, 0, second);
    }
}
