package io.freshet.expr.value;

import java.nio.ByteBuffer;

/** Fixed-width pieces of the wire protocol's binary forms, which are big-endian. */
final class Binary {
    private static final byte VERSION = 1;

    private Binary() {}

    /** The text that follows the version of its format. */
    static String versioned(byte[] binary, String type) {
        if (binary.length == 0 || binary[0] != VERSION) {
            throw Errors.invalidBinary(type);
        }
        return Utf8.decode(binary, 1, binary.length - 1);
    }

    static byte[] withVersion(byte[] text) {
        return ByteBuffer.allocate(1 + text.length).put(VERSION).put(text).array();
    }

    static ByteBuffer exactly(byte[] binary, int length, String type) {
        if (binary.length != length) {
            throw Errors.invalidBinary(type);
        }
        return ByteBuffer.wrap(binary);
    }

    /** The low {@code width} bytes of the value. */
    static byte[] integer(long value, int width) {
        byte[] bytes = new byte[width];
        for (int i = 0; i < width; i++) {
            bytes[i] = (byte) (value >> (Byte.SIZE * (width - 1 - i)));
        }
        return bytes;
    }

    /** The next {@code length} bytes, where that is a client's word. */
    static byte[] counted(ByteBuffer in, int length, String type) {
        if (length < 0 || length > in.remaining()) {
            throw Errors.invalidBinary(type);
        }
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }
}
