package io.freshet.runtime.disk;

import java.nio.ByteBuffer;

/** An open file. Calls block, may come from any thread, and throw {@link DiskException}. */
public interface DiskFile extends AutoCloseable {
    /** The file's length. */
    long size();

    /** Reads {@code length} bytes at {@code position}, or as many as there are before the file's end. */
    byte[] read(long position, int length);

    /** Like the other {@code read}, into what remains of a buffer. */
    default void read(long position, ByteBuffer into) {
        into.put(read(position, into.remaining()));
    }

    /** Writes all that remains of the buffer at {@code position}, which is at most the file's length. */
    void write(long position, ByteBuffer bytes);

    /** Cuts the file down to this length. */
    void truncate(long size);

    /** Makes every earlier write durable. Until then a power loss may drop or tear any of them. */
    void sync();

    @Override
    void close();
}
