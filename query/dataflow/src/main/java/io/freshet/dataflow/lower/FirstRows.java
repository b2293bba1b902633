package io.freshet.dataflow.lower;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.function.Builtins;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.Plan;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Recognises ways of asking for each group's first row that, as written, would visit the whole group at every change. */
final class FirstRows {
    private FirstRows() {}

    /** The same projection, where an {@code array_agg} of which it reads only the first element makes no others. */
    static Plan.Project ofLists(Plan.Project project) {
        Plan.Filter having = project.input() instanceof Plan.Filter filter ? filter : null;
        if (!((having == null ? project.input() : having.input()) instanceof Plan.Aggregate aggregate)) {
            return project;
        }
        List<Expr> readers = Lists.concat(project.outputs(), having == null ? List.of() : List.of(having.predicate()));
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            int column = aggregate.keys().size() + calls.size();
            boolean shortened = call.kind() == AggregateKind.ARRAY_AGG
                    && readers.stream().noneMatch(reader -> readsPastFirst(reader, column));
            calls.add(
                    shortened
                            ? new AggregateCall(
                                    AggregateKind.ARRAY_OF_FIRST,
                                    call.arguments(),
                                    call.distinct(),
                                    call.filter(),
                                    call.order(),
                                    call.type())
                            : call);
        }
        if (calls.equals(aggregate.calls())) {
            return project;
        }
        Plan groups = new Plan.Aggregate(aggregate.input(), aggregate.keys(), calls);
        return new Plan.Project(
                having == null ? groups : new Plan.Filter(groups, having.predicate()), project.outputs());
    }

    private static boolean readsPastFirst(Expr reader, int array) {
        return switch (reader) {
            case Expr.Column column -> column.index() == array;
            case Expr.Call call
            when call.name().equals(Builtins.SUBSCRIPT)
                    && call.arguments().getFirst() instanceof Expr.Column
                    && call.arguments().getLast().equals(Exprs.int4(1)) -> false;
            default -> reader.children().stream().anyMatch(child -> readsPastFirst(child, array));
        };
    }

    /** The same groups, where a DISTINCT of partition keys and {@code first_value}s reads only each partition's first row. */
    static Plan.Aggregate ofWindows(Plan.Aggregate distinct) {
        Plan.Project picked = distinct.input() instanceof Plan.Project project ? project : null;
        if (!distinct.calls().isEmpty()
                || !((picked == null ? distinct.input() : picked.input()) instanceof Plan.Window window)
                || !window.calls().stream().allMatch(FirstRows::isOfFirstRow)) {
            return distinct;
        }
        List<SqlType> types = window.input().types();
        List<Expr> keys = distinct.keys().stream()
                .map(key -> picked == null ? key : Exprs.substitute(key, picked.outputs()))
                .toList();
        IntPredicate sameInPartition = column -> column >= types.size()
                || (window.partition().contains(column) && types.get(column).hasUniqueEncoding());
        if (!keys.stream().allMatch(key -> Exprs.columns(key).stream().allMatch(sameInPartition))) {
            return distinct;
        }
        List<Expr> row = Lists.concat(
                IntStream.range(0, types.size())
                        .<Expr>mapToObj(i -> new Expr.Column(i, types.get(i)))
                        .toList(),
                window.calls().stream().map(call -> call.arguments().getFirst()).toList());
        Plan first = new Plan.TopK(window.input(), window.partition(), window.order(), 0, 1, false);
        return new Plan.Aggregate(new Plan.Project(first, row), keys, List.of());
    }

    private static boolean isOfFirstRow(WindowCall call) {
        return call instanceof WindowCall.Pick(Expr _, long place, Frame frame)
                && place == 1
                && frame.start() instanceof Edge.Unbounded
                && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
                && List.of(new Edge.Unbounded(), new Edge.Rows(0), new Edge.Peers(0))
                        .contains(frame.end());
    }
}
