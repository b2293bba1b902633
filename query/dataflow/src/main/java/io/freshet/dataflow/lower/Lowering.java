package io.freshet.dataflow.lower;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Lowers plans into one graph. A scan of a view that was lowered before reads that view's node; any other is fed. */
public final class Lowering {
    private static final int MAX_CHAIN = 600;

    private final Graph graph;
    private final Filters filters;
    private final Joins joins;
    private final Aggregates aggregates;
    private final Map<Long, Node> views = new HashMap<>();
    private final Map<Long, TableDef> newest = new HashMap<>();
    /** By identity, since a plan that uses a WITH query twice at each level is small only as a graph. */
    private final IdentityHashMap<Plan, Node> lowered = new IdentityHashMap<>();

    private int loops;

    /** Lowers plans that are among these views', which may have been bound to different revisions of a table. */
    public Lowering(Graph graph, Collection<ViewDef> group) {
        this(graph, group, true);
    }

    private Lowering(Graph graph, Collection<ViewDef> group, boolean changes) {
        group.stream()
                .flatMap(view -> view.plan().find(Plan.TableScan.class).stream())
                .map(Plan.TableScan::table)
                .forEach(table -> newest.merge(table.id(), table, (a, b) -> a.revision() >= b.revision() ? a : b));
        this.graph = graph;
        this.filters = new Filters(graph);
        this.joins = new Joins(graph, filters, changes);
        this.aggregates = new Aggregates(graph);
    }

    /** Lowers a view, after those that it reads. */
    public Node view(long id, Plan plan) {
        Node result = lower(plan);
        views.put(id, result);
        return result;
    }

    /** Lowers a plan on its own, for inputs that never change. */
    public static Node alone(Graph graph, Plan plan) {
        return requireShort(new Lowering(graph, List.of(), false).lower(plan));
    }

    /** Refuses a result whose longest chain of operators is past the limit. */
    public static Node requireShort(Node root) {
        Map<Node, Integer> lengths = new HashMap<>();
        for (Node node : Graph.reachable(List.of(root))) {
            int length = 1
                    + node.inputs().stream()
                            .mapToInt(input -> lengths.getOrDefault(input, 0))
                            .max()
                            .orElse(0);
            if (length > MAX_CHAIN) {
                throw new SqlException(
                        SqlState.STATEMENT_TOO_COMPLEX, "query needs a chain of more than " + MAX_CHAIN + " operators");
            }
            lengths.put(node, length);
        }
        return root;
    }

    /** The plan's node. It throws a {@link SqlException} if the plan can't be computed incrementally. */
    public Node lower(Plan plan) {
        Node node = lowered.get(plan);
        if (node == null) {
            node = build(plan);
            lowered.put(plan, node);
        }
        return node;
    }

    private Node build(Plan plan) {
        return switch (plan) {
            case Plan.ViewScan scan -> read(scan);
            case Plan.TableScan(TableDef table) -> read(table);
            case Plan.SystemScan _ -> graph.add(new Op.Source(plan));
            case Plan.Values values -> constant(values);
            case Plan.Project project ->
                graph.project(lower(FirstRows.ofLists(project).input()), project.outputs());
            case Plan.Join join
            when join.kind() != JoinKind.INNER ->
                joins.join(join.kind(), lower(join.left()), lower(join.right()), join.condition());
            case Plan.Join _, Plan.Filter _ -> new InnerJoins(graph, filters, joins, this::lower).lower(plan);
            case Plan.Aggregate written -> {
                Plan.Aggregate aggregate = FirstRows.ofWindows(written);
                yield aggregates.aggregate(lower(aggregate.input()), aggregate.keys(), aggregate.calls());
            }
            case Plan.UnionAll union ->
                graph.add(
                        new Op.Union(),
                        union.branches().stream().map(this::lower).toList());
            case Plan.TopK top -> topK(top, lower(top.input()));
            case Plan.Expand expand -> expand(lower(expand.input()), expand.arrays());
            case Plan.Window window -> Windows.lower(graph, window, lower(window.input()));
            case Plan.Recursive recursive -> recursion(new Recursion(graph, recursive));
            case Plan.RecursiveScan _ -> throw SqlException.unsupported("this form of a recursive term");
        };
    }

