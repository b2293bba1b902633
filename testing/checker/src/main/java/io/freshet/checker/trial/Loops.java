package io.freshet.checker.trial;

import io.freshet.checker.cluster.Pause;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clients that each repeat a turn, until this is closed. */
final class Loops implements AutoCloseable {
    private final List<CompletableFuture<Boolean>> loops = new ArrayList<>();
    private volatile boolean isOver;

    void add(int restMillis, Runnable turn) {
        loops.add(Scene.aside(() -> {
            while (!isOver) {
                turn.run();
                Pause.millis(restMillis);
            }
            return true;
        }));
    }

    /** Waits for the last turns, and throws what any turn threw. */
    @Override
    public void close() {
        isOver = true;
        loops.forEach(CompletableFuture::join);
    }
}
