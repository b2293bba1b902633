package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.aggregate.ExactSum;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One count, sum, average, minimum or maximum of rows that are only added. Unlike a group's, its state can be written out, and merged with that of other
 * rows. Two that write the same bytes give the same results whatever is added to both.
 */
public final class Running {
    private static final int NO_COLUMN = -1;

    private final Fold fold;
    private final int column;
    private final boolean integers;
    private final @Nullable ExactSum sum;
    private final @Nullable GroupedValues values;
    private final ByteArrayList key = new ByteArrayList();
    private final RowBuilder encoded = new RowBuilder();
    private long count;

    // Both are tree keys, so that they are chosen as a group chooses them. They are empty while there is none.
    private final ByteArrayList extreme = new ByteArrayList();
    private final ByteArrayList error = new ByteArrayList();

    public Running(Fold fold, List<SqlType> types) {
        this.fold = fold;
        this.column = fold.countsRows() ? NO_COLUMN : fold.columns().getFirst();
        SqlType type = fold.countsRows() ? SqlType.BOOLEAN : types.get(column);
        this.integers = type.kind().isInteger();
        this.sum = fold.kind() == AggregateKind.SUM || fold.kind() == AggregateKind.AVG
                ? new ExactSum(integers ? SqlType.NUMERIC : type)
                : null;
        this.values = fold.kind() == AggregateKind.MIN || fold.kind() == AggregateKind.MAX
                ? new GroupedValues(ValueOrder.of(type))
                : null;
    }

    public static boolean canKeep(Fold fold) {
        return switch (fold.kind()) {
            case COUNT, SUM, AVG, MIN, MAX -> true;
            default -> false;
        };
    }

    public void add(Chunk rows, int row, long copies) {
        if (column == NO_COLUMN) {
            count += copies;
            return;
        }
        Vector input = rows.vector(column);
        if (input.isNull(row)) {
            return;
        }
        if (input.isError(row)) {
            encoded.clear().add(input, row);
            TreeKeys.appendRow(TreeKeys.start(key, 0), encoded.data(), 0, encoded.length());
            keep(error, true);
        } else if (sum != null && integers) {
            sum.add(Numerics.of(input.word(row), 0), copies);
        } else if (sum != null) {
            sum.add(input, row, copies);
        } else if (values != null) {
            values.write(0, input, row, key);
            keep(extreme, fold.kind() == AggregateKind.MIN);
        } else {
            count += copies;
        }
    }

    public void appendResult(RowBuilder out) {
        if (!error.isEmpty() || !extreme.isEmpty()) {
            ByteArrayList found = error.isEmpty() ? extreme : error;
            out.addEncoded(found.elements(), TreeKeys.rowOffset(found), TreeKeys.rowLength(found));
        } else if (sum != null) {
            Sum.resultOf(sum, fold).addTo(out);
        } else if (values != null) {
            out.addNull();
        } else {
            out.addWord(count);
        }
    }

    public void write(RowBuilder out) {
        out.addBytes(error.elements(), 0, error.size());
        if (sum != null) {
            sum.writeState(out);
        } else if (values != null) {
            out.addBytes(extreme.elements(), 0, extreme.size());
        } else {
            out.addWord(count);
        }
    }

    /** Adds the rows of a state that {@link #write} put at this offset, and returns where that ends. */
    public int merge(byte[] data, int offset) {
        int at = readKey(data, offset);
        keep(error, true);
        if (sum != null) {
            sum.addState(data, RowFormat.payloadOffset(data, at), RowFormat.payloadLength(data, at), 1);
        } else if (values != null) {
            readKey(data, at);
            keep(extreme, fold.kind() == AggregateKind.MIN);
        } else {
            count += RowFormat.word(data, at);
        }
        return RowFormat.skip(data, at);
    }

    private int readKey(byte[] data, int at) {
        key.clear();
        key.addElements(0, data, RowFormat.payloadOffset(data, at), RowFormat.payloadLength(data, at));
        return RowFormat.skip(data, at);
    }

    private void keep(ByteArrayList best, boolean least) {
        int order = Arrays.compareUnsigned(key.elements(), 0, key.size(), best.elements(), 0, best.size());
        if (!key.isEmpty() && (best.isEmpty() || (least ? order < 0 : order > 0))) {
            best.clear();
            best.addElements(0, key.elements(), 0, key.size());
        }
    }
}
