package io.freshet.sql.rel;

import io.freshet.core.Check;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns a tree into a plan, by replacing each column's identity with its place in the input row. */
final class Lowering {
    private final Map<Integer, Integer> places = new HashMap<>();

    private Lowering(Step step) {
        int place = 0;
        for (Rel input : step.inputs()) {
            for (Column column : input.columns()) {
                places.put(column.index(), place++);
            }
        }
    }

    static Plan lower(Rel rel) {
        return new Lowering(rel.step()).plan(rel.step());
    }

    private Plan plan(Step step) {
        return switch (step) {
            case Step.Leaf(Plan plan) -> plan;
            case Step.Filter(Rel input, Expr predicate) -> new Plan.Filter(lower(input), place(predicate));
            case Step.Project(Rel input, List<Expr> values) -> project(lower(input), Lists.map(values, this::place));
            case Step.Join join ->
                new Plan.Join(join.kind(), lower(join.left()), lower(join.right()), place(join.condition()));
            case Step.Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls) ->
                new Plan.Aggregate(lower(input), Lists.map(keys, this::place), Lists.map(calls, this::call));
            case Step.Union(List<Rel> branches) -> new Plan.UnionAll(Lists.map(branches, Lowering::lower));
            case Step.TopK top ->
                new Plan.TopK(
                        lower(top.input()),
                        places(top.partition()),
                        order(top.order()),
                        top.offset(),
                        top.limit(),
                        top.number() != null);
            case Step.Window window ->
                new Plan.Window(
                        lower(window.input()),
                        places(window.partition()),
                        order(window.order()),
                        Lists.map(window.calls(), call -> call.mapExpressions(this::place)));
            case Step.Expand(Rel input, List<Expr> arrays) ->
                new Plan.Expand(lower(input), Lists.map(arrays, this::placeArray));
            case Step.Recursive r -> recursion(r).stoppedAfter(r.rounds());
        };
    }

    private static Plan.Recursive recursion(Step.Recursive r) {
        return new Plan.Recursive(lower(r.base()), lower(r.step()), r.distinct(), Plan.Recursive.ALL_ROUNDS)
                .finiteIfItOnlyCopies();
    }

    /** Merges two projections when one of them only picks columns, so that no expression grows. A call that acts must not be lost by it. */
    private static Plan project(Plan input, List<Expr> outputs) {
        if (input instanceof Plan.Project inner
                && (picksColumns(outputs) || picksColumns(inner.outputs()))
                && inner.outputs().stream().noneMatch(HostedCalls::actIn)) {
            return new Plan.Project(inner.input(), Lists.map(outputs, e -> Exprs.substitute(e, inner.outputs())));
        }
        return new Plan.Project(input, outputs);
    }

    private static boolean picksColumns(List<Expr> outputs) {
        return outputs.stream().allMatch(Column.class::isInstance);
    }

    private AggregateCall call(AggregateCall call) {
        AggregateCall c = call.mapExpressions(this::place);
        return new AggregateCall(c.kind(), c.arguments(), c.distinct(), c.filter(), order(c.order()), c.type());
    }

    private List<SortKey> order(List<SortKey> keys) {
        return Lists.map(keys, key -> new SortKey(placeOf(key.column()), key.descending(), key.nullsFirst()));
    }

    private List<Integer> places(List<Column> columns) {
        return Lists.map(columns, column -> placeOf(column.index()));
    }

    private Expr place(Expr expression) {
        return Exprs.remapColumns(Evaluator.fold(WrittenCalls.inlined(expression)), this::placeOf);
    }

    /** A constant series stays a call, which is far smaller than its value. */
    private Expr placeArray(Expr array) {
        return array instanceof Expr.Call ? array.mapChildren(this::place) : place(array);
    }

    private int placeOf(int id) {
        return Check.notNull(places.get(id), "an operator's input column");
    }
}
