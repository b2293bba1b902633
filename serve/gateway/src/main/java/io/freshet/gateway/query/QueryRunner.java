package io.freshet.gateway.query;

import io.freshet.catalog.Premise;
import io.freshet.core.Moment;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.plan.Plan;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One execution of a compiled query. */
public final class QueryRunner {
    private final Env env;

    private final Job job;
    private final CompiledQuery query;
    private final Bindings bindings;
    private final long offset;
    private final long limit;

    private QueryRunner(Env env, Job job, CompiledQuery query, Bindings bindings) {
        this.env = env;
        this.job = job;
        this.query = query;
        this.bindings = bindings;
        this.offset = count(query.offset, 0);
        this.limit = count(query.limit, Long.MAX_VALUE);
    }

    /** Computes the query's LIMIT and OFFSET. */
    static CompletableFuture<QueryRunner> of(Env env, Job job, CompiledQuery query, Bindings bindings) {
        return job.evaluate(() -> new QueryRunner(env, job, query, bindings));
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

        return of(cluster.env(), job, query, bindings).thenCompose(runner -> {
            InputReader reader =
                    new InputReader(cluster, job, scope, system, query, bindings, runner.wanted()).under(names);
            return runner.open(reader)
                    .thenCompose(inputs -> runner.compute(inputs).thenApply(rows -> {
                        cluster.meters().reads().record(cluster.env().nanoTime() - start, TimeUnit.NANOSECONDS);
                        return new Answer(rows, momentOf(inputs));
                    }));
        });
    }

    private CompletableFuture<List<Answer>> open(InputReader reader) {
        return query.isTriedOut()
                ? KeptInputs.of(job).open(job, query, () -> reader.open(enough()))
                : reader.open(enough());
    }

    private long count(Evaluator expression, long ifNull) {
        Datum value = expression.value(bindings);
        return value.isNull() ? ifNull : value.word();
    }

    /** How many of its first rows the query needs. */
    long wanted() {
        return limit > Long.MAX_VALUE - offset ? Long.MAX_VALUE : offset + limit;
    }

    /** How many rows of its only input will do, whichever they are. */
    long enough() {
        return query.projection != null && query.select.order().isEmpty() ? wanted() : Long.MAX_VALUE;
    }

    /** The plan with this execution's parameters and time in it. */
    Plan fixedPlan() {
        return Constants.fix(query.plan, bindings);
    }

    private CompletableFuture<RowSource> compute(List<Answer> inputs) {
        List<Evaluator> projection = query.projection;
        if (projection == null) {
            return Evaluation.run(env, job, query, bindings, inputs, defersErrors())
                    .thenCompose(this::sortAndCut);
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

    private CompletableFuture<RowSource> sortAndCut(RowSource rows) {
        if (query.select.order().isEmpty()) {
            return CompletableFuture.completedFuture(cut(rows));
        }
        return Sorting.run(env, job, rows, query.plan.types(), query.select.order(), wanted())
                .thenApply(this::cut);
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
                                a.seq(),
                                a.timeMicros(),
                                a.tickMicros(),
                                a.frontier().join(b.frontier()),
                                a.namesVersion())
                        .namedFrom(Objects.requireNonNullElse(b.namesVersion(), 0L)))
                .orElse(null);
    }
}
