package io.freshet.sql.bind;

import io.freshet.core.Check;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A query level's window functions, by the window that they share, and the operators that compute them. */
final class Windows {
    /** A partitioning and an order. Without an order, every frame that isn't counted in rows is the whole partition. */
    record Window(List<Expr> partition, List<Sort> order) {
        /** What PostgreSQL sorts by. An item of the partitioning takes its direction from the order, if it is there too. */
        List<Sort> sort() {
            return Orders.then(
                    Lists.map(
                            Orders.ascending(partition),
                            part -> order.stream()
                                    .filter(item -> item.value().equals(part.value()))
                                    .findFirst()
                                    .orElse(part)),
                    order);
        }
    }

    private record Use(Window window, WindowCall call) {}

    private static final WindowCall ROW_NUMBER = new WindowCall.Rank(WindowCall.Ranking.ROW_NUMBER);

    private Map<String, WindowSpec> named = Map.of();
    private final Set<Expression> used = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<Use, Column> columns = new LinkedHashMap<>();
    private final Map<Expr, Column> standIns = new LinkedHashMap<>();

    void define(Map<String, WindowSpec> definitions) {
        named = definitions;
    }

    void noteUse(WindowSpec spec) {
        used.addAll(itemsOf(spec));
    }

    /** The items of the named windows that no call has used. */
    List<Expression> unusedItems() {
        return named.values().stream()
                .flatMap(spec -> itemsOf(spec).stream())
                .filter(used::add)
                .toList();
    }

    private static List<Expression> itemsOf(WindowSpec spec) {
        return Lists.concat(spec.partition(), Lists.map(spec.order(), OrderItem::value));
    }

    Map<String, WindowSpec> named() {
        return named;
    }

    Column add(Window window, WindowCall call, ColumnIds ids) {
        return columns.computeIfAbsent(new Use(window, call), _ -> ids.madeFrom(call.arguments(), call.type()));
    }

    boolean isEmpty() {
        return columns.isEmpty();
    }

    /** Whether a window is partitioned or ordered by this. */
    boolean hasItem(Expr value) {
        return standIns.containsKey(value)
                || columns.keySet().stream()
                        .flatMap(use -> use.window.sort().stream())
                        .anyMatch(sort -> sort.value().equals(value));
    }

    boolean occurIn(BitSet used) {
        return columns.values().stream().anyMatch(column -> used.get(column.index()));
    }

    /**
     * What stands for the order's item in a RANGE frame with an offset, until the calls are rewritten. The order and the edges
     * are computed from the item, which must still be found in them: a constant would be folded.
     */
    Column standIn(Expr item, ColumnIds ids) {
        return standIns.computeIfAbsent(item, _ -> ids.freshFor(item));
    }

    /**
     * The calls, with each expression in them and their windows rewritten.
     *
     * @param whole for an item of a partitioning or an order
     */
    Computation rewrite(UnaryOperator<Expr> rewrite, UnaryOperator<Expr> whole) {
        Map<Expr, Expr> items = new HashMap<>();
        standIns.forEach((item, standIn) -> items.put(standIn, whole.apply(item)));
        Map<Window, List<Result>> byWindow = new LinkedHashMap<>();
        Set<List<Sort>> sorts = new LinkedHashSet<>();
        List<Expr> inputs = new ArrayList<>();
        BiFunction<Expr, UnaryOperator<Expr>, Expr> noted = (part, otherwise) -> {
            inputs.add(
                    Exprs.anyMatch(part, items::containsKey)
                            ? Exprs.transform(part, node -> items.getOrDefault(node, Evaluator.foldNode(node)))
                            : otherwise.apply(part));
            return inputs.getLast();
        };
        columns.forEach((use, column) -> {
            Window window = new Window(
                    Lists.map(use.window.partition, item -> noted.apply(item, whole)),
                    Lists.map(use.window.order, sort -> sort.map(item -> noted.apply(item, whole))));
            WindowCall call = use.call.mapExpressions(part -> noted.apply(part, rewrite));
            byWindow.computeIfAbsent(window, _ -> new ArrayList<>()).add(new Result(call, column));
            List<Sort> written = use.window.order.stream()
                    .flatMap(sort -> items.keySet().stream()
                            .filter(standIn -> Exprs.anyMatch(sort.value(), standIn::equals))
                            .map(standIn -> sort.map(_ -> Check.notNull(items.get(standIn), "an order's item"))))
                    .toList();
            sorts.add((written.isEmpty() ? window : new Window(window.partition, written)).sort());
        });
        sorts.remove(List.<Sort>of());
        return new Computation(byWindow, inputs, List.copyOf(sorts));
    }

