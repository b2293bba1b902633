package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Repeats some work on a thread of its own, until it is closed. */
final class Writer implements AutoCloseable {
    interface Step {
        void run(long number) throws SQLException;
    }

    private final AtomicLong steps = new AtomicLong();
    private final CompletableFuture<Void> ended;
    private volatile boolean closed;

    Writer(Step step) {
        ended = CompletableFuture.runAsync(
                () -> {
                    try {
                        while (!closed) {
                            step.run(steps.get() + 1);
                            steps.incrementAndGet();
                        }
                    } catch (SQLException e) {
                        throw new IllegalStateException(e);
                    }
                },
                task -> Thread.ofPlatform().daemon().start(task));
    }

    /** Waits until this many more steps have been taken. */
    void await(long more) {
        long wanted = steps.get() + more;
        TestCluster.await(more + " more steps", () -> steps.get() >= wanted || ended.isDone());
        assertThat(ended).isNotDone();
    }

    @Override
    public void close() {
        closed = true;
        ended.join();
    }
}
