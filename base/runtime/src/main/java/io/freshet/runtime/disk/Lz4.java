package io.freshet.runtime.disk;

import io.freshet.core.Check;
import io.freshet.core.storage.Slice;
import net.jpountz.lz4.LZ4Factory;

/**
 * For bytes that several logs would each take longer to write than to decompress. It is the native library, since one in Java is
 * slow for the first seconds of a copy: see {@code journal/first-copy.md}.
 */
public final class Lz4 {
    private static final LZ4Factory LIBRARY = LZ4Factory.fastestInstance();

    private Lz4() {}

    public static byte[] compress(Slice plain) {
        return LIBRARY.fastCompressor().compress(plain.data(), plain.offset(), plain.length());
    }

    public static byte[] decompress(byte[] compressed, int plainBytes) {
        byte[] plain = new byte[plainBytes];
        int length = LIBRARY.safeDecompressor().decompress(compressed, plain);
        Check.that(length == plainBytes, "a block has %d bytes instead of %d", length, plainBytes);
        return plain;
    }
}
