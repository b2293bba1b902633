package io.freshet.mirror.contents;

import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** The rows of {@code added} less those of {@code removed}, under a filter. Every read and first update is one. */
public record Query(Filter filter, Changes added, Changes removed) {
    /** More than this takes over a millisecond, so it is done off the loop. */
    private static final long MAX_INLINE_BYTES = 256 << 10;

    /** Big queries take turns with an eighth of the heap. Each copies its rows by key, as a sum, and as what passes. */
    private static final int WORKING_KIB = (int) (Heap.BYTES / 8 / 1024);

    /** An answer from bags is streamed if it would take more of the heap than this. */
    private static final long MAX_COLLECTED_BYTES = Heap.BYTES / 64;

    private static final int COPIES = 3;
    private static final Semaphore WORKING_MEMORY = new Semaphore(WORKING_KIB);

    /** Gives each row once, perhaps as {@link StreamedRows}. It completes on the loop, and fails with an error row that remains, or the filter's. */
    public CompletableFuture<List<RowBatch>> run(Env env) {
        return run(env, () -> true);
    }

    /** The same, but a heavy filter is broken off once another thread finds that it is no longer wanted. */
    public CompletableFuture<List<RowBatch>> run(Env env, BooleanSupplier isWanted) {
        Optional<CompletableFuture<List<RowBatch>>> light = added.byteSize() + removed.byteSize() <= MAX_INLINE_BYTES
                ? new Effort().ifLight(this::attempt)
                : Optional.empty();
        if (light.isPresent()) {
            return light.get();
        }
        CompletableFuture<List<RowBatch>> result = new CompletableFuture<>();
        env.offload(() -> attemptInTurn(isWanted), done -> {
            if (done.isCompletedExceptionally()) {
                result.completeExceptionally(done.exceptionNow());
            } else {
                result.complete(done.resultNow());
            }
        });
        return result;
    }

    /** Runs it here and now, only to count. One that fails or is heavy gives no rows. */
    boolean givesAtLeast(long wanted) {
        long count = 0;
        List<RowBatch> answer = new Effort()
                .ifLight(() -> attempt().exceptionally(_ -> List.of()).resultNow())
                .orElse(List.of());
        for (RowBatch rows : answer) {
            for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
                count += row.diff();
            }
        }
        return count >= wanted;
    }

    private CompletableFuture<List<RowBatch>> attemptInTurn(BooleanSupplier isWanted) {
        int needed = (int) Math.min(WORKING_KIB, (COPIES * heapBytes()) >> 10);
        WORKING_MEMORY.acquireUninterruptibly(needed);
        try {
            return Effort.until(() -> checkWanted(isWanted), this::attempt);
        } catch (SqlException e) {
            return CompletableFuture.failedFuture(e);
        } finally {
            WORKING_MEMORY.release(needed);
        }
    }

    private CompletableFuture<List<RowBatch>> attempt() {
        try {
            return CompletableFuture.completedFuture(compute());
        } catch (SqlException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static void checkWanted(BooleanSupplier isWanted) {
        if (!isWanted.getAsBoolean()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "nobody waits for the answer any more");
        }
    }

    private boolean isStreamed() {
        return added.bagBytes() + removed.bagBytes() > MAX_COLLECTED_BYTES;
    }

    private long heapBytes() {
        long bytes = added.byteSize() + removed.byteSize();
        return isStreamed() ? bytes - added.bagBytes() - removed.bagBytes() + MAX_COLLECTED_BYTES : bytes;
    }

    private List<RowBatch> compute() {
        return isStreamed() ? new StreamedRows(this).collectedIfWithin(MAX_COLLECTED_BYTES) : addUp();
    }

    /** Computes the whole answer on the heap, or throws its error. */
    List<RowBatch> addUp() {
        Batches addedErrors = new Batches();
        Batches removedErrors = new Batches();
        List<RowBatch> addedRows = withKey(added, addedErrors);
        List<RowBatch> removedRows = withKey(removed, removedErrors);
        for (RowBatch errors : RowSum.difference(addedErrors.take(), removedErrors.take())) {
            for (RowBatch.Cursor error = errors.cursor(); error.next(); ) {
                if (error.diff() > 0) {
                    throw ErrorRows.errorOf(error).toException();
                }
            }
        }
        // The residual comes after the sum, so that it can't fail on a row that has come and gone.
        List<RowBatch> result = new ArrayList<>();
        for (RowBatch rows : RowSum.difference(addedRows, removedRows)) {
            RowBatch passed = filter.applyResidual(rows);
            if (!passed.isEmpty()) {
                result.add(passed);
            }
        }
        return result;
    }

    private List<RowBatch> withKey(Changes changes, Batches errors) {
        RowBuilder scratch = new RowBuilder();
        Batches kept = new Batches();
        Pieces<RowBatch> pieces = changes.pieces();
        for (RowBatch batch = pieces.next(); batch != null; batch = pieces.next()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                if (ErrorRows.isError(row)) {
                    errors.add(row);
                } else if (filter.keyColumns().keyOf(row, scratch).equals(filter.key())) {
                    kept.add(row);
                }
            }
        }
        return kept.take();
    }
}
