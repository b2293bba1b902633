package io.freshet.worker.checkpoint;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A file of blocks, each after its length and a checksum that covers its place too. It is written or read once, in order. */
final class BlockFile implements AutoCloseable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** A damaged length must not make a reader take the whole file into memory. */
    private static final int MAX_BLOCK_BYTES = 32 << 20;

    private final String path;
    private final DiskFile file;
    private long position;

    /** Opens one to read. */
    BlockFile(Disk disk, String path) {
        this.path = path;
        this.file = disk.open(path);
    }

    /** Makes a file of the blocks that {@code writer} gives, each from the start of its array. Nothing is synced, not even its name. */
    static void write(Disk disk, String path, Consumer<Consumer<ByteBuffer>> writer) {
        ScratchFile file = disk.newFile();
        try {
            writer.accept(new Consumer<>() {
                private long position;

                @Override
                public void accept(ByteBuffer block) {
                    Check.that(block.arrayOffset() + block.position() == 0, "a block starts inside its array");
                    int length = block.remaining();
                    ByteBuffer header =
                            ByteBuffer.allocate(HEADER_BYTES).putInt(length).putInt(checksum(block, position));
                    file.append(header.array(), HEADER_BYTES);
                    file.append(block.array(), length);
                    position += HEADER_BYTES + length;
                }
            });
            disk.saveFile(file, path);
        } finally {
            file.close();
        }
    }

    ByteBuffer read() {
        ByteBuffer header = ByteBuffer.wrap(file.read(position, HEADER_BYTES));
        int length = header.remaining() == HEADER_BYTES ? header.getInt() : 0;
        ByteBuffer block = ByteBuffer.wrap(
                length > 0 && length <= MAX_BLOCK_BYTES ? file.read(position + HEADER_BYTES, length) : new byte[0]);
        if (length <= 0 || block.remaining() != length || header.getInt() != checksum(block, position)) {
            throw new DiskException(path + " is damaged or cut short", null);
        }
        position += HEADER_BYTES + length;
        return block;
    }

    @Override
    public void close() {
        file.close();
    }

    private static int checksum(ByteBuffer block, long position) {
        CRC32C crc = new CRC32C();
        crc.update(block.duplicate());
        return (int) (crc.getValue() ^ Hashing.hash(position));
    }
}
