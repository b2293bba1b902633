package io.freshet.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Works on several sources' files at once. */
final class SideBySide {
    /** Each takes a core, and a bucket's buffers. */
    private static final int AT_ONCE = 4;

    interface Task {
        void run() throws IOException;
    }

    private SideBySide() {}

    /** Returns when all have ended, also if one fails, so that nothing is written after a backup is discarded. */
    static void run(List<Task> tasks) throws IOException {
        try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
            CompletableFuture.allOf(tasks.stream()
                            .map(task -> CompletableFuture.runAsync(() -> runUnchecked(task), threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case UncheckedIOException io -> throw io.getCause();
                case RuntimeException cause -> cause;
                case null, default -> e;
            };
        }
    }

    private static void runUnchecked(Task task) {
        try {
            task.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
