package io.freshet.runtime.real;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Checks the log in which a RocksDB lists its files. RocksDB itself takes some damage there for a torn write and opens an
 * earlier state, and spins for ever on some more. A checkpoint's manifest is never torn, so here every byte must be sound.
 *
 * <p>The log is in blocks. A fragment lies within one, as a checksum of 4 bytes, a length of 2, a type of 1 and its contents.
 */
final class RocksManifest {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_AT = 4;
    private static final int TYPE_AT = 6;
    private static final int HEADER_BYTES = 7;

    private static final byte WHOLE = 1;
    private static final byte FIRST = 2;
    private static final byte MIDDLE = 3;
    private static final byte LAST = 4;

    private RocksManifest() {}

    /** Throws a corruption if the manifest in this checkpoint's folder is damaged. */
    static void check(Path folder) throws IOException, RocksDBException {
        try (DirectoryStream<Path> manifests = Files.newDirectoryStream(folder, "MANIFEST-*")) {
            for (Path manifest : manifests) {
                if (!isSound(Files.readAllBytes(manifest))) {
                    throw new RocksDBException(
                            manifest.getFileName() + " is damaged",
                            new Status(Status.Code.Corruption, Status.SubCode.None, null));
                }
            }
        }
    }

    static boolean isSound(byte[] manifest) {
        ByteBuffer bytes = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
        boolean inRecord = false;
        int at = 0;
        while (at < manifest.length) {
            int blockEnd = (at / BLOCK_BYTES + 1) * BLOCK_BYTES;
            if (blockEnd - at < HEADER_BYTES) {
                at = blockEnd;
            } else {
                if (at + HEADER_BYTES > manifest.length) {
                    return false;
                }
                int end = at + HEADER_BYTES + bytes.getChar(at + LENGTH_AT);
                byte type = bytes.get(at + TYPE_AT);
                if (end > Math.min(blockEnd, manifest.length)
                        || bytes.getInt(at) != checksum(manifest, at + TYPE_AT, end)
                        || !(inRecord ? type == MIDDLE || type == LAST : type == WHOLE || type == FIRST)) {
                    return false;
                }
                inRecord = type == FIRST || type == MIDDLE;
                at = end;
            }
        }
        return at > 0 && !inRecord;
    }

    /** RocksDB masks the CRCs that it stores. */
    private static int checksum(byte[] bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8;
    }
}
