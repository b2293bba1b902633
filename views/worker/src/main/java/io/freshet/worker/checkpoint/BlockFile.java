package io.freshet.worker.checkpoint;

import io.freshet.core.Hashing;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A file of blocks, each after its length and a checksum that covers its place too. It is written or read once, in order. */
final class BlockFile implements AutoCloseable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** A damaged length must not make a reader take the whole file into memory. */
    private static final int MAX_BLOCK_BYTES = 32 << 20;

    private final String path;
    private final DiskFile file;
    private long position;

    BlockFile(Disk disk, String path) {
        this.path = path;
        this.file = disk.open(path);
    }

    void write(ByteBuffer block) {
        int length = block.remaining();
        file.write(
                position,
                ByteBuffer.allocate(HEADER_BYTES)
                        .putInt(length)
                        .putInt(checksum(block))
                        .flip());
        file.write(position + HEADER_BYTES, block);
        position += HEADER_BYTES + length;
    }

    ByteBuffer read() {
        ByteBuffer header = ByteBuffer.wrap(file.read(position, HEADER_BYTES));
        int length = header.remaining() == HEADER_BYTES ? header.getInt() : 0;
        ByteBuffer block = ByteBuffer.wrap(
                length > 0 && length <= MAX_BLOCK_BYTES ? file.read(position + HEADER_BYTES, length) : new byte[0]);
        if (length <= 0 || block.remaining() != length || header.getInt() != checksum(block)) {
            throw new DiskException(path + " is damaged or cut short", null);
        }
        position += HEADER_BYTES + length;
        return block;
    }

    @Override
    public void close() {
        file.close();
    }

    private int checksum(ByteBuffer block) {
        CRC32C crc = new CRC32C();
        crc.update(block.duplicate());
        return (int) (crc.getValue() ^ Hashing.hash(position));
    }
}
