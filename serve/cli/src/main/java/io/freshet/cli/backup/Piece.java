package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.freshet.core.row.RowBatch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * A file with a few megabytes of a source's rows. It is a series of chunks, each a header and then its rows as one frame of zstd.
 * The source's own file lists the hashes of its pieces, in the order of their numbers.
 */
record Piece(String name, String hash) {
    /** That of a source's file which is such a list. */
    static final int LIST_VERSION = 5;

    /** The table, the number of rows, their bytes, and the frame's. */
    private static final int HEADER_BYTES = 4 * Integer.BYTES;

    private static final int LEVEL = 1;

    static String nameOf(String source, int number) {
        return String.format(Locale.ROOT, "%s.rows-%06d", source, number);
    }

    static ByteBuffer pack(SavedRows chunk) {
        byte[] rows = chunk.rows().data();
        byte[] packed = new byte[HEADER_BYTES + Math.toIntExact(Zstd.compressBound(rows.length))];
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true)) {
            int length =
                    zstd.compressByteArray(packed, HEADER_BYTES, packed.length - HEADER_BYTES, rows, 0, rows.length);
            ByteBuffer.wrap(packed)
                    .putInt(chunk.table())
                    .putInt(chunk.rows().size())
                    .putInt(rows.length)
                    .putInt(length);
            return ByteBuffer.wrap(packed, 0, HEADER_BYTES + length);
        }
    }

    /** Takes the chunks that have been put in the buffer. */
    static Piece write(BackupFiles files, String name, ByteBuffer packed) throws IOException {
        MessageDigest digest = Checksums.newDigest();
        try (OutputStream out = new DigestOutputStream(files.create(name), digest)) {
            out.write(packed.array(), packed.arrayOffset(), packed.position());
        }
        return new Piece(name, Checksums.hex(digest));
    }

    /** It hands over no row unless the whole file is sound. */
    void read(BackupFiles files, Consumer<SavedRows> consumer) throws IOException {
        byte[] bytes;
        try (InputStream in = files.open(name)) {
            bytes = in.readAllBytes();
        }
        MessageDigest digest = Checksums.newDigest();
        digest.update(bytes);
        require(Checksums.hex(digest).equals(hash), files.describe(name) + " is damaged, or belongs to another backup");
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
                int table = in.getInt();
                int count = in.getInt();
                byte[] rows = new byte[in.getInt()];
                int length = in.getInt();
                zstd.decompressByteArray(rows, 0, rows.length, bytes, in.position(), length);
                in.position(in.position() + length);
                consumer.accept(new SavedRows(table, new RowBatch(count, rows)));
            }
        }
    }
}
