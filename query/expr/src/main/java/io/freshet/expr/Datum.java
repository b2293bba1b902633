package io.freshet.expr;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlError;
import io.freshet.core.codec.Tag;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.core.row.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One value on its own, for literals, parameters and conversions; batches keep theirs in vectors and rows. Two datums
 * are equal when their encodings are, which is stricter than SQL's equality.
 */
public sealed interface Datum extends Contents {
    Datum NULL = new Null();
    Datum TRUE = new Word(1);
    Datum FALSE = new Word(0);

    RowBuilder addTo(RowBuilder row);

    void setIn(Vector vector, int row);

    static Datum of(long word) {
        return new Word(word);
    }

    static Datum of(boolean value) {
        return value ? TRUE : FALSE;
    }

    static Datum of(byte[] bytes) {
        return new Bytes(bytes);
    }

    static Datum of(String text) {
        return new Bytes(text.getBytes(UTF_8));
    }

    static Datum ofDouble(double value) {
        return new Word(Double.doubleToLongBits(value));
    }

    static Datum of(Vector vector, int row) {
        return switch (vector.tag(row)) {
            case RowFormat.NULL -> NULL;
            case RowFormat.WORD -> new Word(vector.word(row));
            case RowFormat.BYTES -> new Bytes(vector.bytes(row));
            default -> new Failure(vector.error(row));
        };
    }

    static Datum of(RowReader row, int column) {
        return decode(row.data(), row.start(column));
    }

    /** The value encoded at {@code at} in a row. */
    static Datum decode(byte[] row, int at) {
        byte tag = RowFormat.tag(row, at);
        if (tag <= RowFormat.WORD) {
            return tag == RowFormat.NULL ? NULL : new Word(RowFormat.word(row, at));
        }
        int offset = RowFormat.payloadOffset(row, at);
        int length = RowFormat.payloadLength(row, at);
        return tag == RowFormat.BYTES
                ? new Bytes(Arrays.copyOfRange(row, offset, offset + length))
                : new Failure(SqlError.fromBytes(row, offset, length));
    }

    /** All the values of an encoded row. */
    static List<Datum> fromRow(byte[] row) {
        List<Datum> values = new ArrayList<>();
        for (int at = 0; at < row.length; at = RowFormat.skip(row, at)) {
            values.add(decode(row, at));
        }
        return values;
    }

    static byte[] toRow(List<Datum> values) {
        RowBuilder row = new RowBuilder();
        values.forEach(value -> value.addTo(row));
        return row.toBytes();
    }

    @Tag(1)
    record Null() implements Datum {
        @Override
        public boolean isNull() {
            return true;
        }

        @Override
        public RowBuilder addTo(RowBuilder row) {
            return row.addNull();
        }

        @Override
        public void setIn(Vector vector, int row) {
            vector.setNull(row);
        }
    }

    @Tag(2)
    record Word(long word) implements Datum {

        @Override
        public RowBuilder addTo(RowBuilder row) {
            return row.addWord(word);
        }

        @Override
        public void setIn(Vector vector, int row) {
            vector.setWord(row, word);
        }
    }

    @Tag(3)
    record Bytes(byte[] bytes) implements Datum {

        @Override
        public RowBuilder addTo(RowBuilder row) {
            return row.addBytes(bytes);
        }

        @Override
        public void setIn(Vector vector, int row) {
            vector.setBytes(row, bytes);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }

        @Override
        public String toString() {
            return "Bytes" + Arrays.toString(bytes);
        }
    }

    /** An ERROR value. Reading its contents throws the error. */
    @Tag(4)
    record Failure(SqlError error) implements Datum {

        @Override
        public RowBuilder addTo(RowBuilder row) {
            return row.addError(error);
        }

        @Override
        public void setIn(Vector vector, int row) {
            vector.setError(row, error);
        }
    }
}
