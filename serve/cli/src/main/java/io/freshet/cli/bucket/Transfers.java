package io.freshet.cli.bucket;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The parts of one object that are on their way, in their order. */
final class Transfers<T> {
    /** Some servers want all parts of an object to have one size. */
    static final int PART_BYTES = 16 << 20;

    private static final int AT_ONCE = 3;

    private final Deque<FutureTask<T>> running = new ArrayDeque<>();

    boolean isFull() {
        return running.size() == AT_ONCE;
    }

    boolean isEmpty() {
        return running.isEmpty();
    }

    void start(Callable<T> transfer) {
        FutureTask<T> task = new FutureTask<>(transfer);
        running.add(task);
        Thread.ofPlatform().daemon().start(task);
    }

    T awaitFirst() throws IOException {
        try {
            return running.remove().get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    void cancel() {
        running.forEach(task -> task.cancel(true));
        running.clear();
    }
}
