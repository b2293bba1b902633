package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.DiskException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scratch file of the machine's. Nothing is synced. */
public final class ChannelFile implements ScratchFile {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelFile.class);

    /** A short read that takes this long has gone to the device. */
    private static final long SLOW_NANOS = 40_000;

    private static final int SHORT_READ_BYTES = 8 << 10;

    /** Reading ahead pays while more than one read in about so many is slow. */
    private static final int SLOW_WEIGHT = 64;

    private static final int MOST_COLDNESS = 64 * SLOW_WEIGHT;

    /** A device serves many reads at once in the time of one. These threads mostly wait for it. */
    private static final int READERS = 32;

    private static final Executor READ_AHEAD = Executors.newFixedThreadPool(
            READERS, Thread.ofPlatform().daemon().name("read-ahead-", 1).factory());

    private static final Cleaner CLEANER = Cleaner.create();
    private static final AtomicBoolean MAPPED = new AtomicBoolean();

    private final Path path;
    private final FileChannel channel;

    /** Rises with each slow read, and falls with each other. A lost update does no harm. */
    private int coldness;

    public ChannelFile(Path path) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path, CREATE, READ, WRITE);
    }

    static boolean anyWereMapped() {
        return MAPPED.get();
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
        long start = System.nanoTime();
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
        if (length <= SHORT_READ_BYTES) {
            coldness = Math.clamp(
                    coldness + (System.nanoTime() - start > SLOW_NANOS ? SLOW_WEIGHT : -1), 0, MOST_COLDNESS);
        }
    }

    /** Has other threads bring the bytes into the machine's cache, if the file isn't there already. It doesn't wait for them. */
    @Override
    public void prefetch(long[] positions, int count, int length) {
        if (coldness < 2 * SLOW_WEIGHT || count < 2) {
            return;
        }
        long[] wanted = Arrays.copyOf(positions, count);
        AtomicInteger next = new AtomicInteger(1);
        for (int reader = 1; reader < Math.min(count, READERS); reader++) {
            READ_AHEAD.execute(() -> readAhead(wanted, next, Math.min(length, SHORT_READ_BYTES)));
        }
    }

    @Override
    public MemorySegment map(long length) {
        MAPPED.set(true);
        try (channel) {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, length, Arena.ofAuto());
            CLEANER.register(bytes.scope(), this::close);
            return bytes;
        } catch (IOException e) {
            throw new DiskException("cannot map " + path + ": " + e, e);
        }
    }

    @Override
    public void close() {
        try (channel) {
            GentleDeletes.SHARED.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("{} could not be deleted, and stays until the next start: {}", path, e.toString());
        }
    }

    private void readAhead(long[] positions, AtomicInteger next, int length) {
        byte[] ignored = new byte[length];
        try {
            for (int i = next.getAndIncrement(); i < positions.length; i = next.getAndIncrement()) {
                read(positions[i], ignored, length);
            }
        } catch (DiskException _) {
            // The file may have been closed. If it is failing, the read that needs these bytes will say so.
        }
    }

    private static ByteBuffer part(byte[] bytes, int done, int length) {
        return ByteBuffer.wrap(bytes, done, Math.min(length - done, FolderDisk.TRANSFER_BYTES));
    }
}
