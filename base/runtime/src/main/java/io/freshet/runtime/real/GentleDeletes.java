package io.freshet.runtime.real;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a file's name at once, and frees its space in turn with others. A file system that discards blocks as they are freed
 * would otherwise make every log's sync wait behind gigabytes of that. A file keeps its blocks for as long as it is open.
 */
final class GentleDeletes {
    private static final Logger LOG = LoggerFactory.getLogger(GentleDeletes.class);

    static final long LEAST_BYTES = 1 << 20;

    /** Beyond so many the device isn't keeping up, and space is freed at once. */
    static final int MOST_WAITING = 512;

    /** One for the process. */
    static final GentleDeletes SHARED = new GentleDeletes(Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("deletes").factory()));

    private final Executor thread;
    private final Semaphore places = new Semaphore(MOST_WAITING);

    GentleDeletes(Executor thread) {
        this.thread = thread;
    }

    void deleteIfExists(Path file) throws IOException {
        if (file.toFile().length() < LEAST_BYTES || !places.tryAcquire()) {
            Files.deleteIfExists(file);
            return;
        }
        FileChannel kept;
        try {
            kept = FileChannel.open(file);
        } catch (IOException _) {
            places.release();
            Files.deleteIfExists(file);
            return;
        }
        try {
            Files.deleteIfExists(file);
        } finally {
            thread.execute(() -> WriteBack.restAfter(() -> free(kept, file)));
        }
    }

    private void free(FileChannel kept, Path file) {
        try {
            kept.close();
        } catch (IOException e) {
            LOG.warn("The space of {} may not be free until the next start: {}", file, e.toString());
        } finally {
            places.release();
        }
    }
}
