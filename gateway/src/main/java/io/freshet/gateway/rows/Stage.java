package io.freshet.gateway.rows;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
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

    /** A batch that proved too heavy for the loop, and then what another thread has made of it. */
    private @Nullable RowBatch heavy;

    private @Nullable RowBatch made;

    Stage(RowSource input) {
        this.input = input;
    }

    /** If it evaluates expressions, it may be broken off and called again on another thread. */
    abstract RowBatch apply(RowBatch batch);

    @Override
    public final @Nullable RowBatch poll() {
        if (heavy != null) {
            RowBatch result = made;
            heavy = result == null ? heavy : null;
            made = null;
            return result;
        }
        RowBatch batch = ended() ? null : nextPiece();
        if (batch == null || batch.isEmpty()) {
            return batch;
        }
        RowBatch result =
                new Effort().ifLight(() -> Allowance.within(() -> apply(batch))).orElse(null);
        heavy = result == null ? batch : null;
        return result;
    }

    /** A big batch is taken in pieces, between which its reader lets the loop's other clients have a turn. */
    private @Nullable RowBatch nextPiece() {
        if (pieces.isEmpty()) {
            RowBatch batch = input.poll();
            if (batch == null || batch.isEmpty()) {
                return batch;
            }
            pieces.addAll(Batches.split(batch));
        }
        return pieces.remove();
    }

    @Override
    public boolean ended() {
        return heavy == null && pieces.isEmpty() && input.ended();
    }

    @Override
    public final CompletableFuture<Done> await(Job job) {
        RowBatch batch = heavy;
        if (batch == null) {
            return input.await(job);
        }
        return job.offload(() -> apply(batch)).thenApply(result -> {
            made = result;
            return Done.DONE;
        });
    }

    @Override
    public final void close() {
        input.close();
    }
}
