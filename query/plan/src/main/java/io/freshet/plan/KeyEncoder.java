package io.freshet.plan;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the canonical key of some columns, whose bytes are equal exactly when SQL finds the values equal. */
public final class KeyEncoder {
    private final int[] columns;
    /** Null for a type whose equal values always have equal bytes. */
    private final @Nullable ValueType[] canonicalForms;

    private final Padding padding;
    private final RowBuilder padded = new RowBuilder();
    private final RowBuilder key = new RowBuilder();

    private KeyEncoder(int[] columns, List<SqlType> types, Padding padding) {
        this.padding = padding;
        this.columns = columns;
        this.canonicalForms = new ValueType[columns.length];
        for (int part = 0; part < columns.length; part++) {
            SqlType type = types.get(part).withoutModifier();
            canonicalForms[part] = type.hasUniqueEncoding() ? null : ValueType.of(type);
        }
    }

    public static KeyEncoder ofPrimaryKey(TableDef table) {
        return new KeyEncoder(
                table.primaryKey().stream().mapToInt(Integer::intValue).toArray(),
                table.primaryKey().stream()
                        .map(column -> table.columns().get(column).type())
                        .toList(),
                Padding.NONE);
    }

    public static KeyEncoder ofColumn(int column, SqlType type, Padding padding) {
        return new KeyEncoder(new int[] {column}, List.of(type), padding);
    }

    /** The key of a whole row, valid until the next call. */
    public Slice ofRow(Slice stored) {
        Slice row = padding.apply(stored, padded);
        key.clear();
        for (int part = 0; part < columns.length; part++) {
            int at = RowFormat.skip(row.data(), row.offset(), columns[part]);
            if (canonicalForms[part] == null) {
                key.addEncoded(row.data(), at, RowFormat.skip(row.data(), at) - at);
            } else {
                add(part, Datum.decode(row.data(), at));
            }
        }
        return Slice.of(key);
    }

    /** The key with one value for each of its columns, valid until the next call. */
    public Slice ofValues(Datum[] values) {
        key.clear();
        for (int part = 0; part < columns.length; part++) {
            add(part, values[part]);
        }
        return Slice.of(key);
    }

    private void add(int part, Datum value) {
        ValueType form = canonicalForms[part];
        (form == null || value.isNull() ? value : form.key(value)).addTo(key);
    }
}
