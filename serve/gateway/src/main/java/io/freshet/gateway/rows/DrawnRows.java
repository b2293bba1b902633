package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.freshet.runtime.Env;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that another thread draws, a batch at a time, from something that may be on disk and gives each only once. */
public final class DrawnRows implements RowSource {
    private final Env env;
    private final Supplier<@Nullable RowBatch> next;
    private final Runnable onClose;
    private final Signal drawn = new Signal();
    private @Nullable CompletableFuture<Optional<RowBatch>> outcome;
    private boolean isDrawing;
    private boolean ended;

    /** @param next gives null when there are no more */
    public DrawnRows(Env env, Supplier<@Nullable RowBatch> next, Runnable onClose) {
        this.env = env;
        this.next = next;
        this.onClose = onClose;
    }

    @Override
    public @Nullable RowBatch poll() {
        RowBatch rows = null;
        if (outcome != null) {
            if (outcome.isCompletedExceptionally()) {
                throw Futures.toError(outcome.exceptionNow()).toException();
            }
            rows = outcome.resultNow().orElse(null);
            outcome = null;
            if (rows == null) {
                close();
            }
        }
        if (!isDrawing && !ended) {
            isDrawing = true;
            env.offloadBulk(
                    () -> Futures.attempt(() -> CompletableFuture.completedFuture(Optional.ofNullable(next.get()))),
                    result -> {
                        isDrawing = false;
                        outcome = ended ? null : result;
                        drawn.fire();
                    });
        }
        return rows;
    }

    @Override
    public boolean ended() {
        return ended;
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return isDrawing ? drawn.await(job) : Futures.done();
    }

    @Override
    public void close() {
        ended = true;
        onClose.run();
    }
}
