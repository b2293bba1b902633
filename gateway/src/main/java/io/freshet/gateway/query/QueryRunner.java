package io.freshet.gateway.query;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.gateway.rows.Sorter;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One execution of a compiled query. */
public final class QueryRunner {
    /** Sorting this much takes about as long as handing it to another thread. */
    private static final long LIGHT_SORT_BYTES = 32 << 10;

    private final Job job;
    private final CompiledQuery query;
    private final Bindings bindings;
    private final long offset;
    private final long limit;

    private QueryRunner(Job job, CompiledQuery query, Bindings bindings) {
        this.job = job;
        this.query = query;
        this.bindings = bindings;
        this.offset = count(query.offset, 0);
        this.limit = count(query.limit, Long.MAX_VALUE);
    }

    public static CompletableFuture<Answer> run(
            Cluster cluster, Job job, ReadScope scope, SystemRows system, CompiledQuery query, Bindings bindings) {
        long start = cluster.env().nanoTime();
        QueryRunner runner = new QueryRunner(job, query, bindings);
        boolean anyRowsWillDo = query.projection != null && query.select.order().isEmpty();
        return new InputReader(cluster, job, scope, system, query.inputs, bindings)
                .open(anyRowsWillDo ? runner.wanted() : Long.MAX_VALUE)
                .thenCompose(inputs -> runner.compute(inputs).thenApply(rows -> {
                    cluster.meters().reads().record(cluster.env().nanoTime() - start, TimeUnit.NANOSECONDS);
                    return new Answer(rows, momentOf(inputs));
                }));
    }

    private long count(Evaluator expression, long ifNull) {
        Datum value = expression.value(bindings);
        return value.isNull() ? ifNull : value.word();
    }

    private long wanted() {
        return limit > Long.MAX_VALUE - offset ? Long.MAX_VALUE : offset + limit;
    }

    private CompletableFuture<RowSource> compute(List<Answer> inputs) {
        List<Evaluator> projection = query.projection;
        if (projection == null) {
            return evaluate(inputs).thenCompose(this::sortAndCut);
        }
        RowSource input = inputs.getFirst().rows();
        return query.select.order().isEmpty()
                ? CompletableFuture.completedFuture(project(Rows.cut(input, offset, limit), projection))
                : sortAndCut(project(input, projection));
    }

    private RowSource project(RowSource input, List<Evaluator> outputs) {
        return outputs.isEmpty()
                ? input
                : Rows.project(input, query.plan.inputs().getFirst().types().size(), outputs, bindings);
    }

    private CompletableFuture<RowSource> evaluate(List<Answer> inputs) {
        List<List<RowBatch>> gathered = new ArrayList<>();
        return Futures.repeat(() -> gathered.size() == inputs.size()
                        ? Futures.stop()
                        : Rows.gather(job, inputs.get(gathered.size()).rows()).thenApply(rows -> {
                            gathered.add(rows);
                            Rows.checkMemory(
                                    gathered.stream().mapToLong(Rows::byteSize).sum());
                            return true;
                        }))
                .thenCompose(_ -> job.offload(() -> {
                    Plan plan = query.plan.mapExpressions(expr -> Constants.fix(expr, bindings));
                    return OneShot.evaluate(
                            plan,
                            leaf -> gathered.get(CompiledQuery.place(leaf)),
                            new Limits(Rows.MAX_QUERY_BYTES, job::checkpoint));
                }))
                .thenApply(rows -> RowSource.of(List.of(rows)));
    }

    private CompletableFuture<RowSource> sortAndCut(RowSource rows) {
        if (query.select.order().isEmpty()) {
            return CompletableFuture.completedFuture(Rows.cut(rows, offset, limit));
        }
        return Rows.gather(job, rows)
                .thenCompose(batches -> job.compute(
                        Rows.byteSize(batches) > LIGHT_SORT_BYTES,
                        () -> Sorter.sort(batches, query.plan.types(), query.select.order(), wanted())))
                .thenApply(sorted -> Rows.cut(RowSource.of(sorted), offset, limit));
    }

    /** Views that are read together are at one moment, each restricted to its own sources. */
    private static @Nullable Moment momentOf(List<Answer> inputs) {
        return inputs.stream()
                .map(Answer::moment)
                .filter(Objects::nonNull)
                .reduce((a, b) -> new Moment(
                        a.seq(), a.timeMicros(), a.tickMicros(), a.frontier().join(b.frontier())))
                .orElse(null);
    }
}
