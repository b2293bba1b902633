package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.copy.CopyLoader;
import io.freshet.gateway.transaction.SourceWork;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Frontend;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One COPY FROM STDIN. The socket is read, a chunk is parsed and earlier chunks are loaded all at the same time. */
final class CopyInput {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int LIGHT_CHUNK_BYTES = 16 << 10;
    private static final int BYTES_PER_MESSAGE = 32;

    /** A transaction has one request under way, of up to four. As many more are parsed meanwhile. */
    private static final int MAX_UNANSWERED_LOADS = 8;

    /** Defaults can make rows far bigger than their input. */
    private static final long MAX_UNANSWERED_BYTES = 8 << 20;

    private final Session session;
    private final Job job;
    private final SourceWork source;
    private final TableDef table;
    private final CopyLoader loader;
    private final Queue<CompletableFuture<?>> loading = new ArrayDeque<>();
    private List<byte[]> chunk = new ArrayList<>();
    private int chunkBytes;
    private long unansweredBytes;
    private long rows;

    CopyInput(Session session, Job job, SourceWork source, TableDef table, CopyLoader loader) {
        this.session = session;
        this.job = job;
        this.source = source;
        this.table = table;
        this.loader = loader;
    }

    /** Completes with the last rows queued, so that a small COPY and its commit are one call to the source. */
    CompletableFuture<Done> run() {
        return Futures.repeat(this::next);
    }

    private CompletableFuture<Boolean> next() {
        Frontend.Request request = session.inbox.poll();
        return switch (request) {
            case null -> Futures.againAfter(session.inbox.await(job));
            case Frontend.CopyData(byte[] bytes) -> {
                chunk.add(bytes);
                chunkBytes += BYTES_PER_MESSAGE + bytes.length;
                job.memory().add(BYTES_PER_MESSAGE + bytes.length);
                yield chunkBytes < CHUNK_BYTES ? Futures.again() : parse(false).thenCompose(this::load);
            }
            case Frontend.CopyDone _ -> parse(true).thenCompose(this::finish);
            case Frontend.CopyFail(String reason) ->
                throw new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason);
            // Drivers send these before they know that the statement is a COPY.
            case Frontend.Sync _, Frontend.Flush _ -> Futures.again();
            case Frontend.Garbled _ -> {
                session.inbox.add(request);
                throw unexpected();
            }
            default -> throw unexpected();
        };
    }

    private CompletableFuture<RowBatch> parse(boolean last) {
        List<byte[]> pieces = chunk;
        int bytes = chunkBytes;
        boolean heavy = bytes > LIGHT_CHUNK_BYTES;
        chunk = new ArrayList<>();
        chunkBytes = 0;
        Supplier<RowBatch> read = () -> loader.read(pieces, last);
        // The loader can't start a chunk again, so it is never broken off.
        return (heavy ? job.offload(read) : CompletableFuture.completedFuture(Allowance.within(read)))
                .thenApply(batch -> {
                    job.memory().add(batch.byteSize() - bytes);
                    rows += batch.size();
                    session.cluster.meters().copiedRows().increment(batch.size());
                    return batch;
                });
    }

    private CompletableFuture<Boolean> load(RowBatch batch) {
        int bytes = batch.byteSize();
        unansweredBytes += bytes;
        loading.add(source.write(job, List.of(new Operation.Load(table, batch))).thenRun(() -> {
            unansweredBytes -= bytes;
            job.memory().add(-bytes);
        }));
        return awaitLoads(() -> loading.size() < MAX_UNANSWERED_LOADS && unansweredBytes < MAX_UNANSWERED_BYTES)
                .thenApply(_ -> true);
    }

    private CompletableFuture<Done> awaitLoads(BooleanSupplier enough) {
        return Futures.repeat(() -> enough.getAsBoolean() ? Futures.stop() : Futures.againAfter(loading.remove()));
    }

    /** What is queued outlives the job, and with it the claim on its memory. */
    private CompletableFuture<Boolean> finish(RowBatch last) {
        if (last.byteSize() > CHUNK_BYTES) {
            return load(last).thenCompose(_ -> finish(RowBatch.EMPTY));
        }
        return awaitLoads(loading::isEmpty).thenApply(_ -> {
            if (loader.emptyRows() > 0) {
                session.notice("empty rows skipped: " + loader.emptyRows());
            }
            source.queue()
                    .add(
                            List.of(new Operation.Load(table, last)),
                            _ -> Backend.commandComplete(session.output.buffer(), "COPY " + rows));
            return false;
        });
    }

    private static SqlException unexpected() {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, "unexpected message during COPY from stdin");
    }
}
