package io.freshet.postgres.decode;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;

/** The fields of one row as the server sent them. It is reused, and its bytes are the caller's. */
final class Fields {
    static final int NULL = -1;
    static final int UNCHANGED = -2;

    private final IntArrayList offsets = new IntArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private byte[] data = new byte[0];

    /** Reads a tuple of the replication protocol. */
    @SuppressWarnings("ByteBufferBackingArray") // Messages are wrapped arrays.
    Fields readTuple(ByteBuffer message) {
        start(message.array());
        for (int count = message.getShort(); count > 0; count--) {
            int length = switch (message.get()) {
                case 'n' -> NULL;
                case 'u' -> UNCHANGED;
                default -> message.getInt();
            };
            add(message.position(), length);
            message.position(message.position() + Math.max(length, 0));
        }
        return this;
    }

    /** Reads a line of COPY's text format, and undoes its escapes in place. */
    Fields readLine(byte[] line) {
        start(line);
        int start = 0;
        int end = 0;
        boolean isNull = false;
        for (int at = 0; at < line.length; at++) {
            byte next = line[at];
            if (next == '\t' || next == '\n') {
                add(start, isNull ? NULL : end - start);
                start = end;
                isNull = false;
            } else if (next == '\\') {
                isNull = line[++at] == 'N';
                line[end++] = unescaped(line[at]);
            } else {
                line[end++] = next;
            }
        }
        return this;
    }

    byte[] data() {
        return data;
    }

    int offset(int field) {
        return offsets.getInt(field);
    }

    /** The field's length, or {@link #NULL} or {@link #UNCHANGED}. */
    int length(int field) {
        return lengths.getInt(field);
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
