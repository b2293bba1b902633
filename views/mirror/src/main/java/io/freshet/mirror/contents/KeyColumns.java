package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some columns of a view, whose values make a key that is the same bytes for all rows that SQL finds equal in them. */
public final class KeyColumns {
    static final KeyColumns NONE = new KeyColumns(new int[0], List.of());

    private final int[] columns;
    /** For each column, its type if equal values have several encodings, as 1.0 and 1.00 do. */
    private final @Nullable ValueType[] canonical;

    /** Takes the columns in ascending order, and the types of all the view's columns. */
    public KeyColumns(int[] columns, List<SqlType> types) {
        this.columns = columns;
        this.canonical = new ValueType[columns.length];
        for (int i = 0; i < columns.length; i++) {
            SqlType type = types.get(columns[i]).withoutModifier();
            canonical[i] = type.hasUniqueEncoding() ? null : ValueType.of(type);
        }
    }

    static KeyColumns of(List<Integer> columns, List<SqlType> types) {
        int[] places = new int[columns.size()];
        Arrays.setAll(places, columns::get);
        return new KeyColumns(places, types);
    }

    List<Integer> list() {
        return IntArrayList.wrap(columns);
    }

    public int[] places() {
        return columns.clone();
    }

    public boolean isEmpty() {
        return columns.length == 0;
    }

    /** The row's key, valid until {@code scratch} is next used. */
    public Slice keyOf(RowBatch.Cursor row, RowBuilder scratch) {
        return keyOf(row.data(), row.offset(), scratch);
    }

    Slice keyOf(byte[] data, int offset, RowBuilder scratch) {
        if (columns.length == 1 && canonical[0] == null) {
            int at = RowFormat.skip(data, offset, columns[0]);
            return new Slice(data, at, RowFormat.skip(data, at) - at);
        }
        scratch.clear();
        int at = offset;
        for (int i = 0; i < columns.length; i++) {
            at = RowFormat.skip(data, at, columns[i] - (i == 0 ? 0 : columns[i - 1]));
            if (canonical[i] == null) {
                scratch.addEncoded(data, at, RowFormat.skip(data, at) - at);
            } else {
                canonical(i, Datum.decode(data, at)).addTo(scratch);
            }
        }
        return Slice.of(scratch);
    }

    /** The key of rows that have these values. */
    Slice keyOf(List<Datum> values) {
        RowBuilder key = new RowBuilder();
        for (int i = 0; i < columns.length; i++) {
            canonical(i, values.get(i)).addTo(key);
        }
        return Slice.of(key.toBytes());
    }

    private Datum canonical(int i, Datum value) {
        ValueType type = canonical[i];
        return type == null || value.isNull() ? value : type.key(value);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyColumns that && Arrays.equals(columns, that.columns);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(columns);
    }
}
