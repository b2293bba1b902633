package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The first rows of a stream, read to see whether it is short.
 *
 * @param whole the stream again, from its start
 */
public record Beginning(List<RowBatch> batches, boolean isAll, RowSource whole) {
    /** Reads until the stream ends or has given more than so many bytes. It closes a stream that ends or fails. */
    public static CompletableFuture<Beginning> of(Job job, RowSource input, long mostBytes) {
        List<RowBatch> batches = new ArrayList<>(1);
        long[] bytes = {0};
        return Futures.repeat(() -> {
                    RowBatch batch = bytes[0] > mostBytes ? null : input.poll();
                    if (batch == null) {
                        return bytes[0] > mostBytes || input.ended()
                                ? Futures.stop()
                                : Futures.againAfter(input.await(job));
                    }
                    if (!batch.isEmpty()) {
                        batches.add(batch);
                        bytes[0] += batch.byteSize();
                    }
                    return input.ended() ? Futures.stop() : Futures.againAfter(job.share());
                })
                .whenComplete((_, failure) -> {
                    if (failure != null || input.ended()) {
                        input.close();
                    }
                })
                .thenApply(_ -> new Beginning(
                        batches,
                        input.ended() && bytes[0] <= mostBytes,
                        input.ended()
                                ? RowSource.of(batches)
                                : new Concatenation(List.of(RowSource.of(batches), input))));
    }
}
