package io.freshet.gateway.session;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.query.FoundRows;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.transaction.SourceWork;
import io.freshet.plan.Write;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult.Effect;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a write once for each row of a query, in calls of modest size. */
final class EachRow {
    private static final int ROWS_PER_CALL = 4096;
    private static final int BYTES_PER_CALL = 1 << 20;

    private final Job job;
    private final SourceWork source;
    private final Write write;
    private final @Nullable FoundRows found;
    private final int width;
    private final long nowMicros;
    private final List<RowBatch> returned = new ArrayList<>();
    private final RowBuilder builder = new RowBuilder();

    private final List<Operation> unsent = new ArrayList<>();
    private boolean started;
    private long unsentBytes;
    private long changed;

    /** The first {@code width} columns of a row are the write's parameters. One more says whether it is the first row. */
    EachRow(Job job, SourceWork source, Write write, @Nullable FoundRows found, int width, long nowMicros) {
        this.job = job;
        this.source = source;
        this.write = write;
        this.found = found;
        this.width = width;
        this.nowMicros = nowMicros;
    }

    CompletableFuture<Done> writeAll(RowCursor rows) {
        CompletableFuture<Long> read = rows.read(
                job,
                RowCursor.ALL,
                this::add,
                () -> unsent.size() >= ROWS_PER_CALL || unsentBytes >= BYTES_PER_CALL ? send() : Futures.done());
        return Futures.andFinally(read, rows::close)
                .thenCompose(_ -> unsent.isEmpty() ? Futures.done() : send())
                .thenCompose(_ -> found == null ? Futures.done() : found.check());
    }

    long changed() {
        return changed;
    }

    List<RowBatch> returned() {
        return returned;
    }

    private void add(RowReader row) {
        byte[] parameters = builder.clear()
                .addEncoded(row.data(), row.start(0), row.start(width) - row.start(0))
                .addWord(started ? 0 : 1)
                .toBytes();
        started = true;
        unsentBytes += parameters.length;
        if (found != null) {
            found.add(row);
        }
        unsent.add(new Operation.Change(write, parameters, nowMicros));
    }

    private CompletableFuture<Done> send() {
        // Only a run of one statement is sent, weighed and compiled once, so all the reads go first.
        List<Operation> call = new ArrayList<>(found == null ? List.of() : found.takeReads(nowMicros));
        int firstWrite = call.size();
        long bytes =
                unsentBytes + call.stream().mapToLong(Operation::argumentBytes).sum();
        call.addAll(unsent);

        unsent.clear();
        unsentBytes = 0;
        job.memory().add(bytes);
        return source.write(job, call).thenCompose(effects -> {
            // Each effect has batches of its own, which take more room than their few rows.
            Batches rows = new Batches();
            for (Effect effect : effects.subList(firstWrite, call.size())) {
                changed += effect.count();
                for (RowBatch batch : effect.rows()) {
                    for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                        rows.add(row);
                    }
                }
            }
            List<RowBatch> packed = rows.take();
            job.memory().add(Batches.byteSize(packed) - bytes);
            returned.addAll(packed);
            return found != null && found.areMany() ? found.check() : Futures.done();
        });
    }
}
