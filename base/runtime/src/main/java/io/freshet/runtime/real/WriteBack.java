package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Writes unsynced files to the device a little at a time. The kernel would write them all at once, ahead of the logs' syncs. */
final class WriteBack {
    private static final long PIECE_BYTES = 2 << 20;
    private static final Executor THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("write-back").factory());

    private WriteBack() {}

    static void start(Path path) {
        THREAD.execute(() -> {
            try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
                for (long at = 0, size = file.size(); at < size && Files.exists(path); at += PIECE_BYTES) {
                    long began = System.nanoTime();
                    try (Arena arena = Arena.ofConfined()) {
                        file.map(FileChannel.MapMode.READ_WRITE, at, Math.min(PIECE_BYTES, size - at), arena)
                                .force();
                    }
                    LockSupport.parkNanos(2 * (System.nanoTime() - began));
                }
            } catch (IOException | UncheckedIOException _) {
                // It has been deleted, or whoever reads it will find the damage.
            }
        });
    }
}
