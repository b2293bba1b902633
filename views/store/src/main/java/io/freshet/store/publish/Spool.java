package io.freshet.store.publish;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.DiskException;
import io.freshet.store.protocol.ViewDelta;
import java.util.zip.CRC32C;

/**
 * Holds the batches of one step on disk. Writing blocks the loop, which is what slows down the ranges that deliver them.
 */
final class Spool {
    private static final Codec<ViewDelta> DELTAS = Codec.of(ViewDelta.class);

    private final ScratchFile file;

    private long end;

    Spool(ScratchFile file) {
        this.file = file;
    }

    KeptDelta write(ViewDelta delta) {
        byte[] bytes = DELTAS.encode(delta);
        long position = end;
        int length = bytes.length;
        long checksum = checksum(bytes);
        file.append(bytes, length);
        end += length;
        return new KeptDelta(delta.view(), delta.byteSize(), () -> read(position, length, checksum));
    }

    /** Frees the disk. No delta may be read after this. */
    void close() {
        file.close();
    }

    private RowBatch read(long position, int length, long checksum) {
        byte[] bytes = new byte[length];
        file.read(position, bytes, length);
        if (checksum(bytes) != checksum) {
            throw new DiskException("the disk spoiled a step that was waiting for the stores", null);
        }
        return DELTAS.decode(bytes).rows();
    }

    private static long checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }
}
