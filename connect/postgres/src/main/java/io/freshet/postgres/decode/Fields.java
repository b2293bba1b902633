package io.freshet.postgres.decode;

import io.freshet.core.Bytes;
import io.freshet.postgres.server.CodePage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The fields of one row as the server sent them. It is reused, and its bytes are the caller's. */
final class Fields {
    static final int NULL = -1;
    static final int UNCHANGED = -2;
    static final int TOO_LONG = -3;
    /** Stands for a value that was left out: as its kind in a tuple, and after a backslash in a line. */
    static final byte TOO_LONG_MARK = '!';

    private final IntArrayList offsets = new IntArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private byte[] data = new byte[0];

    /** Reads a tuple of the replication protocol. */
    @SuppressWarnings("ByteBufferBackingArray") // Messages are wrapped arrays.
    Fields readTuple(ByteBuffer message, @Nullable CodePage codePage) {
        start(message.array());
        for (int count = message.getShort(); count > 0; count--) {
            int length = switch (message.get()) {
                case 'n' -> NULL;
                case 'u' -> UNCHANGED;
                case TOO_LONG_MARK -> TOO_LONG;
                default -> message.getInt();
            };
            add(message.position(), length);
            message.position(message.position() + Math.max(length, 0));
        }
        if (codePage != null) {
            convert(codePage);
        }
        return this;
    }

    /** Reads a line of COPY's text format, and undoes its escapes in place. */
    Fields readLine(byte[] line) {
        start(line);
        for (int start = 0; start < line.length; ) {
            int at = Bytes.indexOfEither(line, start, line.length - 1, '\t', '\\');
            if (line[at] == '\\') {
                at = addEscaped(start, at);
            } else {
                add(start, at - start);
            }
            start = at + 1;
        }
        return this;
    }

    /** Adds a field of a line, and gives the place of the tab or newline after it. */
    private int addEscaped(int start, int firstEscape) {
        int end = firstEscape;
        int at = firstEscape;
        byte mark = data[firstEscape + 1];
        for (; data[at] != '\t' && data[at] != '\n'; at++) {
            data[end++] = data[at] == '\\' ? unescaped(data[++at]) : data[at];
        }
        add(start, mark == 'N' ? NULL : mark == TOO_LONG_MARK ? TOO_LONG : end - start);
        return at;
    }

    boolean hasUnchanged() {
        return lengths.contains(UNCHANGED);
    }

    byte[] data() {
        return data;
    }

    int count() {
        return lengths.size();
    }

    int offset(int field) {
        return offsets.getInt(field);
    }

    /** The field's length, or {@link #NULL}, {@link #UNCHANGED} or {@link #TOO_LONG}. */
    int length(int field) {
        return lengths.getInt(field);
    }

    private void convert(CodePage codePage) {
        ByteArrayOutputStream converted = new ByteArrayOutputStream();
        for (int field = 0; field < count(); field++) {
            int from = offsets.set(field, converted.size());
            if (length(field) > 0) {
                converted.writeBytes(codePage.toUtf8(data, from, length(field)));
                lengths.set(field, converted.size() - offset(field));
            }
        }
        data = converted.toByteArray();
    }

    private void start(byte[] bytes) {
        data = bytes;
        offsets.clear();
        lengths.clear();
    }

    private void add(int offset, int length) {
        offsets.add(offset);
        lengths.add(length);
    }

    private static byte unescaped(byte escaped) {
        return switch (escaped) {
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'v' -> 0x0b;
            default -> escaped;
        };
    }
}
