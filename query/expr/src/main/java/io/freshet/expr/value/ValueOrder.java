package io.freshet.expr.value;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;

/**
 * Orders one type's values where they lie, in vectors or encoded rows. Words and text are compared without allocating.
 * Values that SQL calls equal, such as 1.0 and 1.00, compare as 0. ERROR values must be taken out first.
 */
public final class ValueOrder {
    private final TypeKind kind;
    private final ValueType type;
    private final boolean plainBytes;
    private final int direction;
    private final int nullRank;

    private ValueOrder(SqlType type, boolean descending, boolean nullsFirst) {
        this.kind = type.kind();
        this.type = ValueType.of(type);
        this.plainBytes = type.isPlainBytes();
        this.direction = descending ? -1 : 1;
        this.nullRank = nullsFirst ? -1 : 1;
    }

    /** Ascending, with NULLs last. */
    public static ValueOrder of(SqlType type) {
        return of(type, false, false);
    }

    public static ValueOrder of(SqlType type, boolean descending, boolean nullsFirst) {
        return new ValueOrder(type, descending, nullsFirst);
    }

    public int compare(Vector left, int leftRow, Vector right, int rightRow) {
        byte leftTag = left.tag(leftRow);
        byte rightTag = right.tag(rightRow);
        if (leftTag == RowFormat.WORD && rightTag == RowFormat.WORD) {
            return compareWords(left.word(leftRow), right.word(rightRow));
        }
        if (leftTag == RowFormat.NULL || rightTag == RowFormat.NULL) {
            return compareNulls(leftTag, rightTag);
        }
        if (plainBytes) {
            return compareBytes(
                    left.heap(),
                    left.offset(leftRow),
                    left.length(leftRow),
                    right.heap(),
                    right.offset(rightRow),
                    right.length(rightRow));
        }
        return directed(type.compare(Datum.of(left, leftRow), Datum.of(right, rightRow)));
    }

    /** Compares the values whose encodings start at these offsets. */
    public int compare(byte[] left, int leftAt, byte[] right, int rightAt) {
        byte leftTag = RowFormat.tag(left, leftAt);
        byte rightTag = RowFormat.tag(right, rightAt);
        if (leftTag == RowFormat.WORD && rightTag == RowFormat.WORD) {
            return compareWords(RowFormat.word(left, leftAt), RowFormat.word(right, rightAt));
        }
        if (leftTag == RowFormat.NULL || rightTag == RowFormat.NULL) {
            return compareNulls(leftTag, rightTag);
        }
        if (plainBytes) {
            return compareBytes(
                    left,
                    RowFormat.payloadOffset(left, leftAt),
                    RowFormat.payloadLength(left, leftAt),
                    right,
                    RowFormat.payloadOffset(right, rightAt),
                    RowFormat.payloadLength(right, rightAt));
        }
        return directed(type.compare(Datum.decode(left, leftAt), Datum.decode(right, rightAt)));
    }

    /**
     * Appends bytes whose unsigned order is this order, direction and NULLs included. Equal values give the same bytes,
     * and no key begins another, so the keys of several columns can be joined.
     */
    public void appendSortKey(Vector values, int row, ByteArrayList out) {
        if (values.isNull(row)) {
            out.add((byte) (1 + nullRank));
            return;
        }
        out.add((byte) 1);
        int start = out.size();
        if (kind.isPlainWord()) {
            SortKeys.appendLong(values.word(row), out);
        } else if (plainBytes) {
            SortKeys.appendBytes(values.heap(), values.offset(row), values.length(row), out);
        } else {
            type.appendSortKey(Datum.of(values, row), out);
        }
        if (direction < 0) {
            SortKeys.invert(out, start);
        }
    }

    /** The same for the value whose encoding starts at this offset. */
    public void appendSortKey(byte[] row, int at, ByteArrayList out) {
        if (RowFormat.tag(row, at) == RowFormat.NULL) {
            out.add((byte) (1 + nullRank));
            return;
        }
        out.add((byte) 1);
        int start = out.size();
        if (kind.isPlainWord()) {
            SortKeys.appendLong(RowFormat.word(row, at), out);
        } else if (plainBytes) {
            SortKeys.appendBytes(row, RowFormat.payloadOffset(row, at), RowFormat.payloadLength(row, at), out);
        } else {
            type.appendSortKey(Datum.decode(row, at), out);
        }
        if (direction < 0) {
            SortKeys.invert(out, start);
        }
    }

    private int compareWords(long left, long right) {
        if (kind == TypeKind.NUMERIC) {
            return directed(Numerics.compareWords(left, right));
        }
        return directed(kind.isFloat() ? FloatType.compareWords(left, right) : Long.compare(left, right));
    }

    private int compareNulls(byte leftTag, byte rightTag) {
        if (leftTag == rightTag) {
            return 0;
        }
        return leftTag == RowFormat.NULL ? nullRank : -nullRank;
    }

    private int compareBytes(byte[] left, int leftAt, int leftLength, byte[] right, int rightAt, int rightLength) {
        int order = Arrays.compareUnsigned(left, leftAt, leftAt + leftLength, right, rightAt, rightAt + rightLength);
        return directed(order);
    }

    private int directed(int order) {
        return direction * Integer.signum(order);
    }
}
