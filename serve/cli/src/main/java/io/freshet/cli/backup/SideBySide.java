package io.freshet.cli.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Works on several files at once, but on no more than there is memory for. After a failure it starts no more. */
final class SideBySide implements AutoCloseable {
    /** How many pieces the process has in hand at a time, and in how many ranges it reads a source. */
    static final int WIDTH = Math.clamp(
            Math.min(
                    2L * Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / (60 << 20)),
            2,
            16);

    private static final int SOURCES_AT_ONCE = 4;
    private static final Semaphore PIECES = new Semaphore(WIDTH, true);

    private final Semaphore turns;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    interface Task {
        void run() throws IOException;
    }

    private SideBySide(Semaphore turns) {
        this.turns = turns;
    }

    static SideBySide forPieces() {
        return new SideBySide(PIECES);
    }

    /** Runs a task for each source. */
    static void run(List<Task> tasks) throws IOException {
        try (SideBySide sources = new SideBySide(new Semaphore(SOURCES_AT_ONCE))) {
            for (Task task : tasks) {
                sources.start(task);
            }
            sources.await();
        }
    }

    /** Waits for a turn first. */
    void start(Task task) throws IOException {
        requireNoFailure();
        turns.acquireUninterruptibly();
        threads.execute(() -> {
            try {
                task.run();
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            } finally {
                turns.release();
            }
        });
    }

    /** Returns when all have ended, and throws the first failure. */
    void await() throws IOException {
        close();
        requireNoFailure();
    }

    /** Waits for all to end, so that nothing is written after a backup is discarded. */
    @Override
    public void close() {
        threads.close();
    }

    private void requireNoFailure() throws IOException {
        switch (failure.get()) {
            case null -> {}
            case IOException io -> throw io;
            case RuntimeException unchecked -> throw unchecked;
            case Throwable error -> throw new CompletionException(error);
        }
    }
}
