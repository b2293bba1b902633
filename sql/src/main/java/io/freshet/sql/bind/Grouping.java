package io.freshet.sql.bind;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.rel.Subquery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A query level's GROUP BY. It first rewrites the level's expressions to read the groups, and then builds the
 * aggregates. A key that is a plain column keeps its identity, so subqueries that use it need no rewriting.
 */
final class Grouping {
    private final Context context;
    private final Level level;
    private final Namespace names;
    private final UnaryOperator<Expr> asKey;
    private final List<Set<Expr>> sets = new ArrayList<>();
    private final Map<Expr, Column> keys = new LinkedHashMap<>();
    private final Map<Column, Expr> rewrittenSubqueries = new HashMap<>();

    Grouping(Context context, Scope scope, List<List<Expr>> written, boolean distinct, UnaryOperator<Expr> asKey) {
        this.asKey = asKey;
        this.context = context;
        this.level = scope.level();
        this.names = scope.names();
        for (List<Expr> set : written) {
            set.forEach(key -> keys.computeIfAbsent(key, this::columnFor));
            if (!distinct || !sets.contains(new HashSet<>(set))) {
                sets.add(new LinkedHashSet<>(set));
            }
        }
        if (!level.groupings.keySet().stream().flatMap(List::stream).map(asKey).allMatch(keys::containsKey)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
    }

    private Column columnFor(Expr key) {
        return key instanceof Column column && level.isInput(column) ? column : context.ids.fresh(key.type());
    }

    /** An expression over the input, as one over the groups. */
    Expr rewrite(Expr expression) {
        Column key = keys.get(expression);
        if (key != null && !(sets.size() > 1 && level.unwritten.contains(expression))) {
            return key;
        }
        if (expression instanceof Column column) {
            return column(column);
        }
        return expression.mapChildren(child -> child instanceof Expr.Literal ? child : rewrite(child));
    }

    private Expr column(Column column) {
        Subquery subquery = context.subqueries.find(column);
        if (subquery == null) {
            requireGrouped(column);
            return column;
        }
        Column unguarded = keys.get(context.subqueries.placeholder(subquery.unguarded()));
        Expr rewritten = unguarded != null ? unguarded : rewrittenSubqueries.get(column);
        if (rewritten == null) {
            BitSet free = subquery.rows().free();
            level.inputs().stream().filter(input -> free.get(input.index())).forEach(this::requireGrouped);
            Expr value = rewrite(subquery.value(), subquery.rows().columnSet());
            rewritten = context.subqueries.placeholder(
                    new Subquery(subquery.kind(), subquery.rows(), value, rewrite(subquery.guard(), new BitSet())));
            rewrittenSubqueries.put(column, rewritten);
        }
        return rewritten;
    }

    /** Rewrites a subquery's value, but for the parts that are the subquery's own. */
    private Expr rewrite(Expr value, BitSet own) {
        if (ColumnIds.uses(value, own) || value instanceof Expr.Literal) {
            return value.mapChildren(child -> rewrite(child, own));
        }
        return rewrite(value);
    }

    /** A column that isn't grouped by may still be used if its table's whole primary key is. */
    private void requireGrouped(Column column) {
        if (!level.isInput(column) || keys.containsKey(column)) {
            return;
        }
        boolean determined = names.ranges().stream()
                .anyMatch(range -> !range.key().isEmpty()
                        && sets.stream().allMatch(set -> set.containsAll(range.key()))
                        && Field.values(range.fields()).contains(column));
        if (!determined) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "column \"" + names.describe(column)
                            + "\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        keys.put(column, column);
        sets.forEach(set -> set.add(column));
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
                        .filter(Grouping::listsEveryRow)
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
