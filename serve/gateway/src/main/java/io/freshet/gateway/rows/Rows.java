package io.freshet.gateway.rows;

import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Filters, projects, cuts and gathers streams of rows. */
public final class Rows {
    /** The most that one query may hold in memory to sort, and as much to group and join. More spills. */
    public static final long MAX_QUERY_BYTES = Heap.share(8, 1L << 30);

    /** How much is handed to another thread at a time. */
    private static final long DRAINED_BYTES = 256 << 10;

    private Rows() {}

    public static RowSource map(RowSource input, UnaryOperator<RowBatch> function) {
        return new Stage(input) {
            @Override
            RowBatch apply(RowBatch batch) {
                return function.apply(batch);
            }
        };
    }

    /** The rows, of {@code width} columns, for which the condition is true. */
    public static RowSource filter(RowSource input, int width, Evaluator condition, Bindings bindings) {
        return map(input, batch -> filter(batch, width, condition, bindings));
    }

    public static RowBatch filter(RowBatch batch, int width, Evaluator condition, Bindings bindings) {
        RowBatch.Builder kept = RowBatch.builder();
        Vector verdicts = condition.evaluate(batch.toColumns(width), batch.size(), bindings);
        RowBatch.Cursor entry = batch.cursor();
        for (int i = 0; entry.next(); i++) {
            if (Evaluator.isTrue(checked(verdicts, i), i)) {
                kept.add(entry);
            }
        }
        return kept.build();
    }

    /**
     * The outputs of each row of {@code width} columns.
     *
     * @param keepsErrors whether one that fails stays in its row, until {@link #withoutErrors} meets it
     */
    public static RowSource project(
            RowSource input, int width, List<Evaluator> outputs, Bindings bindings, boolean keepsErrors) {
        return map(input, batch -> project(batch, width, outputs, bindings, keepsErrors));
    }

    public static RowBatch project(
            RowBatch batch, int width, List<Evaluator> outputs, Bindings bindings, boolean keepsErrors) {
        RowBatch.Builder result = RowBatch.builder();
        RowBuilder row = new RowBuilder();
        Vector[] columns = batch.toColumns(width);
        List<Vector> values = outputs.stream()
                .map(output -> output.evaluate(columns, batch.size(), bindings))
                .toList();
        RowBatch.Cursor entry = batch.cursor();
        for (int i = 0; entry.next(); i++) {
            row.clear();
            for (Vector value : values) {
                row.add(keepsErrors ? value : checked(value, i), i);
            }
            result.add(entry.diff(), row);
        }
        return result.build();
    }

    /** The same rows. It fails at the first that holds an ERROR. */
    public static RowSource withoutErrors(RowSource input) {
        return map(input, batch -> {
            for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                for (int at = entry.offset();
                        at < entry.offset() + entry.length();
                        at = RowFormat.skip(entry.data(), at)) {
                    check(entry.data(), at);
                }
            }
            return batch;
        });
    }

    /** Fails if the value that starts here is an ERROR. */
    public static void check(byte[] row, int at) {
        if (RowFormat.tag(row, at) == RowFormat.ERROR) {
            throw new RowReader()
                    .wrap(row, at, RowFormat.skip(row, at) - at)
                    .error(0)
                    .toException();
        }
    }

    private static Vector checked(Vector values, int row) {
        if (values.isError(row)) {
            throw values.error(row).toException();
        }
        return values;
    }

    /** At most {@code limit} rows, after the first {@code offset}. */
    public static RowSource cut(RowSource input, long offset, long limit) {
        if (offset == 0 && limit == Long.MAX_VALUE) {
            return input;
        }
        return new Stage(input) {
            private long toSkip = offset;
            private long toKeep = limit;

            @Override
            RowBatch apply(RowBatch batch) {
                RowBatch.Builder result = RowBatch.builder();
                for (RowBatch.Cursor entry = batch.cursor(); toKeep > 0 && entry.next(); ) {
                    long skipped = Math.min(toSkip, entry.diff());
                    long kept = Math.min(toKeep, entry.diff() - skipped);
                    toSkip -= skipped;
                    toKeep -= kept;
                    if (kept > 0) {
                        result.add(kept, entry.data(), entry.offset(), entry.length());
                    }
                }
                return result.build();
            }

            @Override
            public boolean ended() {
                return toKeep == 0 || super.ended();
            }
        };
    }

    /** Gives all of a stream to a reader on other threads, one at a time, and then runs {@code atEnd} on such a thread. */
    public static CompletableFuture<Done> drain(Job job, RowSource input, Consumer<RowBatch> reader, Runnable atEnd) {
        return Futures.repeat(() -> {
            List<RowBatch> rest = input.rest();
            List<RowBatch> batches = rest == null ? atHand(input) : rest;
            boolean isLast = rest != null || input.ended();
            if (batches.isEmpty() && !isLast) {
                return Futures.againAfter(input.await(job));
            }
            return job.offload(() -> {
                for (RowBatch batch : batches) {
                    job.checkpoint();
                    reader.accept(batch);
                    Allowance.renew();
                }
                if (isLast) {
                    atEnd.run();
                }
                return !isLast;
            });
        });
    }

    private static List<RowBatch> atHand(RowSource input) {
        List<RowBatch> batches = new ArrayList<>();
        for (long bytes = 0;
                bytes < DRAINED_BYTES;
                bytes += 1 + batches.getLast().byteSize()) {
            RowBatch batch = input.poll();
            if (batch == null) {
                break;
            }
            batches.add(batch);
        }
        return batches;
    }

    public static long byteSize(List<RowBatch> batches) {
        return batches.stream().mapToLong(RowBatch::byteSize).sum();
    }

    public static void checkMemory(long bytes) {
        if (bytes > MAX_QUERY_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the query needs more than " + (MAX_QUERY_BYTES >> 20)
                            + " MiB of memory: filter its inputs, or make it a materialized view");
        }
    }
}
