package io.freshet.sql.bind;

import io.freshet.core.Check;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds the groups and aggregates of a query level, once its {@link Grouping} has found all the keys. */
final class Groups {
    private final Context context;
    private final Level level;
    private final UnaryOperator<Expr> asKey;
    private final List<Set<Expr>> sets;
    private final Map<Expr, Column> keys;

    Groups(Context context, Level level, UnaryOperator<Expr> asKey, List<Set<Expr>> sets, Map<Expr, Column> keys) {
        this.context = context;
        this.level = level;
        this.asKey = asKey;
        this.sets = sets;
        this.keys = keys;
    }

    /** The groups of the input: a column for each key, aggregate and call of GROUPING. */
    Rel over(Rel input, List<Sort> arrival) {
        List<Expr> evaluated = new ArrayList<>(keys.keySet());
        for (Level.Aggregation aggregation : level.aggregates.keySet()) {
            evaluated.addAll(aggregation.call().arguments());
            evaluated.add(aggregation.call().filter());
            aggregation.order().forEach(sort -> evaluated.add(sort.value()));
        }
        Extension extension = new Extension(context.subqueries.attach(input, evaluated), context.ids);
        List<Sort> ties = Orders.then(
                arrival,
                Orders.liningUp(level.aggregates.keySet().stream()
                        .map(Level.Aggregation::call)
                        .filter(Groups::listsEveryRow)
                        .toList()));
        List<AggregateCall> calls = new ArrayList<>();
        for (Level.Aggregation aggregation : level.aggregates.keySet()) {
            AggregateCall c = aggregation.call();
            List<Sort> order = listsEveryRow(c) ? Orders.then(aggregation.order(), ties) : aggregation.order();
            calls.add(new AggregateCall(
                    c.kind(), c.arguments(), c.distinct(), c.filter(), extension.keys(order), c.type()));
        }
        Rel rows = extension.rel();
        List<Column> columns = Stream.of(keys.values(), level.aggregates.values(), level.groupings.values())
                .flatMap(Collection::stream)
                .toList();
        List<Rel> branches = Lists.map(sets, set -> groups(rows, set, calls, columns));
        return branches.size() == 1 ? branches.getFirst() : Rel.union(branches, columns);
    }

    private static boolean listsEveryRow(AggregateCall call) {
        return !call.distinct() && (call.kind() == AggregateKind.ARRAY_AGG || call.kind() == AggregateKind.STRING_AGG);
    }

    /** The keys that PostgreSQL has to sort by, since it hashes no groups for an aggregate with DISTINCT or an order. */
    List<Expr> sortedKeys() {
        boolean sorts = level.aggregates.keySet().stream()
                .anyMatch(aggregation ->
                        aggregation.call().distinct() || !aggregation.order().isEmpty());
        return sorts ? List.copyOf(keys.values()) : List.of();
    }

    /** What is left of the input's order among the groups. With {@code whole}, no two groups of a set tie in it. */
    List<Sort> orderAfter(List<Sort> arrival, boolean whole) {
        List<Sort> kept = sets.size() > 1 ? List.of() : Orders.among(arrival, keys.keySet());
        return Orders.then(
                Lists.map(kept, sort -> sort.map(this::columnOf)),
                whole ? Orders.ascending(Lists.map(List.copyOf(keys.values()), Orders::sortable)) : List.of());
    }

    private Rel groups(Rel rows, Set<Expr> set, List<AggregateCall> calls, List<Column> columns) {
        List<Expr> present = List.copyOf(set);
        List<Column> results = List.copyOf(level.aggregates.values());
        Rel groups = present.isEmpty() && calls.isEmpty()
                ? Rel.UNIT
                : rows.aggregate(
                        present, calls, Lists.concat(Lists.<Expr, Column>map(present, this::columnOf), results));
        List<Expr> values = new ArrayList<>();
        keys.forEach((key, column) -> values.add(set.contains(key) ? column : Exprs.nullOf(column.type())));
        values.addAll(results);
        for (List<Expr> arguments : level.groupings.keySet()) {
            int absent = 0;
            for (Expr argument : arguments) {
                absent = absent << 1 | (set.contains(asKey.apply(argument)) ? 0 : 1);
            }
            values.add(Exprs.int4(absent));
        }
        return groups.project(values, columns);
    }

    private Column columnOf(Expr key) {
        return Check.notNull(keys.get(key), "a grouping key");
    }
}
