package io.freshet.gateway.query;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.gateway.rows.Sorter;
import io.freshet.plan.Plan;
import io.freshet.plan.Premise;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One execution of a compiled query. */
public final class QueryRunner {
    /** Sorting this much takes about as long as handing it to another thread. */
    private static final long LIGHT_SORT_BYTES = 32 << 10;

    /** How much input is handed to another thread at a time. */
    private static final long FEED_BYTES = 256 << 10;

    private final Job job;
    private final CompiledQuery query;
    private final Bindings bindings;
    private final long offset;
    private final long limit;
    private long heldBytes;

    private QueryRunner(Job job, CompiledQuery query, Bindings bindings) {
        this.job = job;
        this.query = query;
        this.bindings = bindings;
        this.offset = count(query.offset, 0);
        this.limit = count(query.limit, Long.MAX_VALUE);
    }

    /** Computes the query's LIMIT and OFFSET. */
    static CompletableFuture<QueryRunner> of(Job job, CompiledQuery query, Bindings bindings) {
        return job.evaluate(() -> new QueryRunner(job, query, bindings));
    }

    public static CompletableFuture<Answer> run(
            Cluster cluster,
            Job job,
            ReadScope scope,
            SystemRows system,
            CompiledQuery query,
            List<Premise> names,
            Bindings bindings) {
        long start = cluster.env().nanoTime();
        boolean anyRowsWillDo = query.projection != null && query.select.order().isEmpty();
        return of(job, query, bindings)
                .thenCompose(runner -> new InputReader(
                                cluster, job, scope, system, query.inputs, bindings, runner.wanted())
                        .under(names)
                        .open(anyRowsWillDo ? runner.wanted() : Long.MAX_VALUE)
                        .thenCompose(inputs -> runner.compute(inputs).thenApply(rows -> {
                            cluster.meters().reads().record(cluster.env().nanoTime() - start, TimeUnit.NANOSECONDS);
                            return new Answer(rows, momentOf(inputs));
                        })));
    }

    private long count(Evaluator expression, long ifNull) {
        Datum value = expression.value(bindings);
        return value.isNull() ? ifNull : value.word();
    }

    /** How many of its first rows the query needs. */
    long wanted() {
        return limit > Long.MAX_VALUE - offset ? Long.MAX_VALUE : offset + limit;
    }

    /** The plan with this execution's parameters and time in it. */
    Plan fixedPlan() {
        return Constants.fix(query.plan, bindings);
    }

    private CompletableFuture<RowSource> compute(List<Answer> inputs) {
        List<Evaluator> projection = query.projection;
        if (projection == null) {
            return evaluate(inputs).thenCompose(this::sortAndCut);
        }
        RowSource input = inputs.getFirst().rows();
        CompletableFuture<RowSource> rows = query.select.order().isEmpty()
                ? CompletableFuture.completedFuture(project(Rows.cut(input, offset, limit), projection, false))
                : sortAndCut(project(input, projection, defersErrors()));
        return projection.isEmpty() && !query.followed.isEmpty() ? rows.thenApply(Rows::withoutErrors) : rows;
    }

    /** Whether a result that fails does so only once its row is known to lie within the LIMIT. */
    private boolean defersErrors() {
        return limit < Long.MAX_VALUE && !List.of().equals(query.projection);
    }

    private RowSource project(RowSource input, List<Evaluator> outputs, boolean keepsErrors) {
        return outputs.isEmpty()
                ? input
                : Rows.project(input, query.plan.inputs().getFirst().types().size(), outputs, bindings, keepsErrors);
    }

    /** The inputs stream through the operators, so only those take memory. */
    private CompletableFuture<RowSource> evaluate(List<Answer> inputs) {

        CompletableFuture<RowSource> result = job.offload(() ->
                        new OneShot(fixedPlan(), query.followed, new Limits(Rows.MAX_QUERY_BYTES, this::checkpoint)))
                .thenCompose(operators -> {
                    if (defersErrors()) {
                        operators.keepErrorsInRows();
                    }
                    Iterator<Plan> leaves = operators.leaves().iterator();
                    return Futures.repeat(() -> leaves.hasNext()
                                    ? Futures.againAfter(feed(operators, leaves.next(), inputs))
                                    : Futures.stop())
                            .thenCompose(_ -> job.offload(operators::finish));
                })
                .thenApply(rows -> {
                    checkpoint(rows.byteSize());
                    return RowSource.of(List.of(rows));
                });
        return Futures.andFinally(
                result, () -> inputs.forEach(input -> input.rows().close()));
    }

    /** Claims what the operators hold now, in place of what they held before. */
    private void checkpoint(long bytes) {
        job.checkpoint();
        job.memory().add(bytes - heldBytes);
        heldBytes = bytes;
    }

    private CompletableFuture<Done> feed(OneShot operators, Plan leaf, List<Answer> inputs) {
        RowSource input = inputs.get(CompiledQuery.place(leaf)).rows();
        List<RowBatch> all = input.all();
        if (all != null) {
            return job.offload(() -> {
                for (RowBatch batch : all) {
                    job.checkpoint();
                    operators.feed(leaf, batch);
                }
                return Done.DONE;
            });
        }
        return Futures.repeat(() -> {
            List<RowBatch> batches = new ArrayList<>();
            for (long bytes = 0;
                    bytes < FEED_BYTES;
                    bytes += 1 + batches.getLast().byteSize()) {
                RowBatch batch = input.poll();
                if (batch == null) {
                    break;
                }
                batches.add(batch);
            }
            if (batches.isEmpty()) {
                return input.ended() ? Futures.stop() : Futures.againAfter(input.await(job));
            }
            return job.offload(() -> {
                batches.forEach(batch -> operators.feed(leaf, batch));
                return true;
            });
        });
    }

    private CompletableFuture<RowSource> sortAndCut(RowSource rows) {
        if (query.select.order().isEmpty()) {
            return CompletableFuture.completedFuture(cut(rows));
        }
        return Rows.gather(job, rows)
                .thenCompose(batches -> {
                    job.memory().add(Sorter.memoryFor(batches, query.select.order()));
                    return job.compute(
                            Rows.byteSize(batches) > LIGHT_SORT_BYTES,
                            () -> Sorter.sort(batches, query.plan.types(), query.select.order(), wanted()));
                })
                .thenApply(sorted -> cut(RowSource.of(sorted)));
    }

    /** As in PostgreSQL, the rows that OFFSET skips can fail too. */
    private RowSource cut(RowSource rows) {
        return defersErrors()
                ? Rows.cut(Rows.withoutErrors(Rows.cut(rows, 0, limit == 0 ? 0 : wanted())), offset, limit)
                : Rows.cut(rows, offset, limit);
    }

    /** Views that are read together are at one moment, each restricted to its own sources. */
    private static @Nullable Moment momentOf(List<Answer> inputs) {
        return inputs.stream()
                .map(Answer::moment)
                .filter(Objects::nonNull)
                .reduce((a, b) -> new Moment(
                        a.seq(), a.timeMicros(), a.tickMicros(), a.frontier().join(b.frontier()), a.namesVersion()))
                .orElse(null);
    }
}
