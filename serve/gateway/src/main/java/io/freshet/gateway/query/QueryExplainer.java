package io.freshet.gateway.query;

import io.freshet.dataflow.OneShot;
import io.freshet.expr.Expr;
import io.freshet.expr.ExprText;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.IndexScan;
import io.freshet.plan.Plan;
import io.freshet.plan.RowFilter;
import io.freshet.plan.ViewDef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Says how a gateway would run a one-off query: its operators, and where each input comes from. */
public final class QueryExplainer {
    private final CompiledQuery query;
    private final Bindings bindings;
    private final QueryRunner runner;
    private final InputReader reader;

    private QueryExplainer(
            Cluster cluster, Job job, ReadScope scope, CompiledQuery query, Bindings bindings, QueryRunner runner) {
        this.query = query;
        this.bindings = bindings;
        this.runner = runner;
        this.reader = new InputReader(cluster, job, scope, SystemRows.NONE, query.inputs, bindings, runner.top());
    }

    public static CompletableFuture<List<String>> explain(
            Cluster cluster, Job job, ReadScope scope, CompiledQuery query, Bindings bindings) {
        return QueryRunner.of(job, query, bindings)
                .thenCompose(
                        runner -> job.offload(new QueryExplainer(cluster, job, scope, query, bindings, runner)::lines));
    }

    private List<String> lines() {
        List<String> lines = new ArrayList<>(List.of(
                "Computed once, by this gateway" + (query.select.order().isEmpty() ? "" : ", and then sorted")));
        if (query.projection == null) {
            lines.addAll(PlanTree.draw(OneShot.explain(withScans(runner.fixedPlan())), _ -> ""));
        }
        query.inputs.stream().flatMap(input -> describe(input).stream()).forEach(lines::add);
        return lines;
    }

    /** Puts the scans back in place of their placeholders, for their names. */
    private Plan withScans(Plan node) {
        return node instanceof Plan.SystemScan
                ? Constants.fix(query.scanOf(node), bindings)
                : node.mapInputs(this::withScans);
    }

    private Optional<String> describe(Input input) {
        return switch (input) {
            case Input.View(ViewDef view, Expr filter) ->
                Optional.of("Read " + view.name() + " " + access(view, Constants.fix(filter, bindings))
                        + where(filter, view.columns()));
            case Input.Table table ->
                Optional.of("Read " + table.scan().table().qualifiedName()
                        + (reader.isReadAtPrimary(table) ? " at its primary" : " by a scan of a replica")
                        + where(table.scan().where(), table.scan().table().columns()));
            case Input.Computed _, Input.Values _ -> Optional.empty();
        };
    }

    private String access(ViewDef view, Expr filter) {
        return IndexScan.choose(view, query.catalog().indexesOf(view), filter, runner.top())
                .map(scan -> "using index " + scan.index().name()
                        + (scan.orderedKeys() == 0
                                ? ""
                                : (scan.backwards() ? ", backwards" : "") + ", stopping after "
                                        + runner.top().rows() + " rows"))
                .orElse(RowFilter.of(filter).equalities().isEmpty() ? "by a scan" : "using an automatic hash index");
    }

    private String where(Expr filter, List<ColumnDef> columns) {
        return filter.equals(Exprs.TRUE)
                ? ""
                : " where "
                        + ExprText.of(
                                Constants.fix(filter, bindings),
                                columns.stream().map(ColumnDef::name).toList());
    }
}
