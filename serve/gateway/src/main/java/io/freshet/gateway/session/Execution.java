package io.freshet.gateway.session;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.statement.Planned;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose calls of the session's functions have been answered.
 *
 * @param beforeFirstRow what a cursor must do when it is first read, if anything
 */
record Execution(
        Planned planned, Bindings bindings, @Nullable Function<Job, CompletableFuture<Done>> beforeFirstRow) {
    Execution(Planned planned, Bindings bindings) {
        this(planned, bindings, null);
    }

    /** The statement's rows, which wait for {@link #beforeFirstRow}. */
    RowSource rowsOf(RowSource rows) {
        Function<Job, CompletableFuture<Done>> start = beforeFirstRow;
        return start == null
                ? rows
                : new RowSource() {
                    private boolean started;

                    @Override
                    public @Nullable RowBatch poll() {
                        return started ? rows.poll() : null;
                    }

                    @Override
                    public boolean ended() {
                        return started && rows.ended();
                    }

                    @Override
                    public CompletableFuture<Done> await(Job job) {
                        return started
                                ? rows.await(job)
                                : start.apply(job).thenApply(done -> {
                                    started = true;
                                    return done;
                                });
                    }

                    @Override
                    public void close() {
                        rows.close();
                    }
                };
    }
}
