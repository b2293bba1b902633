package io.freshet.gateway.query;

import io.freshet.dataflow.OneShot;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.expr.Expr;
import io.freshet.expr.ExprText;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Conditions;
import io.freshet.plan.read.KeyLink;
import io.freshet.runtime.Timer;
import io.freshet.source.Narrowing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Says how a gateway would run a one-off query: its operators, and the path to each input that would be taken now. */
public final class QueryExplainer {
    /** A view may be filling, or too big to fetch for this. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** For an input of unknown size, and what PostgreSQL counts for a row. */
    private static final long GUESSED_ROWS = 1000;

    private static final double COST_OF_A_ROW = 0.01;
    private static final int BYTES_OF_A_VALUE = 8;

    private final Cluster cluster;
    private final Job job;
    private final CompiledQuery query;
    private final Bindings bindings;
    private final QueryRunner runner;
    private final InputReader reader;

    /** How one input is read, and about how many rows that meets. */
    private record Line(Optional<String> text, long rows, ScanSize size) {}

    private QueryExplainer(
            Cluster cluster, Job job, ReadScope scope, CompiledQuery query, Bindings bindings, QueryRunner runner) {
        this.cluster = cluster;
        this.job = job;
        this.query = query;
        this.bindings = bindings;
        this.runner = runner;
        this.reader = new InputReader(cluster, job, scope, SystemRows.NONE, query, bindings, runner.wanted());
    }

    /** Sizes, paths and orders all rest on counts of rows, so they are not for a reader from whom a plain view may hide some. */
    public static CompletableFuture<List<String>> explain(
            Cluster cluster, Job job, ReadScope scope, CompiledQuery query, Bindings bindings, LongPredicate mayRead) {
        if (query.inputs.stream().anyMatch(input -> isHidden(input, mayRead))) {
            return CompletableFuture.completedFuture(List.of(
                    headline(query, GUESSED_ROWS, GUESSED_ROWS),
                    "Its plan is shown only to those who may read all its inputs"));
        }
        return QueryRunner.of(cluster.env(), job, query, bindings).thenCompose(runner -> {
            QueryExplainer explainer = new QueryExplainer(cluster, job, scope, query, bindings, runner);
            return explainer
                    .reader
                    .plan(runner.enough())
                    .thenCompose(sizes -> Futures.all(query.inputs.stream()
                            .map(input -> explainer.describe(input, sizes))
                            .toList()))
                    .thenCompose(inputs -> job.offload(() -> explainer.lines(inputs)));
        });
    }

    private static boolean isHidden(Input input, LongPredicate mayRead) {
        return switch (input) {
            case Input.View view -> !mayRead.test(view.view().id());
            case Input.Table table -> !mayRead.test(table.scan().table().id());
            case Input.Computed _, Input.Values _ -> false;
        };
    }

    /** It ends as PostgreSQL's does, since programs read their estimates there. */
    private static String headline(CompiledQuery query, long met, long rows) {
        return String.format(
                Locale.ROOT,
                "Computed once, by this gateway%s  (cost=0.00..%.2f rows=%d width=%d)",
                query.select.order().isEmpty() ? "" : ", and then sorted",
                COST_OF_A_ROW * (double) met,
                Math.max(1, rows),
                BYTES_OF_A_VALUE * query.select.columns().size());
    }

    private List<String> lines(List<Line> inputs) {
        long met = inputs.stream().mapToLong(Line::rows).sum();
        long rows = Math.min(
                runner.wanted(), inputs.stream().mapToLong(Line::rows).max().orElse(1));
        List<String> lines = new ArrayList<>(List.of(headline(query, met, rows)));
        if (query.projection == null) {
            lines.addAll(PlanTree.draw(OneShot.explain(withScans(runner.fixedPlan()), sizesOf(inputs)), _ -> ""));
        }
        List<Integer> order = reader.order();
        order.forEach(place -> inputs.get(place).text.ifPresent(text -> lines.add(text + lookups(place, order))));
        return lines;
    }

    private Function<Plan, ScanSize> sizesOf(List<Line> inputs) {
        Map<Plan, ScanSize> sizes = new HashMap<>();
        if (CompiledQuery.isWorthOrdering(inputs.stream().map(Line::size).toList())) {
            query.plan
                    .find(Plan.SystemScan.class)
                    .forEach(leaf -> sizes.put(withScans(leaf), inputs.get(CompiledQuery.place(leaf)).size));
        }
        return scan -> sizes.getOrDefault(scan, ScanSize.UNKNOWN);
    }

    /** Puts the scans back in place of their placeholders, for their names. */
    private Plan withScans(Plan node) {
        return node instanceof Plan.SystemScan
                ? Constants.fix(query.scanOf(node), bindings)
                : node.mapInputs(this::withScans);
    }

