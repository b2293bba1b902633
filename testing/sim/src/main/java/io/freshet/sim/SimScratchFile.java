package io.freshet.sim;

import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Scratch dies with the process, so only its saved form is among the disk's files. */
public final class SimScratchFile implements ScratchFile {
    private static final int BYTES_PER_FAULT = 31;

    private byte[] contents = {};
    private int size;
    private boolean closed;

    static SimScratchFile open(Disk disk, String path) {
        if (!disk.exists(path)) {
            throw new DiskException(path + " is missing", null);
        }
        try (DiskFile saved = disk.open(path)) {
            SimScratchFile file = new SimScratchFile();
            file.size = Math.toIntExact(saved.size());
            file.contents = saved.read(0, file.size);
            return file;
        }
    }

    void save(Disk disk, String path) {
        require(size);
        try (DiskFile saved = disk.open(path)) {
            saved.write(0, ByteBuffer.wrap(contents, 0, size));
        }
    }

    public SimScratchFile copy() {
        require(size);
        SimScratchFile copy = new SimScratchFile();
        copy.append(contents, size);
        return copy;
    }

    void spoil() {
        for (int at = 0; at < size; at += BYTES_PER_FAULT) {
            contents[at]++;
        }
    }

    public boolean isClosed() {
        return closed;
    }

    @Override
    public void append(byte[] bytes, int length) {
        require(size);
        if (size + length > contents.length) {
            contents = Arrays.copyOf(contents, Math.max(size + length, 2 * size));
        }
        System.arraycopy(bytes, 0, contents, size, length);
        size += length;
    }

    @Override
    public void read(long position, byte[] into, int length) {
        require(position + length);
        System.arraycopy(contents, (int) position, into, 0, length);
    }

    @Override
    public void close() {
        closed = true;
        contents = new byte[0];
    }

    private void require(long bytes) {
        if (closed || bytes > size) {
            throw new DiskException("a scratch file is " + (closed ? "closed" : "cut short"), null);
        }
    }
}
