package io.freshet.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Bytes;
import io.freshet.core.SqlError;
import java.util.Arrays;

/** A reusable buffer that builds one row or key, a value at a time. */
public final class RowBuilder {
    private byte[] data;
    private int length;

    public RowBuilder() {
        this(0);
    }

    /** For about so many bytes. */
    public RowBuilder(int bytes) {
        data = new byte[Math.max(64, bytes)];
    }

    public RowBuilder clear() {
        length = 0;
        return this;
    }

    /** Takes back what was added since it had this length. */
    public RowBuilder truncate(int earlier) {
        length = earlier;
        return this;
    }

    public RowBuilder addNull() {
        reserve(0);
        data[length++] = RowFormat.NULL;
        return this;
    }

    public RowBuilder addWord(long word) {
        reserve(0);
        length = RowFormat.putWord(data, length, word);
        return this;
    }

    public RowBuilder addBytes(byte[] bytes) {
        return addBytes(bytes, 0, bytes.length);
    }

    public RowBuilder addBytes(byte[] bytes, int offset, int count) {
        return addPayload(RowFormat.BYTES, bytes, offset, count);
    }

    public RowBuilder addText(String text) {
        return addBytes(text.getBytes(UTF_8));
    }

    public RowBuilder addError(SqlError error) {
        byte[] bytes = error.toBytes();
        return addPayload(RowFormat.ERROR, bytes, 0, bytes.length);
    }

    /** Adds one value of a column. */
    public RowBuilder add(Vector column, int row) {
        byte tag = column.tag(row);
        return switch (tag) {
            case RowFormat.NULL -> addNull();
            case RowFormat.WORD -> addWord(column.word(row));
            default -> addPayload(tag, column.heap(), column.offset(row), column.length(row));
        };
    }

    /** Adds values that are already encoded: a field, several fields or a whole row. */
    public RowBuilder addEncoded(byte[] row, int offset, int count) {
        reserve(count);
        Bytes.append(row, offset, data, length, count);
        length += count;
        return this;
    }

    private RowBuilder addPayload(byte tag, byte[] bytes, int offset, int count) {
        reserve(count);
        length = RowFormat.putPayload(data, length, tag, bytes, offset, count);
        return this;
    }

    private void reserve(int payload) {
        if (payload >= Allowance.BIG_BYTES) {
            // The buffer is used again for each row, but whoever takes the rows keeps them all.
            Allowance.spend(payload);
        }
        int needed = length + payload + RowFormat.SLACK;
        if (needed > data.length) {
            data = Allowance.grow(data, needed, length);
        }
    }

    /** The buffer, whose first {@link #length} bytes are the row. It is valid until the next change. */
    public byte[] data() {
        return data;
    }

    public int length() {
        return length;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(data, length);
    }
}
