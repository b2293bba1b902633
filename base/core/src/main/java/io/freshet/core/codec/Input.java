package io.freshet.core.codec;

import java.nio.ByteBuffer;

/** Reads what {@link Output} wrote. No length in the bytes can make it allocate more than they hold. */
final class Input {
    /** Well above the nesting of any plan that the binder accepts, and within a thread's stack. */
    private static final int MAX_DEPTH = 1200;

    private final ByteBuffer bytes;
    private int depth;

    Input(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && bytes.hasRemaining(); shift += 7) {
            byte next = bytes.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new CodecException("a number is cut short or too long");
    }

    /** Passes over the next number only if it is zero. */
    boolean skipZero() {
        boolean isZero = bytes.hasRemaining() && bytes.get(bytes.position()) == 0;
        skip(isZero ? 1 : 0);
        return isZero;
    }

    long readSigned() {
        long value = readUnsigned();
        return value >>> 1 ^ -(value & 1);
    }

    /** The number of elements that follow, each of which takes at least a byte. */
    int readCount() {
        long count = readUnsigned();
        if (count < 0 || count > bytes.remaining()) {
            throw new CodecException("a length of " + count + " runs past the end");
        }
        return (int) count;
    }

    byte[] readBytes() {
        byte[] result = new byte[readCount()];
        bytes.get(result);
        return result;
    }

    void skip(long length) {
        if (length < 0 || length > bytes.remaining()) {
            throw new CodecException("a length of " + length + " runs past the end");
        }
        bytes.position(bytes.position() + (int) length);
    }

    void enter() {
        if (++depth > MAX_DEPTH) {
            throw new CodecException("records are nested over " + MAX_DEPTH + " deep");
        }
    }

    void leave() {
        depth--;
    }
}
