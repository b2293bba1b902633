package io.freshet.core.codec;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** A growing buffer of variable-length integers and byte strings. */
final class Output {
    private static final int MAX_VARINT_BYTES = 10;
    /** Room after a big byte string, so that the small fields behind it don't copy it again. */
    private static final int TAIL_ROOM = 256;

    private byte[] data = new byte[128];
    private int length;

    void writeUnsigned(long value) {
        data = ByteArrays.grow(data, length + MAX_VARINT_BYTES, length);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            data[length++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        data[length++] = (byte) rest;
    }

    void writeSigned(long value) {
        writeUnsigned(value << 1 ^ value >> 63);
    }

    void writeBytes(byte[] bytes) {
        writeUnsigned(bytes.length);
        if (bytes.length > data.length - length) {
            data = ByteArrays.grow(data, Math.addExact(length, bytes.length + TAIL_ROOM), length);
        }
        System.arraycopy(bytes, 0, data, length, bytes.length);
        length += bytes.length;
    }

    byte[] toBytes() {
        return Arrays.copyOf(data, length);
    }
}
