package io.freshet.gateway.query;

import io.freshet.catalog.Premise;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.ComputedRows;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.read.Conditions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens one input of a query, at the place that its {@link InputReader} has chosen. */
final class InputOpener {
    private final Cluster cluster;
    private final Job job;
    private final ReadScope scope;
    private final SystemRows system;
    private final CompiledQuery query;
    private final Bindings bindings;
    private final long limit;

    /** Where the replicas answer in place of the primary, if they do. */
    @Nullable
    Long pastPosition;

    InputSizes sizes = InputSizes.UNKNOWN;

    List<Premise> names = List.of();

    InputOpener(
            Cluster cluster,
            Job job,
            ReadScope scope,
            SystemRows system,
            CompiledQuery query,
            Bindings bindings,
            long limit) {
        this.cluster = cluster;
        this.job = job;
        this.scope = scope;
        this.system = system;
        this.query = query;
        this.bindings = bindings;
        this.limit = limit;
    }

    /** @param values a condition without which the input's rows make no difference */
    CompletableFuture<Answer> open(
            Input input, Expr values, Map<Input, List<RowBatch>> fromPrimary, Snapshot.@Nullable Pinned at) {
        return switch (input) {
            case Input.View view ->
                job.mayBeHeldUpBy(readView(view, values, at), () -> isStalled(view.view()))
                        .thenApply(read -> {
                            job.memory().add(read.ownBytes());
                            return new Answer(
                                    new ComputedRows(read.rows()),
                                    read.moment(),
                                    ScanSize.giving(InputSizes.of(read.rows()), view.filter()));
                        });
            case Input.Table table
            when (at == null && pastPosition == null) || fromPrimary.containsKey(table) -> {
                List<RowBatch> rows = fromPrimary.getOrDefault(table, List.of());
                yield CompletableFuture.completedFuture(
                        new Answer(RowSource.of(rows), null, sizes.of(table).withGiven(InputSizes.of(rows))));
            }
            case Input.Table table -> {
                ReplicaScan scan = new TableRead(table, bindings)
                        .at(
                                at == null
                                        ? Check.notNull(pastPosition, "a position")
                                        : at.moment().frontier().position(table.source()));
                SqlState ifGone = scope.snapshot() == null ? SqlState.SNAPSHOT_TOO_OLD : SqlState.SERIALIZATION_FAILURE;
                yield job.evaluate(() -> scan.narrowing(values))
                        .thenApply(
                                narrowing -> new Answer(scan.open(cluster, narrowing, ifGone), null, sizes.of(table)));
            }
            case Input.Computed relation ->
                job.evaluate(() -> values(relation.arguments()))
                        .thenCompose(arguments ->
                                system.open(job, relation.schema(), relation.name(), arguments, relation.columns()))
                        .thenCompose(rows -> plain(Rows.filter(rows, relation.width(), relation.filter(), bindings)));
            case Input.Values fixed ->
                job.evaluate(() -> compute(fixed))
                        .thenCompose(rows -> plain(Rows.filter(rows, fixed.width(), fixed.filter(), bindings)));
        };
    }

    CompletableFuture<ViewRows> readView(Input.View input, Expr values, Snapshot.@Nullable Pinned at) {
        if (at == null && cluster.catalog().replacements().isLeftBehind(input.view())) {
            return job.sleep(Snapshot.RETRY_DELAY).thenCompose(_ -> readView(input, values, null));
        }
        return job.evaluate(() -> Conditions.narrowed(Constants.fixViewFilter(input.filter(), bindings), values))
                // Reads that reach the mirror together share one confirmation.
                .thenCompose(filter -> job.withOthers().thenApply(_ -> filter))
                .thenCompose(filter -> cluster.stoppedReads()
                        .watch(
                                input.view(),
                                at == null ? null : at.moment().frontier(),
                                isToldToWait(input.view()),
                                job.await(askMirror(input, filter, at))))
                .thenApply(rows -> cluster.unlessFuture(input.view(), rows));
    }

    private CompletableFuture<ViewRows> askMirror(Input.View input, Expr filter, Snapshot.@Nullable Pinned at) {
        return at == null
                ? cluster.mirror()
                        .read(
                                input.view(),
                                filter,
                                input.wanted(limit),
                                cluster.names().atLeast(names, leastFrontier().join(scope.birthOf(names))),
                                cluster.env())
                : at.pin().read(input.view(), filter, input.wanted(limit));
    }

    /** A moment holds the session's commits anyway. */
    private Frontier leastFrontier() {
        OwnCommits own = scope.ownCommits();
        return own == null || own.isEmpty()
                ? scope.minFrontier()
                : scope.minFrontier().join(own.to(query.behindViews()));
    }

    private boolean isStalled(ViewDef view) {
        return cluster.controller().waitingFor(view.id()) != null;
    }

    private boolean isToldToWait(ViewDef view) {
        return view.sources().stream().anyMatch(scope.minFrontier()::has);
    }

    private RowSource compute(Input.Values input) {
        RowBatch.Builder batch = RowBatch.builder();
        for (List<Evaluator> row : input.rows()) {
            batch.add(1, Allowance.within(() -> Constants.encode(new Bindings(values(row), bindings.nowMicros()))));
            Rows.checkMemory(batch.byteSize());
        }
        job.memory().add(batch.byteSize());
        return RowSource.of(List.of(batch.build()));
    }

    private List<Datum> values(List<Evaluator> expressions) {
        return expressions.stream()
                .map(expression -> expression.value(bindings))
                .toList();
    }

    private static CompletableFuture<Answer> plain(RowSource rows) {
        return CompletableFuture.completedFuture(new Answer(rows, null));
    }
}
