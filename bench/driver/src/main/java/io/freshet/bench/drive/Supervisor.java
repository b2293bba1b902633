package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Carries the first failure on any thread to the thread that runs the benchmark, which does all its waiting here. */
public final class Supervisor {
    private static final Duration POLL = Duration.ofMillis(50);

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    public void fail(Throwable cause) {
        failure.complete(cause);
    }

    public void fail(String message) {
        fail(new BenchException(message));
    }

    /** The task, with its exceptions sent here. */
    public Runnable watched(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | OutOfMemoryError e) {
                fail(e);
            }
        };
    }

    /** Sleeps, or throws as soon as anything has failed. */
    public void sleep(Duration duration) {
        try {
            throw BenchException.of(failure.get(duration.toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException _) {
            // Nothing failed.
        } catch (InterruptedException | ExecutionException e) {
            throw new BenchException(e);
        }
    }

    public void await(BooleanSupplier condition, Duration limit, Supplier<String> whatFailed) {
        long deadline = Clock.now() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (Clock.now() > deadline) {
                throw new BenchException("after " + limit.toSeconds() + " s, " + whatFailed.get());
            }
            sleep(POLL);
        }
    }
}
