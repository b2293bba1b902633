package io.freshet.gateway.rows;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A stream made from another, one batch for each. */
abstract class Stage implements RowSource {
    private final RowSource input;

    Stage(RowSource input) {
        this.input = input;
    }

    abstract RowBatch apply(RowBatch batch);

    @Override
    public final @Nullable RowBatch poll() {
        RowBatch batch = ended() ? null : input.poll();
        return batch == null || batch.isEmpty() ? batch : Allowance.within(() -> apply(batch));
    }

    @Override
    public boolean ended() {
        return input.ended();
    }

    @Override
    public final CompletableFuture<Done> await(Job job) {
        return input.await(job);
    }

    @Override
    public final void close() {
        input.close();
    }
}
