package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.Arrays;

/** The fields of one record, with quotes and escapes resolved. It is reused for each record. */
final class Fields {
    /** PostgreSQL's limit on a table's columns, which no valid record can pass. */
    private static final int MAX_FIELDS = 1600;

    /** How a field was written. Only a bare field can stand for NULL, unless an option says otherwise. */
    enum Kind {
        BARE,
        QUOTED,
        NULL,
        DEFAULT
    }

    private byte[] bytes = new byte[1024];
    private int[] bounds = new int[17];
    private Kind[] kinds = new Kind[16];
    private int count;

    /** Empties the record, and returns a buffer of at least that size to put its fields in, end to end. */
    byte[] reset(int capacity) {
        count = 0;
        if (bytes.length < capacity) {
            bytes = new byte[Math.max(capacity, 2 * bytes.length)];
        }
        return bytes;
    }

    /** Adds the field that starts where the last one ended. */
    void add(Kind kind, int end) {
        if (count == MAX_FIELDS) {
            throw new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "extra data after last expected column");
        }
        if (count == kinds.length) {
            kinds = Arrays.copyOf(kinds, 2 * count);
            bounds = Arrays.copyOf(bounds, 2 * count + 1);
        }
        kinds[count++] = kind;
        bounds[count] = end;
    }

    int count() {
        return count;
    }

    Kind kind(int field) {
        return kinds[field];
    }

    byte[] bytes() {
        return bytes;
    }

    int start(int field) {
        return bounds[field];
    }

    int length(int field) {
        return bounds[field + 1] - bounds[field];
    }

    boolean is(int field, byte[] text) {
        return Arrays.equals(bytes, bounds[field], bounds[field + 1], text, 0, text.length);
    }

    String text(int field) {
        return new String(bytes, start(field), length(field), UTF_8);
    }

    /** Whether the record is a blank line or bare delimiters, as a spreadsheet saves an empty row. */
    boolean isEmptyRow() {
        if (bounds[count] > 0) {
            return false;
        }
        for (int i = 0; i < count; i++) {
            if (kinds[i] == Kind.QUOTED) {
                return false;
            }
        }
        return true;
    }
}
