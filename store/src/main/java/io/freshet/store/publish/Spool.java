package io.freshet.store.publish;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.DiskException;
import io.freshet.store.protocol.ViewDelta;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Holds the batches of one step on disk. Writing blocks the loop, which is what slows down the ranges that deliver them.
 */
final class Spool {
    private static final Codec<ViewDelta> DELTAS = Codec.of(ViewDelta.class);

    private final ScratchFile file;
    private final List<KeptDelta> written = new ArrayList<>();
    private long end;

    Spool(ScratchFile file) {
        this.file = file;
    }

    void write(List<ViewDelta> deltas) {
        for (ViewDelta delta : deltas) {
            byte[] bytes = DELTAS.encode(delta);
            long position = end;
            int length = bytes.length;
            long checksum = checksum(bytes);
            file.append(bytes, length);
            end += length;
            written.add(new KeptDelta(delta.view(), delta.byteSize(), () -> read(position, length, checksum)));
        }
    }

    /** All that has been written, sorted by view. */
    List<KeptDelta> deltas() {
        return written.stream()
                .sorted(Comparator.comparingLong(KeptDelta::view))
                .toList();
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
