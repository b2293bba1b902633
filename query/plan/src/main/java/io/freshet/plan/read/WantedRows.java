package io.freshet.plan.read;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import java.util.ArrayList;
import java.util.List;

/** Works out, an operator at a time, how little of its input will do. */
public final class WantedRows {
    private WantedRows() {}

    /** What an operator needs of its inputs, if this is wanted of its own rows. No row that would make it fail is left out. */
    public static Wanted ofInput(Plan node, Wanted wanted) {
        return switch (node) {
            case Plan.Project project -> below(project, wanted);
            case Plan.TopK top
            when top.partition().isEmpty()
                    && top.limit() < Long.MAX_VALUE - top.offset()
                    && !top.order().isEmpty() -> new Wanted.First(top.order(), top.offset() + top.limit());
            case Plan.Aggregate aggregate when aggregate.keys().isEmpty() -> extremes(aggregate);
            default -> Wanted.ALL;
        };
    }

    private static Wanted below(Plan.Project project, Wanted wanted) {
        return switch (wanted) {
            case Wanted.First(List<SortKey> order, long rows) -> {
                List<SortKey> plain = plainKeys(project, order);
                boolean mayFail = order.stream()
                        .anyMatch(key -> Conditions.canFail(project.outputs().get(key.column())));
                yield mayFail || (plain.isEmpty() && !order.isEmpty()) ? Wanted.ALL : new Wanted.First(plain, rows);
            }
            case Wanted.Extremes(List<SortKey> orders) -> {
                List<SortKey> plain = plainKeys(project, orders);
                yield plain.size() < orders.size() ? Wanted.ALL : new Wanted.Extremes(plain);
            }
            case Wanted.All _, Wanted.Count _ -> Wanted.ALL;
        };
    }

    /** The keys in terms of the projection's input, as far as they are its columns. */
    private static List<SortKey> plainKeys(Plan.Project project, List<SortKey> keys) {
        List<SortKey> plain = new ArrayList<>();
        for (SortKey key : keys) {
            int column = columnOf(project.outputs().get(key.column()), project.input());
            if (column < 0) {
                break;
            }
            plain.add(new SortKey(column, key.descending(), key.nullsFirst()));
        }
        return plain;
    }

    private static Wanted extremes(Plan.Aggregate aggregate) {
        List<SortKey> orders = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            boolean isExtreme = call.kind() == AggregateKind.MIN || call.kind() == AggregateKind.MAX;
            int column = isExtreme && call.filter().equals(Exprs.TRUE)
                    ? columnOf(call.arguments().getFirst(), aggregate.input())
                    : -1;
            if (column < 0) {
                return Wanted.ALL;
            }
            orders.add(new SortKey(column, call.kind() == AggregateKind.MAX, false));
        }
        return orders.isEmpty()
                ? Wanted.ALL
                : new Wanted.Extremes(orders.stream().distinct().toList());
    }

    /** The column of the input that has the same values in the same order, or -1. */
    private static int columnOf(Expr value, Plan input) {
        return value instanceof Expr.Column column
                        && column.type()
                                .collation()
                                .equals(input.types().get(column.index()).collation())
                ? column.index()
                : -1;
    }
}
