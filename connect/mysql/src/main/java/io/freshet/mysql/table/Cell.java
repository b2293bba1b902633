package io.freshet.mysql.table;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.deserialization.AbstractRowsEventDataDeserializer;
import io.freshet.connect.api.Edits;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.Utf8;
import io.freshet.expr.value.ValueType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Reads one column's values, from a query's text and from the log's bytes. Both ways end in the same code, so they can't differ. */
final class Cell {
    /** The UTF-8 for each byte of MySQL's latin1. That is Windows' code page, whose five undefined bytes stand for themselves. */
    private static final byte[][] LATIN1 = IntStream.range(0, 1 << Byte.SIZE)
            .mapToObj(code -> new String(new byte[] {(byte) code}, Charset.forName("windows-1252"))
                    .replace('\uFFFD', (char) code)
                    .getBytes(UTF_8))
            .toArray(byte[][]::new);

    private static final int FIRST_YEAR = 1900;

    private final Column column;
    private final boolean isNumeric;
    private final boolean isForKeys;

    /** @param isForKeys whether values that MySQL shows alike must differ */
    Cell(Column column, SqlType type, boolean isForKeys) {
        this.isForKeys = isForKeys;
        this.column = column;
        this.isNumeric = type.kind() == TypeKind.NUMERIC;
    }

    /** Adds what {@link Column#expression} gave. */
    void addText(byte[] data, int at, int length, RowBuilder out) throws Unheld {
        switch (column.kind()) {
            case SIGNED, UNSIGNED, BITS, YEAR, ENUM, SET -> addWhole(parseWhole(data, at, length), out);
            case DECIMAL -> addDecimal(data, at, length, out);
            case FLOATING -> addFloating(Double.parseDouble(new String(data, at, length, US_ASCII)), out);
            case DATE, DATETIME, TIMESTAMP, TIME -> Times.addText(column.kind(), data, at, length, out);
            case UTF8, LATIN1, BYTES -> addString(data, at, length, out);
            case JSON -> addJson(new String(data, at, length, UTF_8), out);
            case LEFT_OUT -> throw new IllegalStateException(column.name() + " is left out");
        }
    }

    /** Adds a value of a row in the log, without the length before it. */
    void addLogged(byte[] data, int at, int length, int metadata, RowBuilder out) throws Unheld {
        int spare = Long.SIZE - Byte.SIZE * length;
        switch (column.kind()) {
            case SIGNED -> addWhole(Bytes.little(data, at, length) << spare >> spare, out);
            case UNSIGNED, ENUM, SET -> addWhole(Bytes.little(data, at, length), out);
            case BITS -> addWhole(Bytes.big(data, at, length), out);
            case YEAR -> addWhole(data[at] == 0 ? 0 : FIRST_YEAR + Byte.toUnsignedInt(data[at]), out);
            case DECIMAL ->
                Numerics.of(AbstractRowsEventDataDeserializer.asBigDecimal(
                                        metadata & 0xFF,
                                        metadata >> Byte.SIZE,
                                        Arrays.copyOfRange(data, at, at + length))
                                .setScale(metadata >> Byte.SIZE))
                        .addTo(out);
            case FLOATING ->
                addFloating(
                        length == Float.BYTES
                                ? Float.intBitsToFloat((int) Bytes.little(data, at, length))
                                : Double.longBitsToDouble(Bytes.little(data, at, length)),
                        out);
            case DATE, DATETIME, TIMESTAMP, TIME -> Times.addLogged(column.kind(), data, at, length, out);
            case UTF8, LATIN1, BYTES -> addString(data, at, length, out);
            case JSON -> addJson(JsonText.of(Arrays.copyOfRange(data, at, at + length)), out);
            case LEFT_OUT -> throw new IllegalStateException(column.name() + " is left out");
        }
    }

    /** One over the highest signed value wraps, as in the log. */
    private static long parseWhole(byte[] data, int at, int length) {
        boolean negative = data[at] == '-';
        long value = 0;
        for (int i = negative ? at + 1 : at; i < at + length; i++) {
            value = data[i] == '.' ? value : 10 * value + data[i] - '0';
        }
        return negative ? -value : value;
    }

    private static void addDecimal(byte[] data, int at, int length, RowBuilder out) {
        int point = at;
        while (point < at + length && data[point] != '.') {
            point++;
        }
        (length <= 18
                        ? Numerics.of(parseWhole(data, at, length), Math.max(0, at + length - point - 1))
                        : Numerics.of(new BigDecimal(new String(data, at, length, US_ASCII))))
                .addTo(out);
    }

    private static void addFloating(double value, RowBuilder out) {
        out.addWord(Double.doubleToLongBits(value));
    }

    private void addWhole(long value, RowBuilder out) throws Unheld {
        if (column.kind() == Column.Kind.ENUM) {
            if (value < 1 || value > column.labels().size()) {
                throw new Unheld("is none of its labels", Long.toString(value).getBytes(US_ASCII));
            }
            out.addText(column.labels().get((int) value - 1));
        } else if (column.kind() == Column.Kind.SET) {
            out.addText(membersOf(value));
        } else if (isNumeric) {
            (value >= 0 ? Numerics.of(value, 0) : Numerics.of(new BigDecimal(Long.toUnsignedString(value)))).addTo(out);
        } else {
            out.addWord(value);
        }
    }

    /** MySQL writes no comma after an empty first member, so two values have each such text. No label has a comma. */
    private String membersOf(long value) {
        StringJoiner members = new StringJoiner(",");
        for (int bit = 0; bit < column.labels().size(); bit++) {
            String label = column.labels().get(bit);
            if ((value >>> bit & 1) == 1 && (isForKeys || !label.isEmpty() || members.length() > 0)) {
                members.add(label);
            }
        }
        return isForKeys && value != 0 && members.length() == 0 ? "," : members.toString();
    }

    private void addString(byte[] data, int at, int length, RowBuilder out) throws Unheld {
        if (length < column.size()) {
            out.addBytes(Arrays.copyOf(Arrays.copyOfRange(data, at, at + length), column.size()));
        } else if (column.kind() == Column.Kind.BYTES || isPlainAscii(data, at, length)) {
            out.addBytes(data, at, length);
        } else {
            byte[] stored = Arrays.copyOfRange(data, at, at + length);
            byte[] text = column.kind() == Column.Kind.LATIN1 ? fromLatin1(stored) : stored;
            try {
                Utf8.decode(text, 0, text.length);
            } catch (SqlException e) {
                throw new Unheld("holds a zero byte, or is not valid UTF-8", stored);
            }
            out.addBytes(text);
        }
    }

    private static boolean isPlainAscii(byte[] data, int at, int length) {
        for (int i = at; i < at + length; i++) {
            if (data[i] <= 0) {
                return false;
            }
        }
        return true;
    }

    private static byte[] fromLatin1(byte[] stored) throws Unheld {
        long length = 0;
        for (byte one : stored) {
            length += LATIN1[Byte.toUnsignedInt(one)].length;
        }
        if (length > Edits.MOST_ROW_BYTES) {
            throw Unheld.tooBig(stored);
        }
        ByteBuffer text = ByteBuffer.allocate((int) length);
        for (byte one : stored) {
            text.put(LATIN1[Byte.toUnsignedInt(one)]);
        }
        return text.array();
    }

    private static void addJson(String text, RowBuilder out) throws Unheld {
        try {
            ValueType.of(SqlType.JSONB).parse(text).addTo(out);
        } catch (SqlException e) {
            throw new Unheld("can't be mapped to jsonb", new byte[0]);
        }
    }
}
