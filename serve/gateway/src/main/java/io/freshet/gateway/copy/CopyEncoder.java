package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.RowEncoder;
import io.freshet.plan.ColumnDef;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;

/** Writes rows as CopyData messages, one for each row, as clients expect.  */
public final class CopyEncoder implements RowEncoder {
    private static final String CONTROL_LETTERS = "btnvfr";
    private static final byte[] END_MARKER = {'\\', '.'};

    private final List<ColumnDef> columns;
    private final ValueType[] types;
    private final Plain[] plain;
    private final CopyOptions options;
    private boolean signaturePending;

    /** The commonest types, whose values go from the row to the text format with no object in between. */
    private enum Plain {
        INTEGER,
        TEXT,
        NO;

        static Plain of(ColumnDef column) {
            return switch (column.type().kind()) {
                case INT2, INT4, INT8 -> INTEGER;
                case TEXT, VARCHAR -> TEXT;
                default -> NO;
            };
        }
    }

    public CopyEncoder(List<ColumnDef> columns, CopyOptions options) {
        this.columns = columns;
        this.types = columns.stream().map(column -> ValueType.of(column.type())).toArray(ValueType[]::new);
        this.plain = columns.stream()
                .map(column -> options.format() == CopyOptions.Format.TEXT ? Plain.of(column) : Plain.NO)
                .toArray(Plain[]::new);
        this.options = options;
    }

    /** Writes all that comes before the rows. */
    public void begin(ByteBuf out) {
        Backend.copyOutResponse(out, types.length, binary());
        signaturePending = binary();
        if (options.header() != CopyOptions.Header.NONE) {
            int start = Backend.beginCopyData(out);
            for (int i = 0; i < types.length; i++) {
                delimit(i, out);
                field(columns.get(i).name().getBytes(UTF_8), false, out);
            }
            Backend.end(out.writeByte('\n'), start);
        }
    }

    @Override
    public void encode(RowReader row, ByteBuf out) {
        int start = Backend.beginCopyData(out);
        if (binary()) {
            writeSignatureOnce(out);
            out.writeShort(types.length);
            for (int i = 0; i < types.length; i++) {
                Backend.value(out, row.isNull(i) ? null : types[i].send(Datum.of(row, i)));
            }
        } else {
            for (int i = 0; i < types.length; i++) {
                delimit(i, out);
                if (row.isNull(i)) {
                    out.writeBytes(options.nullText());
                } else if (plain[i] == Plain.INTEGER && row.tag(i) == RowFormat.WORD && row.word(i) >= 0) {
                    writeDigits(row.word(i), out);
                } else if (plain[i] == Plain.TEXT && row.tag(i) == RowFormat.BYTES) {
                    escaped(row.data(), row.offset(i), row.offset(i) + row.length(i), out);
                } else {
                    field(
                            types[i].formatUtf8(Datum.of(row, i)),
                            options.forceQuote().get(i),
                            out);
                }
            }
            out.writeByte('\n');
        }
        Backend.end(out, start);
    }

    /** Writes all that comes after the rows. */
    public void end(ByteBuf out) {
        if (binary()) {
            int start = Backend.beginCopyData(out);
            writeSignatureOnce(out);
            Backend.end(out.writeShort(-1), start);
        }
        Backend.signal(out, Backend.Signal.COPY_DONE);
    }

    /** As in PostgreSQL it shares a message with the first row, and psycopg relies on that. */
    private void writeSignatureOnce(ByteBuf out) {
        if (signaturePending) {
            out.writeBytes(takePreamble());
        }
    }

    /** The signature is followed by two zero words, for no flags and no extension. */
    @Override
    public byte[] takePreamble() {
        int length = signaturePending ? BinaryReader.SIGNATURE.length + 2 * Integer.BYTES : 0;
        signaturePending = false;
        return Arrays.copyOf(BinaryReader.SIGNATURE, length);
    }

    private boolean binary() {
        return options.format() == CopyOptions.Format.BINARY;
    }

    private void delimit(int column, ByteBuf out) {
        if (column > 0) {
            out.writeByte(options.delimiter());
        }
    }

    private void field(byte[] text, boolean forceQuote, ByteBuf out) {
        if (options.format() == CopyOptions.Format.TEXT) {
            escaped(text, 0, text.length, out);
        } else if (forceQuote || needsQuotes(text)) {
            quoted(text, out);
        } else {
            out.writeBytes(text);
        }
    }

    /** No digit may be the text format's delimiter. */
    private static void writeDigits(long number, ByteBuf out) {
        int start = out.writerIndex();
        int end = start + 1;
        for (long rest = number; rest >= 10; rest /= 10) {
            end++;
        }
        out.ensureWritable(end - start).writerIndex(end);
        for (long rest = number; end > start; rest /= 10) {
            out.setByte(--end, '0' + (int) (rest % 10));
        }
    }

    private void escaped(byte[] text, int start, int end, ByteBuf out) {
        int copied = start;
        for (int i = start; i < end; i++) {
            byte b = text[i];
            boolean control = b >= '\b' && b <= '\r';
            if (control || b == '\\' || b == options.delimiter()) {
                out.writeBytes(text, copied, i - copied).writeByte('\\');
                out.writeByte(control ? CONTROL_LETTERS.charAt(b - '\b') : b);
                copied = i + 1;
            }
        }
        out.writeBytes(text, copied, end - copied);
    }

    private boolean needsQuotes(byte[] text) {
        for (byte b : text) {
            if (b == options.delimiter() || b == options.quote() || b == '\n' || b == '\r') {
                return true;
            }
        }
        return Arrays.equals(text, options.nullText()) || (types.length == 1 && Arrays.equals(text, END_MARKER));
    }

    private void quoted(byte[] text, ByteBuf out) {
        out.writeByte(options.quote());
        for (byte b : text) {
            if (b == options.quote() || b == options.escape()) {
                out.writeByte(options.escape());
            }
            out.writeByte(b);
        }
        out.writeByte(options.quote());
    }
}
