package io.freshet.gateway.live;

import io.freshet.core.KeyRange;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.ReplicaRows;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.mirror.contents.Filter;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Conditions;
import io.freshet.source.Narrowing;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads of some columns of one table. One is at a replica at a time, and it serves all who have come to wait for the same position. */
final class TableReads {
    /** With more filters than this, the replica sends the whole table. */
    private static final int MOST_NARROWING_FILTERS = 256;

    private static final long MOST_BYTES = 32 << 20;

    private final Cluster cluster;
    private final TableDef table;
    private final int[] columns;
    private final List<Evaluator> widening;

    /** By their position, or empty for those who take the latest. */
    private final SequencedMap<Optional<Long>, List<Read>> waiting = new LinkedHashMap<>();

    private @Nullable Job running;

    private static final class Read {
        final Expr condition;
        final Filter filter;
        final LongSupplier onStart;
        final List<RowBatch> rows = new ArrayList<>(1);
        final CompletableFuture<List<RowBatch>> answer = new CompletableFuture<>();
        long bytes;

        @Nullable
        SqlException failure;

        Read(Expr condition, Filter filter, LongSupplier onStart) {
            this.condition = condition;
            this.filter = filter;
            this.onStart = onStart;
        }

        void add(RowBatch keyed) {
            try {
                RowBatch passed = failure == null ? filter.applyResidual(keyed) : RowBatch.EMPTY;
                bytes += passed.byteSize();
                if (bytes > MOST_BYTES) {
                    throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "a subquery of a live query passes over " + (MOST_BYTES >> 20) + " MB of a table");
                }
                Batches.append(rows, passed);
            } catch (SqlException e) {
                failure = e;
            }
        }
    }

    TableReads(Cluster cluster, TableDef table, BitSet read) {
        this.cluster = cluster;
        this.table = table;
        this.columns = read.stream().toArray();
        List<SqlType> types = table.types();
        this.widening = IntStream.range(0, types.size())
                .mapToObj(column -> Evaluator.compile(
                        read.get(column)
                                ? new Expr.Column(Arrays.binarySearch(columns, column), types.get(column))
                                : Exprs.nullOf(types.get(column))))
                .toList();
    }

    SourceReader.RowStream open() {
        return cluster.reader(table.source())
                .open(new Selection(List.of(Selection.TableColumns.of(table, columns)), new KeyRange(0, 1)));
    }

    /** Puts the columns that were read back in their places, with NULLs between them. */
    RowBatch widened(RowBatch rows) {
        try {
            return Rows.project(rows, columns.length, widening, Bindings.NONE, false);
        } catch (SqlException e) {
            // The row may be another's, so the message must not quote it.
            throw new SqlException(e.state(), "a table that this live query reads has a value that can't be read");
        }
    }

    /**
     * The rows that pass. It completes on the loop.
     *
     * @param position null if it is known only once the read starts
     * @param onStart called then, and gives the position
     */
    CompletableFuture<List<RowBatch>> read(Expr condition, @Nullable Long position, LongSupplier onStart) {
        Read read = new Read(condition, Filter.compile(table.types(), condition), onStart);
        waiting.computeIfAbsent(Optional.ofNullable(position), _ -> new ArrayList<>())
                .add(read);
        if (running == null) {
            Job job = new Job(cluster.env());
            running = job;
            cluster.env().execute(() -> startNext(job));
        }
        return read.answer;
    }

    void close() {
        waiting.clear();
        if (running != null) {
            running.cancel(new SqlError(SqlState.QUERY_CANCELED, "nobody reads the table any more"));
        }
    }

    private void startNext(Job job) {
        if (waiting.isEmpty()) {
            running = null;
            return;
        }
        List<Read> reads = waiting.pollFirstEntry().getValue();
        KeyedFilters<Read> readers = new KeyedFilters<>();
        reads.forEach(read -> readers.add(read, read.filter));
        long position =
                reads.stream().map(read -> read.onStart.getAsLong()).toList().getFirst();
        RowSource rows = ReplicaRows.of(
                cluster,
                table,
                columns,
                Narrowing.of(
                        table,
                        columns,
                        reads.size() > MOST_NARROWING_FILTERS
                                ? Exprs.TRUE
                                : Exprs.or(
                                        reads.stream().map(TableReads::safePart).toList())),
                (stream, sink) -> stream.snapshot(position, sink),
                this::widened,
                new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "source \"" + table.source() + "\" no longer keeps that position"));
        CompletableFuture<Done> drained =
                Futures.attempt(() -> Rows.drain(job, rows, batch -> readers.deal(batch, Read::add), () -> {}));
        Futures.onDone(drained, () -> {
            rows.close();
            for (Read read : reads) {
                Throwable failure = drained.isCompletedExceptionally() ? drained.exceptionNow() : read.failure;
                var _ = failure == null ? read.answer.complete(read.rows) : read.answer.completeExceptionally(failure);
            }
            startNext(job);
        });
    }

    private static Expr safePart(Read read) {
        return Exprs.and(Exprs.conjuncts(read.condition).stream()
                .filter(test -> !Conditions.canFail(test))
                .toList());
    }
}
