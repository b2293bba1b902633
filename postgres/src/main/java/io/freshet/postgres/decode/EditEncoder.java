package io.freshet.postgres.decode;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import io.freshet.postgres.log.Edits;
import io.freshet.postgres.server.Layout;
import io.freshet.source.state.KeyEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the edits of one table from rows whose fields have given names. */
public final class EditEncoder {
    private static final int NOT_SENT = -1;
    private static final int MOST_ROW_BYTES = 16 << 20;

    private final TableDef table;
    private final int[] fieldOfPlace;
    private final boolean[] inKey;
    private final ValueType[] types;
    private final KeyEncoder keys;
    private final KeyEncoder oldKeys;
    private final RowBuilder row = new RowBuilder();
    private final RowBuilder oldRow = new RowBuilder();
    private final Fields line = new Fields();
    private int widestRow;

    public EditEncoder(TableDef table, List<String> fieldNames) {
        this.table = table;
        this.fieldOfPlace = table.columns().stream()
                .mapToInt(column -> fieldNames.indexOf(column.name()))
                .toArray();
        this.types = table.types().stream()
                .map(type -> ValueType.of(Layout.Column.storedAs(type)))
                .toArray(ValueType[]::new);
        this.inKey = new boolean[types.length];
        table.primaryKey().forEach(place -> inKey[place] = true);
        this.keys = KeyEncoder.ofPrimaryKey(table);
        this.oldKeys = KeyEncoder.ofPrimaryKey(table);
    }

    /** Adds the insert of one line of COPY's text format, which is spoilt. */
    public void insertLine(byte[] copied, RowBuilder out) {
        insert(line.readLine(copied), out);
    }

    long tableId() {
        return table.id();
    }

    /** The size of the biggest row so far. */
    int widestRow() {
        return widestRow;
    }

    void insert(Fields fields, RowBuilder out) {
        Slice encoded = encode(fields, fields, false, row);
        Edits.insert(out, table.id(), keys.ofRow(encoded), encoded);
    }

    /** @param old has the key's old values, if the server sent them */
    void update(@Nullable Fields old, Fields fields, RowBuilder out) {
        Slice encoded = encode(fields, old == null ? fields : old, false, row);
        Slice key = keys.ofRow(encoded);
        Edits.update(out, table.id(), old == null ? key : keyOf(old), key, encoded);
    }

    void delete(Fields old, RowBuilder out) {
        Edits.delete(out, table.id(), keyOf(old));
    }

    private Slice keyOf(Fields old) {
        return oldKeys.ofRow(encode(old, old, true, oldRow));
    }

    private Slice encode(Fields fields, Fields old, boolean keyOnly, RowBuilder out) {
        out.clear();
        for (int place = 0; place < types.length; place++) {
            int field = fieldOfPlace[place];
            if (keyOnly && !inKey[place]) {
                out.addNull();
            } else if (field == NOT_SENT) {
                table.backfillOf(place).addTo(out);
            } else {
                // A key that is kept out of line is sent with the old row, changed or not.
                add(inKey[place] && fields.length(field) == Fields.UNCHANGED ? old : fields, field, place, out);
            }
        }
        widestRow = Math.max(widestRow, out.length());
        return Slice.of(out);
    }

    private void add(Fields fields, int field, int place, RowBuilder out) {
        switch (fields.length(field)) {
            case Fields.NULL -> out.addNull();
            case Fields.UNCHANGED -> Edits.addUnchanged(out);
            default -> parse(fields, field, place, out);
        }
    }

    /** A value that Freshet's type can't hold, such as an array of arrays, fails only the views that read it. */
    private void parse(Fields fields, int field, int place, RowBuilder out) {
        try {
            Datum value = types[place].parse(fields.data(), fields.offset(field), fields.length(field));
            if (value instanceof Datum.Bytes && out.length() + value.bytes().length > MOST_ROW_BYTES) {
                refuse(place, "makes its row bigger than " + (MOST_ROW_BYTES >> 20) + " MB", out);
            } else {
                value.addTo(out);
            }
        } catch (SqlException e) {
            refuse(place, "can't be mapped to " + table.columns().get(place).type(), out);
        }
    }

    private void refuse(int place, String reason, RowBuilder out) {
        SqlError error = new SqlError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "column " + table.qualifiedName() + "."
                        + table.columns().get(place).name() + " has a value that " + reason);
        if (inKey[place]) {
            throw error.toException();
        }
        out.addError(error);
    }
}
