package io.freshet.sinks.postgres;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.sinks.run.SinkColumns;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Writes rows for COPY. Any thread may use it. */
record CopyFormat(List<ValueType> types, boolean isBinary) {
    private static final Set<TypeKind> BINARY_KINDS = EnumSet.of(
            TypeKind.BOOLEAN,
            TypeKind.INT2,
            TypeKind.INT4,
            TypeKind.INT8,
            TypeKind.NUMERIC,
            TypeKind.FLOAT4,
            TypeKind.FLOAT8,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.BPCHAR,
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.UUID,
            TypeKind.BYTEA,
            TypeKind.JSON,
            TypeKind.JSONB);

    /** The binary format spares the server its parsing, but needs the very same types on both sides. */
    static CopyFormat between(SinkColumns view, TargetTable table) {
        List<SqlType> types = ColumnDef.types(view.all());
        return new CopyFormat(
                types.stream().map(ValueType::of).toList(),
                table.columns().stream().allMatch(column -> {
                    SqlType type = types.get(column.place());
                    return BINARY_KINDS.contains(type.scalar().kind())
                            && column.type().equals(type.withoutModifier().toString());
                }));
    }

    /** The signature, no flags and no extension. */
    ByteArrayList header() {
        return ByteArrayList.wrap((isBinary ? "PGCOPY\n\377\r\n\0" + "\0".repeat(2 * Integer.BYTES) : "")
                .getBytes(StandardCharsets.ISO_8859_1));
    }

    ByteArrayList trailer() {
        ByteArrayList out = new ByteArrayList();
        addInteger(-1, isBinary ? Short.BYTES : 0, out);
        return out;
    }

    ByteArrayList encode(RowBatch rows) {
        ByteArrayList out = new ByteArrayList(2 * rows.byteSize());
        RowReader row = new RowReader();
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            if (isBinary) {
                addTuple(row.wrap(entry), out);
            } else {
                addLine(row.wrap(entry), out);
            }
        }
        return out;
    }

    private void addTuple(RowReader row, ByteArrayList out) {
        addInteger(types.size(), Short.BYTES, out);
        for (int column = 0; column < types.size(); column++) {
            if (row.isNull(column)) {
                addInteger(-1, Integer.BYTES, out);
            } else {
                byte[] value = types.get(column).send(Datum.of(row, column));
                addInteger(value.length, Integer.BYTES, out);
                out.addElements(out.size(), value);
            }
        }
    }

    private static void addInteger(int value, int width, ByteArrayList out) {
        for (int place = width - 1; place >= 0; place--) {
            out.add((byte) (value >> (Byte.SIZE * place)));
        }
    }

    private void addLine(RowReader row, ByteArrayList out) {
        for (int column = 0; column < types.size(); column++) {
            if (row.isNull(column)) {
                out.add((byte) '\\');
                out.add((byte) 'N');
            } else {
                addEscaped(types.get(column).formatUtf8(Datum.of(row, column)), out);
            }
            out.add((byte) (column + 1 < types.size() ? '\t' : '\n'));
        }
    }

    private static void addEscaped(byte[] text, ByteArrayList out) {
        int copied = 0;
        for (int i = 0; i < text.length; i++) {
            char escape = switch (text[i]) {
                case '\\' -> '\\';
                case '\t' -> 't';
                case '\n' -> 'n';
                case '\r' -> 'r';
                default -> 0;
            };
            if (escape != 0) {
                out.addElements(out.size(), text, copied, i - copied);
                out.add((byte) '\\');
                out.add((byte) escape);
                copied = i + 1;
            }
        }
        out.addElements(out.size(), text, copied, text.length - copied);
    }
}
