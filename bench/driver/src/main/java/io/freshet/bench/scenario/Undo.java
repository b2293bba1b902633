package io.freshet.bench.scenario;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Ends a fault, also on a node that is paused or cut off for now. */
final class Undo {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int TRIES = 600;

    private Undo() {}

    /** If the first try fails, it throws, and goes on trying in the background. */
    static void persist(Closeable undo) throws IOException {
        try {
            undo.close();
        } catch (IOException | RuntimeException e) {
            tryAgain(undo, TRIES);
            throw e;
        }
    }

    private static void tryAgain(Closeable undo, int tries) {
        CompletableFuture.delayedExecutor(PAUSE.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(() -> {
                    try {
                        undo.close();
                    } catch (IOException | RuntimeException _) {
                        if (tries > 1) {
                            tryAgain(undo, tries - 1);
                        }
                    }
                });
    }
}
