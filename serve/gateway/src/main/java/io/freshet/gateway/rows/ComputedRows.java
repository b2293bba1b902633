package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Computation;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.mirror.contents.LazyRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Batches that may each be computed when they are asked for, as those of a big view are. All but the first few are computed off the loop. */
public final class ComputedRows implements RowSource {
    private static final int FEW_BATCHES = 2;

    /** Another thread goes on until it has this much, or has computed so many. */
    private static final long BYTES_AT_ONCE = 256 << 10;

    private static final int BATCHES_AT_ONCE = 64;

    private final List<RowBatch> batches;
    private final Computation<RowBatch> next = new Computation<>();
    private final Queue<RowBatch> ready = new ArrayDeque<>(0);
    private int taken;

    public ComputedRows(List<RowBatch> batches) {
        this.batches = batches;
    }

    @Override
    public @Nullable RowBatch poll() {
        if (taken == batches.size() || isOffLoop()) {
            return ready.poll();
        }
        int index = taken;
        RowBatch batch = next.poll(() -> batches.get(index));
        taken += batch == null ? 0 : 1;
        return batch;
    }

    @Override
    public boolean ended() {
        return taken == batches.size() && ready.isEmpty();
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        if (!isOffLoop() || !ready.isEmpty()) {
            return ready.isEmpty() ? next.await(job) : Futures.done();
        }
        int first = taken;
        return job.offload(() -> computeFrom(first, job)).thenApply(computed -> {
            ready.addAll(computed);
            taken += computed.size();
            return Done.DONE;
        });
    }

    @Override
    public List<RowBatch> rest() {
        return taken == 0 ? batches : LazyRows.joined(List.of(List.copyOf(ready), LazyRows.from(batches, taken)));
    }

    @Override
    public void close() {}

    private boolean isOffLoop() {
        return taken >= FEW_BATCHES && batches instanceof LazyRows;
    }

    private List<RowBatch> computeFrom(int first, Job job) {
        List<RowBatch> computed = new ArrayList<>();
        int end = Math.min(batches.size(), first + BATCHES_AT_ONCE);
        for (long bytes = 0; bytes < BYTES_AT_ONCE && first + computed.size() < end; ) {
            job.checkpoint();
            computed.add(batches.get(first + computed.size()));
            bytes += computed.getLast().byteSize();
        }
        return computed;
    }
}