    private CompletableFuture<Line> describe(Input input, InputSizes sizes) {
        return switch (input) {
            case Input.View view ->
                job.evaluate(() -> Constants.fixViewFilter(view.filter(), bindings))
                        .thenCompose(filter -> describe(view, filter));
            case Input.Table table -> job.offload(() -> describe(table, sizes));
            case Input.Computed _ ->
                CompletableFuture.completedFuture(new Line(Optional.empty(), GUESSED_ROWS, ScanSize.UNKNOWN));
            case Input.Values values ->
                CompletableFuture.completedFuture(
                        new Line(Optional.empty(), values.rows().size(), ScanSize.UNKNOWN));
        };
    }

    private CompletableFuture<Line> describe(Input.View input, Expr filter) {
        List<ColumnDef> columns = input.view().columns();
        CompletableFuture<ViewContents.Outlook> asked =
                cluster.mirror().explain(input.view(), filter, input.wanted(runner.wanted()));
        Timer patience = cluster.env().schedule(PATIENCE, () -> asked.cancel(false));
        return job.await(asked).handle((outlook, _) -> {
            patience.cancel();
            job.checkpoint();
            AccessPath.ByKey otherwise =
                    outlook == null ? null : outlook.access().otherwise();
            String how = outlook == null
                    ? "once this gateway has it"
                    : describe(outlook.access().path(), columns)
                            + (otherwise == null
                                    ? ""
                                    : " or, if those are slow to come, " + describe(otherwise, columns));
            long rows = outlook == null ? GUESSED_ROWS : outlook.rows();
            return new Line(
                    Optional.of("Read " + input.view().name() + " " + how + where(filter, columns)),
                    rows,
                    ScanSize.giving(rows, filter));
        });
    }

    private Line describe(Input.Table input, InputSizes sizes) {
        TableDef table = input.scan().table();
        Expr filter = Constants.fix(input.scan().where(), bindings);
        String how = reader.isReadAtPrimary(input)
                ? " at its primary"
                : switch (Narrowing.pathTo(table, filter)) {
                    case AccessPath.ByKey _ -> " by its primary key at a replica";
                    case AccessPath.Nothing _ -> " not at all";
                    default -> " by a scan of a replica";
                };
        long rows = sizes.guess(input);
        return new Line(
                Optional.of("Read " + table.qualifiedName() + how + where(filter, table.columns())),
                rows == 0 ? GUESSED_ROWS : rows,
                sizes.of(input));
    }

    /** Which values an input is read for instead, should those that are read before it prove few. */
    private String lookups(int place, List<Integer> order) {
        Input input = query.inputs.get(place);
        boolean narrows = switch (input) {
            case Input.View view -> !Conditions.canFail(Constants.fix(view.filter(), bindings));
            case Input.Table table ->
                !reader.isReadAtPrimary(table)
                        && !Conditions.canFail(Constants.fix(table.scan().where(), bindings));
            case Input.Computed _, Input.Values _ -> false;
        };
        String links = query.links.stream()
                .filter(link -> narrows && CompiledQuery.place(link.to().leaf()) == place)
                .filter(link -> order.indexOf(CompiledQuery.place(link.from().leaf())) < order.indexOf(place))
                .map(link -> nameOf(link.to()) + " is among " + nameOf(link.from()))
                .collect(Collectors.joining(" and "));
        return links.isEmpty()
                ? ""
                : "; or only where " + links + ", if those are at most " + JoinedInputs.MOST_VALUES + " values";
    }

    private String nameOf(KeyLink.End end) {
        return switch (query.scanOf(end.leaf())) {
            case Plan.ViewScan scan ->
                scan.name() + "." + scan.columns().get(end.column()).name();
            case Plan.TableScan(TableDef table) ->
                table.qualifiedName() + "." + table.columns().get(end.column()).name();
            default -> "the given values";
        };
    }

    private static String describe(AccessPath path, List<ColumnDef> columns) {
        return switch (path) {
            case AccessPath.Scan _ -> "by a scan";
            case AccessPath.Nothing _ -> "not at all";
            case AccessPath.Total _ -> "by its count of rows";
            case AccessPath.ByKey byKey ->
                "using an automatic hash index on "
                        + byKey.columns().stream()
                                .map(column -> columns.get(column).name())
                                .collect(Collectors.joining(", ", "(", ")"));
            case AccessPath.InOrder(var index, var _, AccessPath.Stop stop) ->
                "using index " + index.name()
                        + (stop == null
                                ? ""
                                : (stop.backwards() ? ", backwards" : "") + ", stopping after " + stop.rows()
                                        + (stop.rows() == 1 ? " row" : " rows"));
            case AccessPath.Several several ->
                several.parts().stream().map(part -> describe(part, columns)).collect(Collectors.joining(", and "));
        };
    }

    private static String where(Expr filter, List<ColumnDef> columns) {
        return filter.equals(Exprs.TRUE)
                ? ""
                : " where "
                        + ExprText.of(
                                filter, columns.stream().map(ColumnDef::name).toList());
    }
}
