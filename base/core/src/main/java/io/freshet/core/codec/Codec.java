package io.freshet.core.codec;

import java.nio.ByteBuffer;

/**
 * Turns a value into compact bytes and back. It takes records, enums, sealed interfaces over those, {@code List},
 * {@code Set}, {@code Map} and their sorted forms, primitives, {@code String}, {@code byte[]}, {@code int[]} and
 * {@code long[]}, in any nesting. Only what is marked {@code @Nullable} may be null.
 *
 * <p>Each case of an enum or a sealed interface has a {@link Tag}. Old bytes stay readable when a case is added, or a
 * {@code @Nullable} field to the end of a record, and old readers skip such a field. Either needs a {@link Since}, and
 * any other change takes a new record that {@link Replaces} the old.
 */
public final class Codec<T> {
    private final Class<T> type;
    private final Shape shape;

    private Codec(Class<T> type) {
        this.type = type;
        this.shape = Shapes.of(type);
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type);
    }

    public byte[] encode(T value) {
        return Output.encode(shape, value, Integer.MAX_VALUE);
    }

    /**
     * The length of the encoded value, or some greater number than the limit. It gives up soon after that, since a value that shares one long
     * string many times is far bigger encoded than in memory.
     */
    public long lengthUpTo(T value, int mostBytes) {
        try {
            return Output.encode(shape, value, mostBytes).length;
        } catch (Output.TooLong _) {
            return mostBytes + 1L;
        }
    }

    /** Reads exactly one value, or throws {@link CodecException}. */
    public T decode(byte[] bytes) {
        return decode(ByteBuffer.wrap(bytes));
    }

    /**
     * Reads all that remains of the buffer. The result shares nothing with it.
     *
     * @throws CodecException if the bytes are not exactly one value
     */
    public T decode(ByteBuffer bytes) {
        try {
            T value = type.cast(shape.read(new Input(bytes)));
            if (value == null || bytes.hasRemaining()) {
                throw new CodecException("bytes are left over after a " + type.getSimpleName());
            }
            return value;
        } catch (ArithmeticException e) {
            throw new CodecException("a number in a " + type.getSimpleName() + " is out of range", e);
        }
    }
}
