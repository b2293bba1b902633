package io.freshet.core.codec;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** A growing buffer of variable-length integers and byte strings. */
final class Output {
    private static final int MAX_VARINT_BYTES = 10;
    /** Room after a big byte string, so that the small fields behind it don't copy it again. */
    private static final int TAIL_ROOM = 256;

    /** A thread keeps a buffer of up to this size, which holds a step of the stores or a piece of a checkpoint. */
    private static final int MAX_KEPT_BYTES = 4 << 20;

    private static final ThreadLocal<Output> OF_THREAD = ThreadLocal.withInitial(Output::new);

    private byte[] data = ByteArrays.EMPTY_ARRAY;
    private int length;
    private boolean inUse;
    private int mostBytes;

    /** Ends an encoding that has outgrown what its caller would take. */
    static final class TooLong extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooLong() {
            super("an encoded value is too long");
        }
    }

    private Output() {}

    /** Encodes in the thread's own buffer, since growing a new one makes three times the result in garbage. */
    static byte[] encode(Shape shape, Object value, int mostBytes) {
        Output own = OF_THREAD.get();
        Output out = own.inUse ? new Output() : own;
        out.inUse = true;
        out.mostBytes = mostBytes;
        try {
            shape.write(value, out);
            return Arrays.copyOf(out.data, out.length);
        } finally {
            out.inUse = false;
            out.length = 0;
            if (out.data.length > MAX_KEPT_BYTES) {
                out.data = ByteArrays.EMPTY_ARRAY;
            }
        }
    }

    void writeUnsigned(long value) {
        data = ByteArrays.grow(data, length + MAX_VARINT_BYTES, length);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            data[length++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        data[length++] = (byte) rest;
    }

    int position() {
        return length;
    }

    /** Puts a number in place of one byte that was written earlier. */
    void replaceByte(int at, long value) {
        int end = length;
        int more = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
        data = ByteArrays.grow(data, end + MAX_VARINT_BYTES, end);
        if (more > 0) {
            System.arraycopy(data, at + 1, data, at + 1 + more, end - at - 1);
        }
        length = at;
        writeUnsigned(value);
        length = end + more;
    }

    void writeSigned(long value) {
        writeUnsigned(value << 1 ^ value >> 63);
    }

    void writeBytes(byte[] bytes) {
        writeUnsigned(bytes.length);
        if (bytes.length > data.length - length) {
            if (bytes.length > mostBytes - length) {
                throw new TooLong();
            }
            data = ByteArrays.grow(data, Math.addExact(length, bytes.length + TAIL_ROOM), length);
        }
        System.arraycopy(bytes, 0, data, length, bytes.length);
        length += bytes.length;
    }
}
