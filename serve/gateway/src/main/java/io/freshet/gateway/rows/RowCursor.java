package io.freshet.gateway.rows;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A reader's place in a stream, from which it takes single rows: a row with a count of three comes three times. */
public final class RowCursor {
    /** A limit that no stream reaches. */
    public static final long ALL = Long.MAX_VALUE;

    /** Rows between two looks at the clock and at the reader's socket. */
    private static final int ROWS_PER_ROUND = 256;

    private static final int BYTES_PER_ROUND = 64 << 10;

    private final RowReader row = new RowReader();
    private RowSource source;
    private RowBatch.Cursor entry = RowBatch.EMPTY.cursor();
    private long copiesLeft;
    private long taken;

    public RowCursor(RowSource source) {
        this.source = source;
    }

    /**
     * Gives rows to a reader, and returns how many. That is fewer than {@code limit} only if the stream has ended or, if
     * it is endless, has given at least one and has no more at hand.
     *
     * @param room completes when the reader can take more
     */
    public CompletableFuture<Long> read(
            Job job, long limit, Consumer<RowReader> reader, Supplier<CompletableFuture<Done>> room) {
        long[] count = {0};
        return Futures.repeat(() -> {
                    count[0] += give(Math.min(limit - count[0], ROWS_PER_ROUND), reader);
                    if (count[0] == limit) {
                        return Futures.stop();
                    }
                    if (advance()) {
                        return Futures.againAfter(room.get().thenCompose(_ -> job.share()));
                    }
                    boolean content = source.endless() && count[0] > 0;
                    RowBatch batch = content ? pollQuietly() : source.poll();
                    if (batch == null) {
                        return content || source.ended() ? Futures.stop() : Futures.againAfter(source.await(job));
                    }
                    entry = batch.cursor();
                    return Futures.againAfter(room.get().thenCompose(_ -> job.share()));
                })
                .thenApply(_ -> count[0]);
    }

    /** Leaves an error for the next read, so that the reader gets the rows that came before it. */
    private @Nullable RowBatch pollQuietly() {
        try {
            return source.poll();
        } catch (SqlException e) {
            return null;
        }
    }

    private int give(long limit, Consumer<RowReader> reader) {
        int given = 0;
        for (int bytes = 0; given < limit && bytes < BYTES_PER_ROUND && advance(); given++) {
            copiesLeft--;
            taken++;
            bytes += entry.length();
            reader.accept(row);
        }
        return given;
    }

    /** Whether the current batch has another row, which {@link #row} then holds. */
    private boolean advance() {
        if (copiesLeft == 0 && entry.next()) {
            copiesLeft = entry.diff();
            row.wrap(entry);
        }
        return copiesLeft > 0;
    }

    /** Passes the rows that it has not given through a conversion. */
    public void convertRest(UnaryOperator<RowSource> conversion) {
        RowBatch.Builder atHand = RowBatch.builder();
        for (; advance(); copiesLeft = 0) {
            atHand.add(copiesLeft, entry.data(), entry.offset(), entry.length());
        }
        entry = RowBatch.EMPTY.cursor();
        source = conversion.apply(new Concatenation(List.of(RowSource.of(List.of(atHand.build())), source)));
    }

    /** How many rows it has given, which it will not give again. */
    public long taken() {
        return taken;
    }

    public boolean endless() {
        return source.endless();
    }

    public void close() {
        source.close();
    }
}
