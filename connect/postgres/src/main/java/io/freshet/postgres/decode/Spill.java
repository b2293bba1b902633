package io.freshet.postgres.decode;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps bytes for a while: the first few megabytes in memory, and the rest in files that go as they are emptied. */
final class Spill implements AutoCloseable {
    private static final int MEMORY_BYTES = 4 << 20;
    private static final int FILE_BYTES = 32 << 20;

    /** Each must be taken or dropped once. */
    sealed interface Kept {}

    @SuppressWarnings("ArrayRecordComponent") // None is compared.
    private record InMemory(byte[] bytes) implements Kept {}

    private record InFile(BlockFile file, BlockFile.Block block) implements Kept {}

    private final Supplier<BlockFile> newFile;

    /** How many blocks of each are still kept. */
    private final Map<BlockFile, Integer> files = new HashMap<>();

    private @Nullable BlockFile latest;
    private long memoryBytes;

    Spill(Supplier<BlockFile> newFile) {
        this.newFile = newFile;
    }

    synchronized Kept keep(byte[] bytes) {
        if (memoryBytes + bytes.length > MEMORY_BYTES) {
            latest = latest == null || latest.size() >= FILE_BYTES ? newFile.get() : latest;
            BlockFile.Block block = latest.append(bytes, bytes.length);
            if (block != null) {
                files.merge(latest, 1, Integer::sum);
                return new InFile(latest, block);
            }
        }
        memoryBytes += bytes.length;
        return new InMemory(bytes);
    }

    /** Whether the disk has had no room, so that memory holds more than it should. */
    synchronized boolean isFull() {
        return memoryBytes > MEMORY_BYTES;
    }

    /** @throws SQLException if the disk has damaged it. The server can send it again. */
    synchronized byte[] read(Kept kept) throws SQLException {
        byte[] bytes = switch (kept) {
            case InMemory(byte[] held) -> held;
            case InFile(BlockFile file, BlockFile.Block block) -> file.read(block);
        };
        if (bytes == null) {
            throw new SQLException("a capture node's disk has damaged changes that were waiting there");
        }
        return bytes;
    }

    byte[] take(Kept kept) throws SQLException {
        try {
            return read(kept);
        } finally {
            drop(kept);
        }
    }

    synchronized void drop(Kept kept) {
        switch (kept) {
            case InMemory(byte[] held) -> memoryBytes -= held.length;
            case InFile(BlockFile file, BlockFile.Block _) -> {
                if (files.merge(file, -1, Integer::sum) == 0) {
                    files.remove(file);
                    file.close();
                }
            }
        }
    }

    @Override
    public synchronized void close() {
        files.keySet().forEach(BlockFile::close);
    }
}