    /** Unless a column was retyped, a revision of a table is a prefix of the newest, and shares its scan and indexes. */
    private Node read(TableDef table) {
        TableDef latest = newest.getOrDefault(table.id(), table);
        boolean isPrefix = latest.types().subList(0, table.columns().size()).equals(table.types());
        Node scan = graph.add(new Op.Source(new Plan.TableScan(isPrefix ? latest : table)));
        return graph.project(scan, scan.columns().subList(0, table.columns().size()));
    }

    private Node read(Plan.ViewScan scan) {
        Node view = views.get(scan.viewId());
        return view == null ? graph.add(new Op.Source(scan)) : graph.add(new Op.Boundary(!isConsolidated(view)), view);
    }

    private static boolean isConsolidated(Node view) {
        Node node = view;
        while (node.op() instanceof Op.Project || node.op() instanceof Op.Filter) {
            node = node.input();
        }
        return node.op() instanceof Op.Aggregate || node.op() instanceof Op.TopK || node.op() instanceof Op.Source;
    }

    private Node recursion(Recursion recursion) {
        int loop = loops++;
        lowered.put(
                recursion.scan(),
                graph.add(new Op.Feedback(loop, recursion.scan().types())));
        return recursion.lower(loop, this::lower);
    }

    private Node constant(Plan.Values values) {
        if (values.rows().stream().flatMap(List::stream).anyMatch(Exprs::usesNow)) {

            return graph.add(
                    new Op.Union(),
                    values.rows().stream()
                            .map(row -> graph.project(graph.unit(), row))
                            .toList());
        }
        List<List<Datum>> rows = values.rows().stream()
                .map(row -> row.stream().map(Lowering::valueOf).toList())
                .toList();
        return graph.add(new Op.Constant(values.types(), rows));
    }

    static Datum valueOf(Expr expr) {
        return expr instanceof Expr.Literal literal
                ? literal.value()
                : Datum.of(Evaluator.compile(expr).evaluate(new Vector[0], 1), 0);
    }

    private Node expand(Node input, List<Expr> arrays) {
        Graph.Extended extended = graph.extend(input, arrays);
        Node expanded =
                graph.add(new Op.Expand(extended.places()), Keys.checked(graph, extended.node(), extended.places()));
        return graph.project(
                expanded,
                Lists.concat(
                        input.columns(),
                        expanded.columns().subList(extended.node().width(), expanded.width())));
    }

    /** An offset becomes a filter on the places of the first {@code offset + limit} rows. */
    private Node topK(Plan.TopK top, Node input) {
        Graph.Extended keyed = graph.extend(
                input,
                top.partition().stream()
                        .map(c -> Keys.canonical(input.column(c)))
                        .toList());
        List<Integer> deciding = new ArrayList<>(keyed.places());
        top.order().stream().map(SortKey::column).forEach(deciding::add);
        Node checked = Keys.checked(graph, keyed.node(), deciding);
        long limit = top.limit() > Long.MAX_VALUE - top.offset() ? Long.MAX_VALUE : top.offset() + top.limit();
        boolean numbered = top.numbered() || top.offset() > 0;
        if (limit == Long.MAX_VALUE && !numbered) {
            return graph.project(checked, input.columns());
        }
        Op op = new Op.TopK(
                keyed.places(),
                top.order(),
                Audience.UNTAGGED,
                List.of(limit),
                numbered,
                !checked.isUniqueOn(deciding));
        Node result = graph.add(op, checked);
        List<Expr> outputs = new ArrayList<>(input.columns());
        if (top.numbered()) {
            outputs.add(result.column(checked.width()));
        }
        if (top.offset() > 0) {
            Expr afterOffset =
                    new Expr.Compare(Comparison.GREATER, result.column(checked.width()), Exprs.int8(top.offset()));
            result = graph.filter(result, List.of(Condition.holds(afterOffset)));
        }
        return graph.project(result, outputs);
    }
}
