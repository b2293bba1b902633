package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The operator at the top of a {@link Rel}. Each means what the {@code Plan} of the same name does. */
sealed interface Step {
    /** A plan that reads no free column. */
    record Leaf(Plan plan) implements Step {}

    record Filter(Rel input, Expr predicate) implements Step {}

    record Project(Rel input, List<Expr> values) implements Step {}

    record Join(JoinKind kind, Rel left, Rel right, Expr condition) implements Step {}

    record Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls) implements Step {}

    record Union(List<Rel> branches) implements Step {}

    record TopK(
            Rel input,
            List<Column> partition,
            List<SortKey> order,
            long offset,
            long limit,
            @Nullable Column number) implements Step {}

    record Window(Rel input, List<Column> partition, List<SortKey> order, List<WindowCall> calls) implements Step {}

    record Expand(Rel input, List<Expr> arrays) implements Step {}

    record Recursive(Rel base, Rel step, boolean distinct, Expr rounds) implements Step {}

    default List<Rel> inputs() {
        return switch (this) {
            case Leaf _ -> List.of();
            case Filter filter -> List.of(filter.input);
            case Project project -> List.of(project.input);
            case Join join -> List.of(join.left, join.right);
            case Aggregate aggregate -> List.of(aggregate.input);
            case Union union -> union.branches;
            case TopK top -> List.of(top.input);
            case Window window -> List.of(window.input);
            case Expand expand -> List.of(expand.input);
            case Recursive recursive -> List.of(recursive.base, recursive.step);
        };
    }

    default Step mapInputs(UnaryOperator<Rel> f) {
        return switch (this) {
            case Leaf _ -> this;
            case Filter filter -> new Filter(f.apply(filter.input), filter.predicate);
            case Project project -> new Project(f.apply(project.input), project.values);
            case Join join -> new Join(join.kind, f.apply(join.left), f.apply(join.right), join.condition);
            case Aggregate aggregate -> new Aggregate(f.apply(aggregate.input), aggregate.keys, aggregate.calls);
            case Union union -> new Union(union.branches.stream().map(f).toList());
            case TopK top -> new TopK(f.apply(top.input), top.partition, top.order, top.offset, top.limit, top.number);
            case Window window -> new Window(f.apply(window.input), window.partition, window.order, window.calls);
            case Expand expand -> new Expand(f.apply(expand.input), expand.arrays);
            case Recursive r -> new Recursive(f.apply(r.base), f.apply(r.step), r.distinct, r.rounds);
        };
    }

    /** The expressions that this operator itself evaluates. */
    default List<Expr> expressions() {
        List<Expr> found = new ArrayList<>();
        UnaryOperator<Expr> collect = expression -> {
            found.add(expression);
            return expression;
        };
        switch (this) {
            case Leaf _, Union _, TopK _, Recursive _ -> {}
            case Filter filter -> found.add(filter.predicate);
            case Project project -> found.addAll(project.values);
            case Join join -> found.add(join.condition);
            case Expand expand -> found.addAll(expand.arrays);
            case Aggregate aggregate -> {
                found.addAll(aggregate.keys);
                aggregate.calls.forEach(call -> call.mapExpressions(collect));
            }
            case Window window -> window.calls.forEach(call -> call.mapExpressions(collect));
        }
        return found;
    }
}
