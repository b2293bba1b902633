package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Computation;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Batches that may each be computed when they are asked for, as those of a big view under a filter are. */
public final class ComputedRows implements RowSource {
    private final List<RowBatch> batches;
    private final Computation<RowBatch> next = new Computation<>();
    private int taken;

    public ComputedRows(List<RowBatch> batches) {
        this.batches = batches;
    }

    @Override
    public @Nullable RowBatch poll() {
        int index = taken;
        RowBatch batch = ended() ? null : next.poll(() -> batches.get(index));
        taken += batch == null ? 0 : 1;
        return batch;
    }

    @Override
    public boolean ended() {
        return taken == batches.size();
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return next.await(job);
    }

    @Override
    public void close() {}
}
