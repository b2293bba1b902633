package io.freshet.gateway.cluster;

import io.freshet.core.KeyRange;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.rows.RowSource;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.Narrowing;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One read from a source's replicas. It starts when it is first polled, and pauses while a chunk is waiting. Chunks
 * become rows on another thread, one at a time, so a long read delays no other client of its loop.
 *
 * @param <T> a chunk, as the source delivers it
 */
public final class ReplicaRows<T> implements RowSource, SourceReader.Sink<T> {
    /** A read that waits for its client holds the rows in hand, and the few chunks that a replica sends ahead. */
    private static final int CHUNKS_AHEAD = 3;

    private static final long MAX_BYTES_AHEAD = 2 << 20;

    private final Env env;
    private final Claim memory = new Claim();
    private final Function<SourceReader.Sink<T>, SourceReader.Stream> start;
    private final Function<T, RowBatch> toRows;
    private final SqlError ifNotKept;
    private final Queue<T> chunks = new ArrayDeque<>();
    private final Signal changed = new Signal();
    private SourceReader.@Nullable Stream stream;
    private @Nullable CompletableFuture<RowBatch> converted;
    private boolean converting;
    private boolean complete;
    private boolean notKept;
    private volatile boolean closed;

    public ReplicaRows(
            Env env,
            Function<SourceReader.Sink<T>, SourceReader.Stream> start,
            Function<T, RowBatch> toRows,
            SqlError ifNotKept) {
        this.env = env;
        this.start = start;
        this.toRows = toRows;
        this.ifNotKept = ifNotKept;
    }

    /** Some columns of a table's rows as they were at a position. */
    public static RowSource ofTable(
            Cluster cluster,
            TableDef table,
            int[] columns,
            long position,
            UnaryOperator<RowBatch> toRows,
            SqlError ifNotKept) {
        return of(cluster, table, columns, null, (stream, sink) -> stream.snapshot(position, sink), toRows, ifNotKept);
    }

    /** Some columns of a table's rows, as {@code read} asks for them. */
    public static RowSource of(
            Cluster cluster,
            TableDef table,
            int[] columns,
            @Nullable Narrowing narrowing,
            BiConsumer<SourceReader.RowStream, SourceReader.Sink<SourceReader.TableRows>> read,
            UnaryOperator<RowBatch> toRows,
            SqlError ifNotKept) {
        Selection selection = new Selection(List.of(Selection.TableColumns.of(table, columns)), new KeyRange(0, 1));
        return new ReplicaRows<SourceReader.TableRows>(
                cluster.env(),
                sink -> {
                    SourceReader.RowStream stream =
                            cluster.reader(table.source()).open(selection, narrowing);
                    read.accept(stream, sink);
                    return stream;
                },
                chunk -> toRows.apply(chunk.rows()),
                ifNotKept);
    }

    @Override
    public @Nullable RowBatch poll() {
        if (stream == null) {
            stream = start.apply(this);
        }
        if (notKept) {
            throw ifNotKept.toException();
        }
        if (converted == null) {
            return null;
        }
        if (converted.isCompletedExceptionally()) {
            throw Futures.toError(converted.exceptionNow()).toException();
        }
        RowBatch rows = converted.resultNow();
        converted = null;
        convertNext();
        long held = ended() ? 0 : rows.byteSize() + Math.min(MAX_BYTES_AHEAD, (long) CHUNKS_AHEAD * rows.byteSize());
        if (!memory.tryResize(held)) {
            throw Claim.refusal(held);
        }
        return rows;
    }

    private void checkOpen() {
        if (closed) {
            throw new SqlException(SqlState.QUERY_CANCELED, "nobody reads these rows any more");
        }
    }

    private void convertNext() {
        T chunk = converting || converted != null ? null : chunks.poll();
        if (chunk == null) {
            return;
        }
        if (stream != null && chunks.isEmpty() && !complete) {
            stream.setReading(true);
        }
        converting = true;
        env.offloadBulk(
                () -> Futures.attempt(() -> CompletableFuture.completedFuture(
                        Allowance.within(() -> Effort.until(this::checkOpen, () -> toRows.apply(chunk))))),
                rows -> {
                    converting = false;
                    converted = rows;
                    changed.fire();
                });
    }

    @Override
    public boolean ended() {
        return complete && chunks.isEmpty() && !converting && converted == null;
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return job.mayBeHeldUpBy(changed.await(job), () -> stream != null && stream.waitingFor() != null);
    }

    @Override
    public void close() {
        closed = true;
        chunks.clear();
        memory.close();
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
        convertNext();
    }

    @Override
    public void onComplete() {
        complete = true;
        if (ended()) {
            memory.close();
        }
        changed.fire();
    }

    @Override
    public void onNotKept() {
        notKept = true;
        changed.fire();
    }
}
