package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Lowers one window, by computing every argument and edge as a column below it. */
final class Windows {
    private final Plan.Window window;
    private final List<WindowCall> calls;
    private final Node input;
    /** The input's columns, and then those that are computed. */
    private final List<Expr> columns;
    /** The columns that decide which rows a frame holds, where an ERROR must be raised. */
    private final List<Integer> deciding = new ArrayList<>();

    private final List<WindowFunction> functions = new ArrayList<>();

    private Windows(Plan.Window window, List<WindowCall> calls, Node input) {
        this.window = window;
        this.calls = calls;
        this.input = input;
        this.columns = new ArrayList<>(input.columns());
    }

    static Node lower(Graph graph, Plan.Window window, Node input) {
        List<WindowCall> steadying = new ArrayList<>();
        List<WindowCall> calls = window.calls().stream()
                .map(call -> call.mapEdges(edge -> SteadyEdges.farthestSoFar(edge, window.order())
                        .<Edge>map(farthest -> new Edge.AtValue(
                                new Expr.Column(input.width() + Lists.intern(steadying, farthest), farthest.type())))
                        .orElse(edge)))
                .toList();
        if (steadying.isEmpty()) {
            return new Windows(window, calls, input).lower(graph);
        }
        Node steady = new Windows(window, steadying, input).lower(graph);
        Node result = new Windows(window, calls, steady).lower(graph);
        return graph.project(
                result, Lists.concat(input.columns(), result.columns().subList(steady.width(), result.width())));
    }

    private Node lower(Graph graph) {
        List<Integer> partition = window.partition().stream()
                .map(column -> columnOf(Keys.canonical(input.column(column))))
                .toList();
        List<Integer> sorting = Lists.concat(
                partition, window.order().stream().map(SortKey::column).toList());
        List<Expr> results = calls.stream().map(this::express).toList();
        Node rows = Keys.checked(graph, graph.project(input, columns), Lists.concat(sorting, deciding));
        Node result = graph.add(new Op.Window(partition, window.order(), functions, !rows.isUniqueOn(sorting)), rows);
        List<Expr> outputs = new ArrayList<>(input.columns());
        results.forEach(value -> outputs.add(Exprs.shiftColumns(value, columns.size())));
        return graph.project(result, outputs);
    }

    /** The call's result, from a row of the functions' results. */
    private Expr express(WindowCall call) {
        return switch (call) {
            case WindowCall.Rank rank -> resultOf(new WindowFunction.Rank(rank.ranking()));
            case WindowCall.Pick pick ->
                resultOf(new WindowFunction.Pick(
                        columnOf(pick.value()), pick.place(), frame(pick.frame()), pick.type()));
            case WindowCall.Aggregated aggregated ->
                Calls.express(
                        input,
                        inWindowOrder(aggregated.call()),
                        measure -> resultOf(
                                new WindowFunction.Folded(measure.fold(this::columnOf), frame(aggregated.frame()))));
        };
    }

    private AggregateCall inWindowOrder(AggregateCall call) {
        List<SortKey> wholeRow = IntStream.range(0, input.width())
                .filter(column -> input.types().get(column).isComparable())
                .mapToObj(SortKey::ascending)
                .toList();
        return new AggregateCall(
                call.kind(),
                call.arguments(),
                false,
                call.filter(),
                Lists.concat(window.order(), wholeRow),
                call.type());
    }

    private Frame frame(Frame frame) {
        return new Frame(edge(frame.start()), edge(frame.end()), frame.exclusion());
    }

    private Edge edge(Edge edge) {
        if (!(edge instanceof Edge.AtValue(Expr value))) {
            return edge;
        }
        deciding.add(columnOf(value));
        return new Edge.AtValue(new Expr.Column(columnOf(value), value.type()));
    }

    private int columnOf(Expr value) {
        return value instanceof Expr.Column column ? column.index() : Lists.intern(columns, value);
    }

    private Expr resultOf(WindowFunction function) {
        return new Expr.Column(Lists.intern(functions, function), function.type());
    }
}
