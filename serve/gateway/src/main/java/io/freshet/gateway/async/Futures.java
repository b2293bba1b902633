package io.freshet.gateway.async;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loops, joins and error handling for chains of futures. */
public final class Futures {
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);
    private static final CompletableFuture<Done> DONE = CompletableFuture.completedFuture(Done.DONE);
    private static final CompletableFuture<Boolean> AGAIN = CompletableFuture.completedFuture(true);
    private static final CompletableFuture<Boolean> STOP = CompletableFuture.completedFuture(false);

    private Futures() {}

    public static CompletableFuture<Done> done() {
        return DONE;
    }

    /** What a round of {@link #repeat} gives to go on at once. */
    public static CompletableFuture<Boolean> again() {
        return AGAIN;
    }

    /** What a round of {@link #repeat} gives to go on after a wait. */
    public static CompletableFuture<Boolean> againAfter(CompletableFuture<?> wait) {
        return wait.thenApply(_ -> true);
    }

    /** What a round of {@link #repeat} gives to end the loop. */
    public static CompletableFuture<Boolean> stop() {
        return STOP;
    }

    /** Starts the work, and turns what it throws into a failed future. */
    public static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> work) {
        try {
            return work.get();
        } catch (RuntimeException | StackOverflowError e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Runs rounds, one after another, until one gives false or fails. The stack does not grow. */
    public static CompletableFuture<Done> repeat(Supplier<CompletableFuture<Boolean>> round) {
        CompletableFuture<Done> result = new CompletableFuture<>();
        resume(AGAIN, round, result);
        return result;
    }

    private static void resume(
            CompletableFuture<Boolean> last,
            Supplier<CompletableFuture<Boolean>> round,
            CompletableFuture<Done> result) {
        CompletableFuture<Boolean> current = last;
        while (current.state() == CompletableFuture.State.SUCCESS && current.resultNow()) {
            current = attempt(round);
        }
        CompletableFuture<Boolean> stopped = current;
        if (stopped.isDone()) {
            forward(stopped.thenApply(_ -> Done.DONE), result);
        } else {
            onDone(stopped, () -> resume(stopped, round, result));
        }
    }

    /** All the results, in order, or the first failure as soon as it happens. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        CompletableFuture<List<T>> result = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        for (CompletableFuture<T> future : futures) {
            var _ = future.whenComplete((_, failure) -> {
                if (failure != null) {
                    result.completeExceptionally(failure);
                }
            });
        }
        return result;
    }

    /** Runs the action when the future completes in any way. */
    public static void onDone(CompletableFuture<?> future, Runnable action) {
        var _ = future.handle((_, _) -> {
            try {
                action.run();
            } catch (RuntimeException e) {
                LOG.error(
                        "A step of a client's request failed. Other clients are not affected. Please report this as a bug.",
                        e);
            }
            return Done.DONE;
        });
    }

    /** The same outcome, after the action has run. */
    public static <T> CompletableFuture<T> andFinally(CompletableFuture<T> future, Runnable action) {
        return future.whenComplete((_, _) -> action.run());
    }

    /** Completes {@code to} as {@code from} completes. */
    public static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
        var _ = from.handle(
                (value, failure) -> failure == null ? to.complete(value) : to.completeExceptionally(failure));
    }

    /** What was thrown, without the wrapper that futures add. */
    public static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    public static boolean hasState(Throwable failure, SqlState state) {
        return cause(failure) instanceof SqlException e && e.state() == state;
    }

    /** What to tell the client. A bug met on behalf of one client is logged, and fails only that client's request. */
    public static SqlError toError(Throwable failure) {
        return switch (cause(failure)) {
            case SqlException e -> e.error();
            case StackOverflowError _ -> new SqlError(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
            case Throwable bug -> {
                LOG.error(
                        "A client's request failed unexpectedly. Other clients are not affected. Please report this as a bug.",
                        bug);
                yield new SqlError(SqlState.INTERNAL_ERROR, "internal error: the gateway's log has the details");
            }
        };
    }

    /** Takes a step for each item, one after the other, until one fails. */
    public static <T> CompletableFuture<Done> inTurn(Collection<T> items, Function<T, CompletableFuture<?>> step) {
        CompletableFuture<Done> all = done();
        for (T item : items) {
            all = all.thenCompose(before -> step.apply(item).thenApply(_ -> before));
        }
        return all;
    }

    /** See {@link SqlError#mayComeFromARow}. */
    public static boolean isDataError(Throwable failure) {
        return cause(failure) instanceof SqlException error && error.error().mayComeFromARow();
    }
}
