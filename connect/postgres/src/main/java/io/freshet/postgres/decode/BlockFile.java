package io.freshet.postgres.decode;

import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Blocks of bytes that only the leader needs, in a file that is made for the first and deleted when it is closed. */
public final class BlockFile implements AutoCloseable {
    /** Whatever an earlier leadership has left here can be deleted. */
    public static final String FOLDER = "backlog";

    public record Block(long position, int length, int checksum) {}

    private final Disk disk;
    private final long leastFreeBytes;
    private final String path = FOLDER + "/" + UUID.randomUUID();
    private @Nullable DiskFile file;
    private long written;

    /** One that leaves this much of the disk free. */
    public BlockFile(Disk disk, long leastFreeBytes) {
        this.disk = disk;
        this.leastFreeBytes = leastFreeBytes;
    }

    /** Null if the disk has no room for it. */
    public @Nullable Block append(byte[] bytes, int length) {
        if (disk.freeBytes() - length < leastFreeBytes) {
            return null;
        }
        file = file == null ? disk.open(path) : file;
        file.write(written, ByteBuffer.wrap(bytes, 0, length));
        written += length;
        return new Block(written - length, length, checksum(bytes, length));
    }

    /** Null if the disk has damaged it. */
    public byte @Nullable [] read(Block block) {
        byte[] bytes = file == null ? new byte[0] : file.read(block.position(), block.length());
        return bytes.length == block.length() && checksum(bytes, bytes.length) == block.checksum() ? bytes : null;
    }

    public long size() {
        return written;
    }

    /** It can be used again, from empty. */
    @Override
    public void close() {
        if (file != null) {
            file.close();
            disk.delete(path);
            file = null;
        }
        written = 0;
    }

    @Override
    public String toString() {
        return path;
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
