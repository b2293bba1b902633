package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Computation;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.store.rows.Batches;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A stream made from another, one batch for each. */
abstract class Stage implements RowSource {
    private final RowSource input;
    private final Queue<RowBatch> pieces = new ArrayDeque<>(0);

    private final Computation<RowBatch> result = new Computation<>();

    Stage(RowSource input) {
        this.input = input;
    }

    /** If it evaluates expressions, it may be broken off and called again on another thread. */
    abstract RowBatch apply(RowBatch batch);

    @Override
    public final @Nullable RowBatch poll() {
        if (pieces.isEmpty()) {
            RowBatch batch = ended() ? null : input.poll();
            if (batch == null || batch.isEmpty()) {
                return batch;
            }
            // A big batch is taken in pieces, between which its reader lets the loop's other clients have a turn.
            pieces.addAll(Batches.split(batch));
        } else if (ended()) {
            return null;
        }
        RowBatch piece = pieces.element();
        RowBatch made = result.poll(() -> apply(piece));
        if (made != null) {
            pieces.remove();
        }
        return made;
    }

    @Override
    public boolean ended() {
        return pieces.isEmpty() && input.ended();
    }

    @Override
    public final CompletableFuture<Done> await(Job job) {
        return result.isPending() ? result.await(job) : input.await(job);
    }

    @Override
    public final void close() {
        input.close();
    }
}
