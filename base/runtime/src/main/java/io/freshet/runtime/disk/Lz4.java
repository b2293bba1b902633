package io.freshet.runtime.disk;

import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.freshet.core.Check;
import io.freshet.core.storage.Slice;
import java.util.Arrays;

/** For bytes that several logs would each take longer to write than to decompress. */
public final class Lz4 {
    private Lz4() {}

    public static byte[] compress(Slice plain) {
        Lz4Compressor compressor = new Lz4Compressor();
        byte[] out = new byte[compressor.maxCompressedLength(plain.length())];
        return Arrays.copyOf(
                out, compressor.compress(plain.data(), plain.offset(), plain.length(), out, 0, out.length));
    }

    public static byte[] decompress(byte[] compressed, int plainBytes) {
        byte[] plain = new byte[plainBytes];
        int length = new Lz4Decompressor().decompress(compressed, 0, compressed.length, plain, 0, plainBytes);
        Check.that(length == plainBytes, "a block has %d bytes instead of %d", length, plainBytes);
        return plain;
    }
}
