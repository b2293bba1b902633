package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.DiskException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scratch file of the machine's. Nothing is synced. */
public final class ChannelFile implements ScratchFile {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelFile.class);

    private final Path path;
    private final FileChannel channel;

    public ChannelFile(Path path) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path, CREATE, READ, WRITE);
    }

    Path path() {
        return path;
    }

    @Override
    public void append(byte[] bytes, int length) {
        try {
            for (int done = 0; done < length; ) {
                done += channel.write(part(bytes, done, length));
            }
        } catch (IOException e) {
            throw new DiskException("cannot write " + path + ": " + e, e);
        }
    }

    @Override
    public void read(long position, byte[] into, int length) {
        try {
            for (int done = 0; done < length; ) {
                int count = channel.read(part(into, done, length), position + done);
                if (count < 0) {
                    throw new EOFException("it is cut short");
                }
                done += count;
            }
        } catch (IOException e) {
            throw new DiskException("cannot read " + path + ": " + e, e);
        }
    }

    @Override
    public void close() {
        try (channel) {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("{} could not be deleted, and stays until the next start: {}", path, e.toString());
        }
    }

    private static ByteBuffer part(byte[] bytes, int done, int length) {
        return ByteBuffer.wrap(bytes, done, Math.min(length - done, FolderDisk.TRANSFER_BYTES));
    }
}
