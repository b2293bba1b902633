package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import java.util.BitSet;
import java.util.List;

/** Finds an operator's columns that are never NULL. That lets NOT IN become a plain anti join. */
final class Nullability {
    private Nullability() {}

    static BitSet of(Step step, List<Column> columns) {
        BitSet notNull = new BitSet();
        for (int i = 0; i < columns.size(); i++) {
            if (!mayBeNull(step, i, columns.get(i))) {
                notNull.set(columns.get(i).index());
            }
        }
        return notNull;
    }

    private static boolean mayBeNull(Step step, int place, Column column) {
        return switch (step) {
            case Step.Leaf _, Step.Recursive _ -> true;
            case Step.Filter filter -> filter.input().mayBeNull(column);
            case Step.Project project ->
                project.input().mayBeNull(project.values().get(place));
            case Step.Join join ->
                place < join.left().columns().size()
                        ? join.kind() == JoinKind.FULL || join.left().mayBeNull(column)
                        : join.kind() != JoinKind.INNER || join.right().mayBeNull(column);
            case Step.Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls) ->
                place < keys.size()
                        ? input.mayBeNull(keys.get(place))
                        : calls.get(place - keys.size()).kind() != AggregateKind.COUNT;
            case Step.Union union ->
                union.branches().stream()
                        .anyMatch(branch -> branch.mayBeNull(branch.columns().get(place)));
            case Step.TopK top -> !column.equals(top.number()) && top.input().mayBeNull(column);
            case Step.Expand expand -> expand.input().mayBeNull(column);
            case Step.Window window -> window.input().mayBeNull(column);
        };
    }
}
