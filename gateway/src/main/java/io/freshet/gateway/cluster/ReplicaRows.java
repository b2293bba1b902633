package io.freshet.gateway.cluster;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.freshet.gateway.rows.RowSource;
import io.freshet.source.SourceReader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One read from a source's replicas. It starts when it is first polled, and pauses while a chunk is waiting.
 *
 * @param <T> a chunk, as the source delivers it
 */
public final class ReplicaRows<T> implements RowSource, SourceReader.Sink<T> {
    private final Function<SourceReader.Sink<T>, SourceReader.Stream> start;
    private final Function<T, RowBatch> toRows;
    private final String notKeptMessage;
    private final Queue<T> chunks = new ArrayDeque<>();
    private final Signal changed = new Signal();
    private SourceReader.@Nullable Stream stream;
    private boolean complete;
    private boolean notKept;

    public ReplicaRows(
            Function<SourceReader.Sink<T>, SourceReader.Stream> start,
            Function<T, RowBatch> toRows,
            String notKeptMessage) {
        this.start = start;
        this.toRows = toRows;
        this.notKeptMessage = notKeptMessage;
    }

    @Override
    public @Nullable RowBatch poll() {
        if (stream == null) {
            stream = start.apply(this);
        }
        if (notKept) {
            throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, notKeptMessage);
        }
        T chunk = chunks.poll();
        if (chunk != null && chunks.isEmpty() && !complete) {
            stream.setReading(true);
        }
        return chunk == null ? null : toRows.apply(chunk);
    }

    @Override
    public boolean ended() {
        return complete && chunks.isEmpty();
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return changed.await(job);
    }

    @Override
    public void close() {
        chunks.clear();
        if (stream != null) {
            stream.close();
        }
    }

    @Override
    public void onChunk(T chunk) {
        chunks.add(chunk);
        if (stream != null) {
            stream.setReading(false);
        }
        changed.fire();
    }

    @Override
    public void onComplete() {
        complete = true;
        changed.fire();
    }

    @Override
    public void onNotKept() {
        notKept = true;
        changed.fire();
    }
}
