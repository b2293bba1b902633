package io.freshet.gateway.wire;

import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Appends one row, in the form that a client asked for. */
@FunctionalInterface
public interface RowEncoder {
    void encode(RowReader row, ByteBuf out);

    /** Takes away the bytes that the first row's message would start with, so that every row is encoded alike. */
    default byte[] takePreamble() {
        return new byte[0];
    }

    /** Writes DataRow messages. A row may have more values than there are columns, and those are left out. */
    static RowEncoder dataRows(List<ColumnDef> columns, Formats formats) {
        ValueType[] types = new ValueType[columns.size()];
        for (int i = 0; i < types.length; i++) {
            types[i] = ValueType.of(columns.get(i).type());
        }
        return (row, out) -> {
            int start = Backend.beginDataRow(out);
            out.writeShort(types.length);
            for (int i = 0; i < types.length; i++) {
                Datum value = Datum.of(row, i);
                if (value.isNull()) {
                    Backend.value(out, null);
                } else {
                    Backend.value(out, formats.binary(i) ? types[i].send(value) : types[i].formatUtf8(value));
                }
            }
            Backend.end(out, start);
        };
    }
}