    record Result(WindowCall call, Column column) {}

    /** The windows to compute, every expression that they evaluate, and the orders that PostgreSQL sorts in for them. */
    record Computation(Map<Window, List<Result>> windows, List<Expr> inputs, List<List<Sort>> sorts) {
        /** The input with each call's column, but of its own only those that the calls or later expressions need. */
        Rel over(Rel input, List<Expr> later, List<Sort> arrival, Context context) {
            if (windows.isEmpty()) {
                return input;
            }
            Rel rel = context.subqueries.attach(input, inputs);
            rel = rel.keep(context.subqueries.needs(
                    Lists.concat(Lists.concat(inputs, later), Lists.map(arrival, Sort::value)), rel));
            for (Map.Entry<Window, List<Result>> entry : windows.entrySet()) {
                rel = compute(
                        rel,
                        entry.getKey(),
                        entry.getValue(),
                        Orders.breakingTies(entry.getKey().sort(), arrival, context),
                        context.ids);
            }
            return rel;
        }

        /** The order that the windows leave the rows in. Of several, PostgreSQL computes the first one last. */
        List<Sort> order() {
            return windows.keySet().stream()
                    .min(Comparator.comparing(window -> window.order.isEmpty()))
                    .map(window -> Orders.then(Orders.ascending(window.partition), window.order))
                    .orElse(List.of());
        }

        /** Whether the result can depend on the order of rows that tie. */
        private static boolean tellsPeersApart(WindowCall call) {
            return switch (call) {
                case WindowCall.Rank _ -> call.equals(ROW_NUMBER);
                case WindowCall.Pick _ -> true;
                case WindowCall.Aggregated(AggregateCall aggregate, WindowCall.Frame frame) ->
                    AggregateBinder.dependsOnOrder(aggregate.kind())
                            || frame.start() instanceof WindowCall.Edge.Rows
                            || frame.end() instanceof WindowCall.Edge.Rows;
            };
        }

        private static Rel compute(Rel input, Window window, List<Result> results, List<Sort> arrival, ColumnIds ids) {
            Extension extension = new Extension(input, ids);
            List<Column> partition = extension.columns(window.partition);
            List<SortKey> order = extension.keys(window.order);
            List<WindowCall> calls = Lists.map(results, Result::call);
            List<Column> columns = Lists.map(results, Result::column);
            if (calls.equals(List.of(ROW_NUMBER))) {
                List<SortKey> whole = extension.keys(Orders.then(window.order, arrival));
                return extension.rel().topK(partition, whole, 0, Plan.TopK.NO_LIMIT, columns.getFirst());
            }
            Rel rel = extension.rel();
            List<AggregateCall> totals =
                    calls.stream().flatMap(Computation::total).toList();
            if (totals.size() < calls.size()) {
                // Ties break by the columns from left to right, which leaves the peers as they are.
                List<Expr> ties = calls.stream().anyMatch(Computation::tellsPeersApart)
                        ? Lists.map(arrival, Orders::asBytes)
                        : List.of();
                return rel.project(Lists.concat(ties, rel.columns()), Lists.concat(ids.freshFor(ties), rel.columns()))
                        .window(partition, order, calls, columns);
            }
            // An aggregate of a whole partition needs no order: it is a GROUP BY, joined back.
            List<Column> keys = ids.freshFor(partition);
            Rel groups = rel.aggregate(partition, totals, Lists.concat(keys, columns));
            return rel.join(JoinKind.INNER, groups, Exprs.and(Conditions.same(partition, keys)))
                    .keep(Lists.concat(rel.columns(), columns));
        }

        private static Stream<AggregateCall> total(WindowCall call) {
            return call instanceof WindowCall.Aggregated(AggregateCall aggregate, WindowCall.Frame frame)
                            && frame.equals(WindowBinder.WHOLE_PARTITION)
                            && !AggregateBinder.dependsOnOrder(aggregate.kind())
                    ? Stream.of(aggregate)
                    : Stream.empty();
        }
    }
}
